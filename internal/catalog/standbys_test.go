package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func nodeNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("node-", i))
	}
	slices.Sort(names)
	return names
}

func TestEightNodesOfALargeClusterWatchTheWriterClosely(t *testing.T) {
	t.Parallel()
	for _, n := range []int{9, 15, 16, 100, 1000} {
		names := nodeNames(n)
		watchers := 0
		for _, name := range names {
			w := &Writer{Node: name, Nodes: func() []string { return names }}
			awaited, closely := w.vigil(time.Now().Add(-time.Hour))
			if closely != (awaited >= time.Hour) {
				t.Fatalf("%s of %d: closely is %v, and the writer has been awaited for %v", name, n, closely, awaited)
			}
			if closely {
				watchers++
			}
		}
		if watchers != closeStandbys {
			t.Errorf("%d of %d nodes watch closely", watchers, n)
		}
	}
}

func TestAnyNodeTakesOverIfTheCloseStandbysDoNot(t *testing.T) {
	r := newRig(t)
	dead := r.start("dead")
	r.await()
	dead.kill()
	w, st := r.idleWriter()
	w.Node = "node-1"
	w.Nodes = func() []string { return nodeNames(100) }
	if isCloseStandby(w.Nodes(), w.Node) {
		t.Fatal("the test has picked a close standby")
	}
	r.run(&node{Writer: w, store: st, done: make(chan struct{})})
	r.change("key")
	Must(t, w.Registry.AwaitCatalog(r.ctx, 0, false))
	r.isCurrent()
}
