package replica

import "testing"

func TestEachCopyOfASaveNeedsAServerOfItsOwn(t *testing.T) {
	for want, rooms := range map[int64][]int64{0: {900, 900, -5, 0}, 7: {900, 7, 900}, 130: {266, 76, 92, 92}, 40: {30, 30, 30, 30}} {
		if got := largestSave(rooms); got != want {
			t.Errorf("servers with the rooms %v take %d, and not %d", rooms, got, want)
		}
	}
}
