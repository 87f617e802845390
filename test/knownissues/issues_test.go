package knownissues

import "testing"

// The tests are in the order of docs/known-issues.md. One whose script needs `make old-builds` has OldBuild in its name.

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

// This bug is fixed. Its script stays, since no other rig runs two releases in one cluster.
func TestAnOldBuildThatMissedAnUpgradeDoesNotServe(t *testing.T) {
	expectFixed(t, "old_node_misses_upgrade.py")
}

func TestAnOldBuildOfFormat3ThatMissedAnUpgradeDoesNotServe(t *testing.T) {
	expectFixed(t, "oldest_node_misses_upgrade.py")
}
