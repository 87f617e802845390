package node

import (
	"context"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// idleInstance has a guest that has done nothing since its cut.
type idleInstance struct {
	Instance
	log *guestlog.Buffer
}

func (g idleInstance) Output() *guestlog.Buffer { return g.log }

func (idleInstance) Tally() Tally { return Tally{} }

type confirmer struct {
	Registry
	confirm func() error
}

func (confirmer) AwaitRecorded(context.Context, int64) error { return nil }

func (confirmer) CatalogMark() int64 { return 0 }

func (c confirmer) Confirm(context.Context, actor.Record) error { return c.confirm() }

func TestLiveOutputPassesTheGate(t *testing.T) {
	p := new(guestlog.Buffer)
	p.SetFence(1)
	var refusal error
	n := &Node{ctx: t.Context(), cfg: Config{Registry: confirmer{confirm: func() error {
		p.Write([]byte(", and too late"))
		return refusal
	}}}}
	inc := newIncarnation(n, actor.Spec{}, actor.Record{}, actor.Record{Fence: 1})
	inc.instance = idleInstance{log: p}
	inc.gate.Open(0)
	n.actors = map[actor.UID]*localActor{{}: {published: inc}}

	p.Write([]byte("in time"))
	if got, err := n.Output(t.Context(), actor.UID{}, 1, guestlog.Position{}); string(guestlog.Text(got)) != "in time" || err != nil {
		t.Errorf("got %q (%v)", guestlog.Text(got), err)
	}
	refusal = actor.ErrFenced
	if got, err := n.Output(t.Context(), actor.UID{}, 1, guestlog.Position{}); got != nil || !errors.Is(err, actor.ErrFenced) {
		t.Errorf("once fenced, got %q (%v)", guestlog.Text(got), err)
	}
}
