package faults

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
)

// notingCanary notes what it is asked to do.
type notingCanary struct {
	Canary
	steps []string
}

func (c *notingCanary) Work(context.Context, string) (string, error) {
	c.steps = append(c.steps, "work")
	return "node-1", nil
}

func (c *notingCanary) CallUntilAnswered(context.Context, []string) error {
	c.steps = append(c.steps, "call")
	return nil
}

// The checker counts a fault as a strike only if an actor with unsaved work was called while it lasted.
func TestTheCanaryIsCalledDuringAFaultThatWaitsInVain(t *testing.T) {
	canary := new(notingCanary)
	inVain := faultType{
		kind: "crash-at-nothing",
		do: func(context.Context, *Injector, localcluster.Process) error {
			canary.steps = append(canary.steps, "fault")
			return errStillRuns
		},
		undo: func(context.Context, *Injector, localcluster.Process) error {
			canary.steps = append(canary.steps, "heal")
			return nil
		},
	}
	node := func(context.Context, *Injector) ([]localcluster.Process, error) {
		return []localcluster.Process{{Name: "node-1", Role: localcluster.RoleNode}}, nil
	}
	in := &Injector{Cluster: new(localcluster.Running), Record: record.New(io.Discard, checker.Run{}), Canary: canary,
		Log: slog.New(slog.DiscardHandler)}

	if err := in.play(t.Context(), inject(0, inVain, node)); !errors.Is(err, errStillRuns) {
		t.Errorf("the round ended with %v, want the fault's error", err)
	}
	if want := []string{"work", "fault", "call", "heal"}; !slices.Equal(canary.steps, want) {
		t.Errorf("the round's steps were %q, want %q", canary.steps, want)
	}
}
