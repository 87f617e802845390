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

func TestACopyKeepsModes(t *testing.T) {
	play(t, "CON-10", "cp_modes.py")
}

func TestACopyMendsAnInterruptedOne(t *testing.T) {
	play(t, "CON-11", "cp_after_interrupt.py")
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

func TestSSHUnderNohupOutlastsItsTerminal(t *testing.T) {
	play(t, "CON-14", "ssh_under_nohup.py")
}

func TestAPreviewOpensAfterAConnectByTheShortID(t *testing.T) {
	play(t, "SDK-4", "preview_after_short_id.py")
}

func TestARefusalBehindASnapshotNamesTheFullStore(t *testing.T) {
	play(t, "RCD-3", "full_store_is_not_named.py")
}
