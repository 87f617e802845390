package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// startPaced starts one node of two, whose puts each take some time.
func (r *rig) startPaced(name string, delay time.Duration) *Writer {
	w, st := r.idleWriter()
	w.Node = name
	w.Nodes = func() []string { return nodeNames(2) }
	st.setFault(func(_ store.Object, done bool) error {
		if done {
			time.Sleep(delay)
		}
		return nil
	})
	r.run(&node{Writer: w, store: st, done: make(chan struct{})})
	r.await()
	return w
}

func TestASlowWriterHandsOverAndOneThatIsNoQuickerStays(t *testing.T) {
	r := newRig(t)
	first := r.startPaced("node-0", 6*slowPace)
	second := r.startPaced("node-1", 3*slowPace)
	const twoWindows = int64(2 * paceWindow / (3 * slowPace))
	for i := 0; second.Stats.Segments.Load() <= twoWindows; i++ {
		if first.Stats.Segments.Load() > 4*paceSegments {
			t.Fatal("the slow writer has not handed over")
		}
		r.change(fmt.Sprint("key-", i))
		r.await()
	}
	if n := first.Stats.Takeovers.Load() + second.Stats.Takeovers.Load(); n != 2 {
		t.Errorf("there were %d terms, want one for each node", n)
	}
	r.isCurrent()
}

func TestALargeClusterIsPatientOnlyWithAWriterThatHasALease(t *testing.T) {
	r := newRig(t)
	w, _ := r.idleWriter()
	w.Nodes = func() []string { return nodeNames(1000) }
	session, err := r.reg.Nodes().Join(r.ctx, actor.Node{Holder: ann}, time.Minute)
	Must(t, err)
	defer session.Leave(r.ctx)
	for _, c := range []struct {
		writer  string
		stalled time.Duration
		overdue bool
	}{
		{"ann 1", 2 * busyTakeover, false},
		{"ann 1", 1000 * patiencePerNode, true},
		{"dead 1", busyTakeover, true},
	} {
		if got := w.writerIsOverdue(r.ctx, c.writer, c.stalled, c.stalled); got != c.overdue {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
