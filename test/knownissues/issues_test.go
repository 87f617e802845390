package knownissues

import "testing"

// A test whose script needs `make old-builds` has OldBuild in its name.

func TestATurnThatPollsStaysAwake(t *testing.T) {
	play(t, "KD-53", "turn_sleeps_in_its_middle.py")
}

func TestAnUpgradeFromAnOldBuildBearsTwoServersDown(t *testing.T) {
	play(t, "TOO-6", "upgrade_with_two_servers_down.py")
}

func TestAnOldDiskBringsNoGarbageBackAfterARebuild(t *testing.T) {
	playHeavy(t, "RCD-4", "garbage_returns_after_rebuild.py")
}

func TestAPreviewOpensAfterAConnectByTheShortID(t *testing.T) {
	play(t, "SDK-4", "preview_after_short_id.py")
}

func TestAnActorOfAnOldBuildLosesNoFileOnABucket(t *testing.T) {
	playHeavy(t, "PRV-2", "suspects/fuse_file_stays_empty.py old")
}

func TestASnapshotHoldsNoLaterRequest(t *testing.T) {
	play(t, "RCR-5", "record/snapshot_holds_a_later_request.py")
}

func TestANoticeOfACrashOutlivesAProxy(t *testing.T) {
	play(t, "SDK-5", "clients/e2b_notice_lost_behind_a_proxy.py")
}

func TestEachProgramThatSharesAKeyHearsOfACrash(t *testing.T) {
	play(t, "KE-28", "clients/e2b_shared_key_is_not_told.py")
}

func TestAContainersFirstProcessIsSparedSignals(t *testing.T) {
	playHeavy(t, "PBR-9", "public/docker_first_process_signals.py")
}

func TestADeletedFolderKeepsItsInodeNumberToItself(t *testing.T) {
	play(t, "MEM-3", "memory/deleted_folder_shares_its_inode.py")
}

func TestSavesThatBeginTogetherEndOnASlowLink(t *testing.T) {
	playHeavy(t, "LIM-1", "limits/saves_never_end_on_a_slow_link.py")
}

func TestAnOverlayOutlivesItsPrivilege(t *testing.T) {
	play(t, "PBR-2", "public/withdrawal_crashes_an_overlay.py")
}

func TestANodeThatIsCutOffTwiceLetsItsSleepersGo(t *testing.T) {
	playHeavy(t, "KJ-33", "store/store_then_registry_cut.py")
}

func TestADetachedJobGoesOnAfterItsNodeDies(t *testing.T) {
	playHeavy(t, "USX-5", "user/job_stands_still_after_a_crash.py")
}

func TestAContainerReachesItsActor(t *testing.T) {
	playHeavy(t, "PBR-4", "public/docker_host_gateway.py")
}

func TestARouterThatDiesAfterAReloadIsRestarted(t *testing.T) {
	playHeavy(t, "OUT-1", "public/router_dies_after_a_reload.py")
}

func TestShortRequestsAreServedOnAFullNode(t *testing.T) {
	playHeavy(t, "LIM-2", "limits/short_requests_refused_on_a_full_node.py")
}

func TestBootsKeepTheBoundOnRAM(t *testing.T) {
	playHeavy(t, "LIM-3", "limits/boots_pass_the_ram_bound.py")
}

func TestGrowthIsStoppedAfterAFailedSave(t *testing.T) {
	playHeavy(t, "LIM-4", "limits/growth_is_not_stopped_after_a_failed_save.py")
}

func TestAPauseThatWaitsKeepsNoActorInRAM(t *testing.T) {
	playHeavy(t, "LIM-5", "limits/pause_pins_a_stream_in_ram.py")
}

func TestAHalfClosedStreamOutlastsAWaitForRAM(t *testing.T) {
	playHeavy(t, "LIM-6", "limits/half_closed_stream_cut_by_a_turn.py")
}

func TestAnUploadOutlastsAWaitForAWorker(t *testing.T) {
	playHeavy(t, "LIM-7", "limits/upload_cut_while_boots_have_the_workers.py")
}

func TestANodeWithAFullDiskDoesNotStall(t *testing.T) {
	playHeavy(t, "LIM-8", "limits/full_node_disk_stalls_the_node.py")
}

func TestARouterThatIsCutOffIsNotReady(t *testing.T) {
	playHeavy(t, "OPN-5", "operator/cut_off_router_stays_ready.py")
}

func TestAnImageFitsThoughALayerHasALargeDeletedFile(t *testing.T) {
	playHeavy(t, "OUT-4", "public/image_with_a_deleted_file.py")
}

func TestAContainerWithCommonSysctlsStarts(t *testing.T) {
	playHeavy(t, "PBR-10", "public/docker_sysctl.py")
}

func TestTypeScriptTakesLargeHeaders(t *testing.T) {
	play(t, "OUT-3", "public/typescript_large_headers.py")
}

func TestATinySendBufferCutsNoGuestOff(t *testing.T) {
	play(t, "SUS-9", "suspects/small_send_buffer_cuts_a_guest_off.py")
}

func TestAKeptProgramReachesNoHostOfAnAdmins(t *testing.T) {
	play(t, "XRB-3", "operator/kept_program_reaches_admins_host.py")
}

func TestARescueIsRepeatedAcrossAnUpgradeFromAnOldBuild(t *testing.T) {
	playHeavy(t, "XRB-2", "operator/repeats_across_an_upgrade.py")
}

func TestARebaseThatHasWaitedForItsTurnIsMade(t *testing.T) {
	playHeavy(t, "XRB-1", "operator/rebase_waits_in_line.py")
}

func TestTheTimelineTellsARewindFromAReboot(t *testing.T) {
	play(t, "DSH-1", "suspects/timeline_tells_another_story.py rewind")
}

func TestTheTimelineOfAForkNamesItsSource(t *testing.T) {
	play(t, "DSH-2", "suspects/timeline_tells_another_story.py fork")
}

func TestTheTimelineOfARebaseNamesTheOldTemplate(t *testing.T) {
	play(t, "DSH-3", "suspects/timeline_tells_another_story.py rebase")
}

func TestTheRewindOfASleeperAddsNoWake(t *testing.T) {
	play(t, "DSH-6", "suspects/timeline_tells_another_story.py sleeper")
}

func TestATokenThatMayOnlyReadSeesAnOutage(t *testing.T) {
	playHeavy(t, "DSH-5", "suspects/reader_misses_an_outage.py")
}

func TestADetachedJobOutlivesAReaderThatIsKilled(t *testing.T) {
	play(t, "USX-4", "user/job_freezes_after_its_reader_dies.py")
}

func TestMCPListsTheSnapshotsOfATokenForAPrefix(t *testing.T) {
	play(t, "SUS-7", "suspects/mcp_prefix_cannot_list_its_snapshot.py")
}

func TestSpilledPagesHoldUpNoRegistry(t *testing.T) {
	playHeavy(t, "EAS-3", "limits/spills_stall_the_registry.py")
}

func TestASleeperIsServedThroughACutThatStrikesItsLastSave(t *testing.T) {
	playHeavy(t, "EAS-5", "suspects/sleeper_waits_out_a_cut.py")
}

func TestGrowthAfterLightWakesKeepsTheBoundOnRAM(t *testing.T) {
	playHeavy(t, "EAS-8", "limits/growth_after_light_wakes.py")
}

func TestACutHandlerOfNodesHoldsUpTheNextRequest(t *testing.T) {
	playHeavy(t, "XSE-2", "record/node_handler_overwrites_after_a_cut.py")
}

func TestATimersLongCallHoldsUpNoOtherPort(t *testing.T) {
	playHeavy(t, "XSE-3", "record/held_timer_blocks_other_ports.py")
}

func TestASaveDuringASlowChmodLosesNoAppend(t *testing.T) {
	playHeavy(t, "YME-1", "record/save_during_a_slow_chmod.py")
}

// This bug is fixed. Its script stays, since no other rig runs two releases in one cluster.
func TestAnOldBuildThatMissedAnUpgradeDoesNotServe(t *testing.T) {
	expectFixed(t, "old_node_misses_upgrade.py")
}

func TestAnOldBuildOfFormat3ThatMissedAnUpgradeDoesNotServe(t *testing.T) {
	expectFixed(t, "oldest_node_misses_upgrade.py")
}
