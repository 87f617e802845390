package knownissues

import "testing"

// The tests are in the order of the README. One whose script needs `make old-builds` has OldBuild in its name.

func TestAProxyHidesNoRollback(t *testing.T) {
	play(t, "SDK-5", "proxy_hides_rollback.py")
}

func TestAnEmptyPrefixIsRefused(t *testing.T) {
	play(t, "LEA-5", "empty_prefix_lists_all.py")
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

func TestATurnThatPollsStaysAwake(t *testing.T) {
	play(t, "KD-53", "turn_sleeps_in_its_middle.py")
}

func TestAnUpgradeFromAnOldBuildBearsTwoServersDown(t *testing.T) {
	play(t, "TOO-6", "upgrade_with_two_servers_down.py")
}

func TestAnOldDiskBringsNoGarbageBackAfterARebuild(t *testing.T) {
	playHeavy(t, "RCD-4", "garbage_returns_after_rebuild.py")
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
