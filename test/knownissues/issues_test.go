package knownissues

import "testing"

// The tests are in the order of the README. One whose script needs `make old-builds` has OldBuild in its name.

func TestAProxyHidesNoRollback(t *testing.T) {
	play(t, "SDK-5", "proxy_hides_rollback.py")
}

func TestARepeatedForkHoldsNothingLater(t *testing.T) {
	play(t, "LEA-1", "repeated_fork_mixes_checkpoints.py")
}

func TestAForkCanBeRepeatedWithoutItsSource(t *testing.T) {
	play(t, "LEA-3", "repeated_fork_denied.py")
}

func TestInputDoesNotReachTheNextActor(t *testing.T) {
	play(t, "CON-9", "exec_in_next_actor.py")
}

func TestACancellationSparesTheNextActorsTimer(t *testing.T) {
	play(t, "LOG-6", "timer_delete_ignores_uid.py")
}

func TestATimeoutKillsACommandWhenRAMIsShort(t *testing.T) {
	playHeavy(t, "SDK-7", "timeout_in_short_ram.py")
}

func TestACutExportDoesNotLookWhole(t *testing.T) {
	play(t, "OPR-11", "export_cut_looks_whole.py")
}

func TestAnEmptyPrefixIsRefused(t *testing.T) {
	play(t, "LEA-5", "empty_prefix_lists_all.py")
}

func TestTheNewestCheckpointNeverFalls(t *testing.T) {
	play(t, "LOG-8", "checkpoint_falls.py")
}

func TestAGetIsRightWhileTheHolderIsSilent(t *testing.T) {
	play(t, "KD-19", "get_while_holder_is_silent.py")
}

func TestACrashThatLostNothingIsNoRollback(t *testing.T) {
	play(t, "KD-17", "e2b_false_rollback.py")
}

func TestAStepCannotWriteToAReadOnlyMount(t *testing.T) {
	play(t, "KD-22", "read_only_mount_is_writable.py")
}

func TestACopyKeepsModes(t *testing.T) {
	play(t, "CON-10", "cp_modes.py")
}

func TestACopyMendsAnInterruptedOne(t *testing.T) {
	play(t, "CON-11", "cp_after_interrupt.py")
}

func TestAWatcherSeesAnEditAfterASleep(t *testing.T) {
	play(t, "KD-16", "watcher_misses_an_edit.py")
}

func TestAnUploadToAHardLinkIsWhole(t *testing.T) {
	play(t, "KB-18", "upload_to_hard_link_is_torn.py")
}

func TestAFolderThatIsPutBackRepeatsNoKey(t *testing.T) {
	play(t, "KD-39", "put_back_repeats_random.py")
}

func TestAContextOutlastsAPauseInARun(t *testing.T) {
	play(t, "SDK-8", "interpreter_stuck_after_pause.py")
}

func TestATurnThatPollsStaysAwake(t *testing.T) {
	play(t, "KD-53", "turn_sleeps_in_its_middle.py")
}

func TestAnUpgradeFromAnOldBuildBearsTwoServersDown(t *testing.T) {
	play(t, "TOO-6", "upgrade_with_two_servers_down.py")
}

func TestAnOldDiskBringsNoGarbageBackAfterARebuild(t *testing.T) {
	playHeavy(t, "RCD-4", "garbage_returns_after_rebuild.py")
}

func TestABusyActorCanBeDeleted(t *testing.T) {
	playHeavy(t, "LOG-4", "delete_starves.py")
}

func TestASlowCallHoldsUpNoLaterTimer(t *testing.T) {
	play(t, "LOG-5", "timer_behind_slow_call.py")
}

func TestEachCommandGoesRoundADeadRouter(t *testing.T) {
	play(t, "LEA-6", "uploads_stay_with_dead_router.py")
}

func TestUpCanBeRunAgainOnceItsOnlyNodeHasDied(t *testing.T) {
	play(t, "LEA-7", "up_outlives_its_only_node.py")
}

func TestAMovedActorSleepsOnceItsJobHasEnded(t *testing.T) {
	play(t, "KD-59", "moved_job_stays_awake.py")
}

func TestUnreadInputOutlastsPauses(t *testing.T) {
	playHeavy(t, "CON-12", "input_given_up.py")
}

func TestAHoldBeginsAgainAfterAPause(t *testing.T) {
	play(t, "CON-13", "keep_awake_after_pause.py")
}

func TestSSHUnderNohupOutlastsItsTerminal(t *testing.T) {
	play(t, "CON-14", "ssh_under_nohup.py")
}

func TestTheEndOfADetachedCommandsOutputIsKept(t *testing.T) {
	playHeavy(t, "CON-15", "output_keeps_less.py")
}

func TestAnUnreadBodyBreaksNoAnswerOff(t *testing.T) {
	play(t, "KB-62", "large_answer_with_unread_body.py")
}

func TestAPreviewOpensAfterAConnectByTheShortID(t *testing.T) {
	play(t, "SDK-4", "preview_after_short_id.py")
}
