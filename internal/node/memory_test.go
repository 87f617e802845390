package node

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// sized is an instance that holds so many bytes until it is lowered.
type sized struct {
	Instance
	bytes int64
}

func (g sized) Resident() int64                          { return g.bytes }
func (sized) Rung() schedule.Rung                        { return schedule.Frozen }
func (sized) Lower(context.Context, schedule.Rung) error { return nil }

// Its pages come back only as it touches them, and it ends its request without that.
func TestAnActorThatSteppedAsideIsNotTakenForASmallOne(t *testing.T) {
	const whole, touched = 120 << 20, 25 << 20
	a := &localActor{node: &Node{ctx: t.Context()}, instance: sized{bytes: whole}, inc: &incarnation{}}
	a.turns.NoteStop(time.Now(), true)
	a.turns.StepAside(schedule.Park, time.Now())
	a.lower(schedule.Park, 0)
	<-a.move.done
	a.turns.NoteContinue(time.Now())
	a.expectLocked(&schedule.State{Bytes: touched})
	if got := a.node.sizes.Expect(a.uid, a.template); got != whole {
		t.Errorf("its next wake is expected to take %d MiB, want %d", got>>20, whole>>20)
	}
}

func TestAnActorThatStallsInARequestKeepsItsClaim(t *testing.T) {
	const whole, touched = 120 << 20, 25 << 20
	a := &localActor{node: &Node{}, instance: sized{}, inc: &incarnation{}}
	a.inc.awaitingResponse = true
	a.node.sizes.Observe(a.uid, a.template, whole)
	s := schedule.State{Bytes: touched}
	a.growth.MayGrow(s, true, time.Now().Add(-time.Hour))
	a.expectLocked(&s)
	if s.Expect != whole {
		t.Errorf("it claims %d MiB, want %d", s.Expect>>20, whole>>20)
	}
}
