package node

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestTheResponseThatTheGuestWroteLastDecidesAHold(t *testing.T) {
	for _, written := range [][2]time.Duration{{0, time.Hour}, {time.Hour, 0}} {
		for _, read := range [][2]int{{0, 1}, {1, 0}} {
			inc := &incarnation{spec: actor.Spec{MaxBusy: time.Hour}}
			began := time.Now()
			for _, i := range read {
				x := &exchange{inc: inc, respondedAt: began.Add(time.Duration(i))}
				x.setHoldLocked(written[i])
			}
			if held := !inc.holdUntil.IsZero(); held != (written[1] > 0) {
				t.Errorf("after the holds %v were read in the order %v, held is %v", written, read, held)
			}
		}
	}
}
