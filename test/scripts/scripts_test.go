// Package scripts runs the scripts in testdata. Each plays one failure, or one mistake of an operator, against a real cluster.
package scripts

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// run fails the test unless the script exits with 0.
func run(t *testing.T, script string, args ...string) {
	_, err := try(t, script, args...)
	rig.Check(t, err)
}

// try returns a script's output. The script has a network namespace of its own, which has only
// the loopback device. So its fixed ports clash with nothing, and nothing that it sends can leave the machine.
func try(t *testing.T, script string, args ...string) (string, error) {
	t.Parallel()
	interpreter := "bash"
	if filepath.Ext(script) == ".py" {
		interpreter = "python3"
	}
	argv := []string{"-c", `ip link set lo up && exec "$@"`, "sh", interpreter, filepath.Join("test/scripts/testdata", script)}
	cmd := exec.CommandContext(rig.Context(t, 5*time.Minute), "sh", append(argv, args...)...)
	cmd.Dir = rig.Root
	cmd.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = 30 * time.Second
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	return string(output), err
}

func TestAStoreThatIsMountedLateIsNotOverwritten(t *testing.T) {
	run(t, "power_late_mount.py")
}

func TestAFolderThatIsMountedLateIsNotOverwritten(t *testing.T) {
	run(t, "power_late_dir.py")
}

func TestAStartOnAnOldCopyOfTheStoreHarmsNothing(t *testing.T) {
	run(t, "power_stale_store.py")
}

func TestARebuildFromAnOldCopyOfTheStoreHarmsNothing(t *testing.T) {
	run(t, "power_stale_store_rebuild.py")
}

func TestAChangeOfSecretOnACopyKeepsTheRealStoreOpen(t *testing.T) {
	run(t, "power_secret_change_copy.py")
}

func TestNothingIsConfirmedIntoABareMountPoint(t *testing.T) {
	run(t, "power_store_unmounted.py")
}

func TestAClonedNodeDestroysNothing(t *testing.T) {
	run(t, "power_cloned_node.py")
}

func TestACopyOfARunningClusterDoesNotStopTheOriginal(t *testing.T) {
	run(t, "power_live_copy.py")
}

func TestAPowerCutAfterTheFirstStartKeepsTheSecret(t *testing.T) {
	run(t, "power_secret_unsynced.py")
}

func TestASecretThatWasCopiedIntoPlaceOutlastsAPowerCut(t *testing.T) {
	run(t, "power_secret_unsynced.py", "copied")
}

func TestTwoFirstStartsLeaveAClusterThatStartsAgain(t *testing.T) {
	run(t, "power_two_first_starts.py")
}

func TestALoneNodeStartsAfterACutInItsFirstStart(t *testing.T) {
	run(t, "power_first_start_hang.py", "1")
}

func TestFourNodesStartAfterACutInTheirFirstStart(t *testing.T) {
	run(t, "power_first_start_hang.py", "4")
}

func TestAFrozenNodeDoesNotUndoAChangeOfSecret(t *testing.T) {
	run(t, "power_secret_change_frozen.py")
}

func TestAClustersNodeDoesNotServeAlone(t *testing.T) {
	run(t, "power_no_join.py")
}

func TestARebuildFromAnOldListOfServersLosesNothing(t *testing.T) {
	run(t, "deployed_old_list.py")
}

func TestARestoreDrillLeavesTheRealClusterAlone(t *testing.T) {
	run(t, "deployed_drill.py")
}

func TestARebuildFindsServersThatMovedWhileNoNodeRan(t *testing.T) {
	run(t, "deployed_moved_note.py")
}

func TestAFrozenNodeCommitsNoPacksOnRetiredServers(t *testing.T) {
	run(t, "deployed_frozen_retire.py")
}

func TestTwoRetirementsAtOnceLeaveThreeServers(t *testing.T) {
	run(t, "deployed_two_retirements.py")
}

func TestAServerWhoseUnmountedDiskHasTheLastCopyIsNotRetired(t *testing.T) {
	run(t, "deployed_retire_filled.py")
}

func TestAServerWhoseAddressWasReusedCanBeRetired(t *testing.T) {
	run(t, "deployed_reused_address.py")
}

func TestAServerThatWasGivenAHostNameIsNotCountedTwice(t *testing.T) {
	run(t, "deployed_reused_address.py", "named")
}

func TestUpRebuildsItsRegistryInAFolderThatHasMoved(t *testing.T) {
	run(t, "power_moved_cluster.py")
}

func TestTheSecretIsChangedInAFolderThatHasMoved(t *testing.T) {
	run(t, "power_secret_change_moved.py")
}

func TestAnOldRegistryIsRebuiltAfterItsServersWereRetired(t *testing.T) {
	run(t, "deployed_old_registry_retired.py")
}

func TestAnOldRegistryOverwritesNoPack(t *testing.T) {
	run(t, "promises_old_registry_destroys_actor.py", "overwrite")
}

func TestAnOldRegistryCollectsNoLivePack(t *testing.T) {
	run(t, "promises_old_registry_destroys_actor.py", "collect")
}

func TestAnOldRegistryServesNoOldState(t *testing.T) {
	run(t, "promises_old_registry_serves_old_state.py")
}

func TestACrashInADownloadIsTold(t *testing.T) {
	run(t, "promises_download_hides_rollback.py")
}

func TestARebuildUndoesNoConfirmedChange(t *testing.T) {
	run(t, "promises_rebuild_undoes_answers.py", "changes")
}

func TestARebuildForgetsNoSpentID(t *testing.T) {
	run(t, "promises_rebuild_undoes_answers.py", "ids")
}

func TestAPauseFailsNoInputToACommand(t *testing.T) {
	run(t, "promises_pause_fails_e2b_input.py")
}

func TestASandboxIsSavedWhileAModelStreams(t *testing.T) {
	run(t, "promises_sandbox_loses_a_minute.py")
}

func TestHeartbeatsKeepNoActorFromWaking(t *testing.T) {
	run(t, "heartbeats.py")
}

func TestADyingGuestIsNotSaved(t *testing.T) {
	run(t, "dying-guest.sh")
}

func TestAGuestThatDiesVerySlowlyIsNotSaved(t *testing.T) {
	run(t, "dying-guest.sh", "20")
}

func TestAStarvedGuestThatClosedItsPortIsNotSaved(t *testing.T) {
	run(t, "starved-guest.sh", "between")
}

func TestAStarvedGuestThatHungUpIsNotSaved(t *testing.T) {
	run(t, "starved-guest.sh", "in")
}

func TestADeliveredRequestIsAnsweredWithoutAQuorum(t *testing.T) {
	run(t, "no-quorum.sh")
}

func TestANodeStartsWithoutAMachineOfThreeServers(t *testing.T) {
	run(t, "lost-large-machine.sh")
}

func TestTheDashboardsTestBearsChangesOfTheMachinesAddresses(t *testing.T) {
	run(t, "dashboard-beside-other-tests.sh")
}

func TestReadyWaitsUntilAReplacedDiskIsFilled(t *testing.T) {
	run(t, "deployed_ready.py")
}

func TestReadyWaitsUntilAnOldDiskIsFilled(t *testing.T) {
	run(t, "deployed_ready_old_disks.py")
}

func TestAnOldDiskDoesNotBringBackTheOldSecret(t *testing.T) {
	run(t, "deployed_old_wrapping.py")
}

func TestADeletionDuringARestartFreesItsRoomAfterARebuild(t *testing.T) {
	run(t, "deployed_leak.py")
}

func TestTheCommandLineTellsOfALongCommandsRollback(t *testing.T) {
	run(t, "deployed_silent_rollback.py")
}

func TestAnOutageOfTheStoreRefusesNoTimer(t *testing.T) {
	run(t, "deployed_timers.py")
}

func TestAnswersThatAreBrokenOffDelayNoSave(t *testing.T) {
	run(t, "deployed_broken_answers.py")
}

func TestNewMachinesFoundNoSecondCluster(t *testing.T) {
	run(t, "deployed_second_cluster.py", "prevented")
}

func TestASecondClusterDoesNotHarmTheFirst(t *testing.T) {
	run(t, "deployed_second_cluster.py", "founded")
}

func TestTimersThatAreDueTogetherFireOnTime(t *testing.T) {
	output, err := try(t, "clients_timers.py", "together", "64")
	if !strings.Contains(output, "The last of 64 timers was") {
		t.Fatal("the script did not come to its measurement:", err)
	}
	knownbug.Expect(t, "NEW-341", err)
}

func TestAGuestsTimerDoesNotRunAPausedSandbox(t *testing.T) {
	run(t, "clients_timers.py", "paused")
}

func TestAnUploadThatEndsAfterAPauseDoesNotRunTheSandbox(t *testing.T) {
	run(t, "clients_late_call.py", "upload")
}

func TestARequestToAPortThatEndsAfterAPauseDoesNotRunTheSandbox(t *testing.T) {
	run(t, "clients_late_call.py", "port")
}

func TestALateForkDoesNotBringADeletedActorBack(t *testing.T) {
	run(t, "deployed_late_fork.py")
}

func TestATerminalTakesKeysAsLinuxDoes(t *testing.T) {
	run(t, "clients_terminal.py", "interrupt,late,end-of-input,poll,discard,erase,background")
}

func TestFourPlainUsesOfTheCommandLine(t *testing.T) {
	run(t, "clients_plain_use.py", "left-job,home,empty-body,nohup")
}

func TestAnEgressHeaderLeavesThePathAlone(t *testing.T) {
	run(t, "clients_egress_path.py")
}

func TestARefusedPauseKeepsTheSavedMemory(t *testing.T) {
	run(t, "clients_second_pause.py")
}

func TestAForkHasNoProcessThatItsSourcesTimeoutHasEnded(t *testing.T) {
	run(t, "clients_fork_after_timeout.py")
}

func TestATimerThatWasPutOffDoesNotFireAfterASlowSave(t *testing.T) {
	run(t, "deployed_moved_timer.py")
}

func TestTwoDrainsAtOnceLeaveANodeServing(t *testing.T) {
	run(t, "deployed_two_drains.py")
}

func TestARebuildFindsAServerThatMovedWhileNoNodeRan(t *testing.T) {
	run(t, "deployed_stale_entry.py")
}

func TestTheJudgeTellsARewindFromAnOldRegistrysState(t *testing.T) {
	run(t, "judge_old_registry.py")
}
