package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Each name is compared with all before it, on the node's time and not the guest's.
func TestAResponseNamesOnlySoManyTimers(t *testing.T) {
	lines := make([]string, maxHeader/10)
	for i := range lines {
		lines[i] = fmt.Sprintf("%d=off", i)
	}
	if _, _, err := parseTimers(lines[:128], time.Now()); err != nil { // A guest may cancel all its timers, and set as many.
		t.Error(err)
	}
	if _, _, err := parseTimers(lines, time.Now()); actor.CodeOf(err) != actor.TooLarge {
		t.Errorf("got %v", err)
	}
}

// timerRecorder is a registry that notes whose changes of timers it is given.
type timerRecorder struct {
	Registry
	seqs []actor.Seq
}

func (r *timerRecorder) AddGuestTimers(_ context.Context, _ actor.Record, changes ...actor.TimerChange) error {
	for _, c := range changes {
		r.seqs = append(r.seqs, c.Seq)
	}
	return nil
}

func TestARoundOfTimersIsWrittenInTheGuestsOrder(t *testing.T) {
	registry := new(timerRecorder)
	inc := &incarnation{node: &Node{cfg: Config{Registry: registry}}}
	response := func(seq actor.Seq, began int64) *responseTimers {
		return &responseTimers{TimerChange: actor.TimerChange{Names: []string{"tick"}, Seq: seq}, began: time.Unix(began, 0)}
	}
	err := inc.timers.add(inc, []*responseTimers{response(1, 30), response(2, 10), response(3, 20)})
	if want := []actor.Seq{2, 3, 1}; err != nil || !slices.Equal(registry.seqs, want) {
		t.Errorf("the changes came in the order %v, want %v: %v", registry.seqs, want, err)
	}
}
