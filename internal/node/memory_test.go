package node

import (
	"context"
	"log/slog"
	"syscall"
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
	a := &localActor{node: &Node{ctx: t.Context()}, state: stopped, instance: sized{bytes: whole}, inc: &incarnation{}}
	a.turns.NoteStop(time.Now(), true)
	a.turns.StepAside(schedule.Park, time.Now())
	a.lower(schedule.Park, 0)
	<-a.move.done
	a.noteContinued()
	a.expectLocked(&schedule.State{Bytes: touched})
	if got := a.node.sizes.Expect(a.uid, a.template); got != whole {
		t.Errorf("its next wake is expected to take %d MiB, want %d", got>>20, whole>>20)
	}
}

func TestAnActorThatStallsInARequestKeepsItsClaim(t *testing.T) {
	const whole, touched = 120 << 20, 25 << 20
	a := &localActor{node: &Node{}, state: running, instance: sized{}, inc: &incarnation{}}
	a.inc.awaitingResponse = true
	a.node.sizes.Observe(a.uid, a.template, whole)
	s := schedule.State{Bytes: touched}
	a.growth.MayGrow(s, true, time.Now().Add(-time.Hour))
	a.expectLocked(&s)
	if s.Expect != whole {
		t.Errorf("it claims %d MiB, want %d", s.Expect>>20, whole>>20)
	}
}

// A disk can be full or broken although the images are within their part of it. Others may be waiting for this guest's RAM.
func TestAGuestThatCannotBeParkedIsUnloaded(t *testing.T) {
	a := &localActor{state: stopped, instance: sized{}, inc: &incarnation{}, log: slog.New(slog.DiscardHandler)}
	a.turns.NoteStop(time.Now(), true)
	a.turns.StepAside(schedule.Park, time.Now())
	a.endLowering(&move{kind: schedule.Park, err: syscall.ENOSPC})
	if a.turns.Aside != schedule.Unload || !a.inc.loweringFailedAt.IsZero() {
		t.Fatalf("after a failed parking, its move is %d, and it stays in RAM from %v", a.turns.Aside, a.inc.loweringFailedAt)
	}
	a.endLowering(&move{kind: schedule.Unload, err: syscall.EIO})
	if a.inc.loweringFailedAt.IsZero() {
		t.Error("a failed unloading is tried again at once")
	}
}

// guessing is an instance that has loaded half of its bytes on a guess.
type guessing struct{ sized }

func (g guessing) Guessed() int64              { return g.bytes / 2 }
func (guessing) DiskBytes() int64              { return 0 }
func (guessing) Footprint(schedule.Rung) int64 { return 0 }

func TestAWakeDoesNotWaitForRAMThatTheLastTookOnAGuess(t *testing.T) {
	const whole = 64 << 20
	for partial, want := range map[bool]int64{true: whole / 2, false: whole} {
		a := &localActor{node: &Node{}, state: running, instance: guessing{sized{bytes: whole}}, inc: &incarnation{}}
		a.memory.partial = partial
		var s schedule.State
		a.measure(&s)
		a.expectLocked(&s)
		if got := a.node.sizes.Expect(a.uid, a.template); s.Bytes != whole || got != want {
			t.Errorf("partial is %v: it counts as %d MiB, and its next wake as %d, want %d", partial, s.Bytes>>20, got>>20, want>>20)
		}
	}
}
