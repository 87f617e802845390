package faults

// Unaided are harder forms of two of Scenarios. All their guests have the load's ballast, no thinker gets a hint,
// and no fault is arranged. A machine that the load saturates can fail them, so `torpor verify` leaves them out.
var Unaided = []Scenario{
	{
		Name:   "crash-in-move",
		About:  "the load's own hints make a restarted node start a guest, and fill one, and the node dies at each",
		Ladder: true,
		rounds: []round{
			inject(0, crashAt("prefetch"), busyNode),
			inject(0, crashAt("fill"), busyNode),
		},
	},
	{
		Name:       "ladder",
		About:      "guests of the load's size wake from every rung",
		Ladder:     true,
		LargePairs: true,
		Harmless:   true,
		rounds:     []round{inject(stall, noFault)},
		after:      everyRungWoke,
	},
}
