package workset

import (
	"slices"
	"testing"
)

func TestConstantNeedsAnUnbrokenRunOfPeriods(t *testing.T) {
	var h History
	for i, step := range []struct{ touched, want []uint32 }{
		{[]uint32{1, 2, 3}, nil},
		{[]uint32{1, 2, 4}, []uint32{1, 2}},
		{[]uint32{1, 2, 4}, []uint32{1, 2}},
		{[]uint32{1, 3, 4}, []uint32{1, 4}},
		{[]uint32{1, 2, 4}, []uint32{1, 4}},
	} {
		h = h.Add(AwakePeriod{All: step.touched}, 1000)
		if got := h.Constant(); !slices.Equal(got, step.want) {
			t.Errorf("after period %d: %v, want %v", i+1, got, step.want)
		}
	}
}
