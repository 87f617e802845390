package scripts

import "testing"

func TestAStoreCheckMissesNothingWhileServersAreRetired(t *testing.T) {
	run(t, "deployed_check_retire.py")
}

func TestARebuildFindsAMovedServerWhoseOldAddressWasReused(t *testing.T) {
	run(t, "deployed_moved_reused.py")
}
