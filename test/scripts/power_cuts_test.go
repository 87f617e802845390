package scripts

import "testing"

// Fourteen rounds cut the power once after each kind of operation, and once at a random moment of the load.
func TestALoneNodeKeepsWhatItConfirmedBeforeEachPowerCut(t *testing.T) {
	run(t, "power_cuts.py", "1", "ext4", "14")
}

func TestFourNodesKeepWhatTheyConfirmedBeforeEachPowerCut(t *testing.T) {
	run(t, "power_cuts.py", "4", "ext4", "14")
}

func TestALoneNodeStartsAfterACutAtAnyMomentOfItsFirstStart(t *testing.T) {
	run(t, "power_cuts.py", "1", "ext4", "8", "first")
}

func TestFourNodesStartAfterACutAtAnyMomentOfTheirFirstStart(t *testing.T) {
	run(t, "power_cuts.py", "4", "ext4", "6", "first")
}

// Four rounds cut the power in a change of secret, a rebuild, a stop and a start.
func TestALoneNodeLosesNothingToACutInTheMiddleOfAnOperation(t *testing.T) {
	run(t, "power_cuts.py", "1", "ext4", "4", "midway")
}

func TestFourNodesLoseNothingToACutInTheMiddleOfAnOperation(t *testing.T) {
	run(t, "power_cuts.py", "4", "ext4", "4", "midway")
}
