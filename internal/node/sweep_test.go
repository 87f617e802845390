package node

import "testing"

func TestSweepsTakeAtMostASixteenthBeyondTheGuestsRAM(t *testing.T) {
	for _, c := range []struct {
		held, want        int64
		nearMachinesLimit bool
	}{
		{held: 600, want: 1000},
		{held: 1550, want: 100},
		{held: 1660, want: 40},
		{held: 1700, want: 0},
		{held: 1550, want: 25, nearMachinesLimit: true},
	} {
		if got := roomForSweeps(1600, c.held, c.nearMachinesLimit); got != c.want {
			t.Errorf("the room is %d, for %+v", got, c)
		}
	}
}
