package node

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

func TestAGuestThatSleepsRightAfterItsFirstRequestIsMeasured(t *testing.T) {
	const size = 1 << 20
	a := &localActor{node: new(Node), uid: actor.UID{1}, template: "t", inc: new(incarnation), state: frozen}
	a.expectLocked(&schedule.State{Bytes: size})
	if got := a.node.sizes.Expect(actor.UID{2}, "t"); got != size {
		t.Errorf("the next actor of its template is expected to take %d bytes, not %d", got, size)
	}
}
