package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// isCurrent checks that the catalog has exactly what the registry has.
func (r *rig) isCurrent() {
	r.Helper()
	if _, got := r.stored(); !maps.Equal(got, r.dump()) {
		r.Fatalf("the catalog has %d keys, and differs from the registry's %d", len(got), len(r.dump()))
	}
}

func (r *rig) objects(kind store.Kind) (found []store.Object) {
	r.Helper()
	all, err := r.list(r.ctx)
	Must(r, err)
	for _, o := range all {
		if o.Kind == kind {
			found = append(found, o)
		}
	}
	return found
}

// change makes a change that does not wait for the catalog.
func (r *rig) change(key string) {
	r.Helper()
	_, err := r.reg.Agree(r.ctx, key, "value")
	Must(r, err)
}

// markPasses waits, without a claim, until the mark has passed the registry's revision now.
func (r *rig) markPasses() {
	r.Helper()
	revision := r.state().Revision
	Eventually(r, func() error {
		if reached := r.state().Reached; reached < revision {
			return fmt.Errorf("the mark is %d, want %d", reached, revision)
		}
		return nil
	})
}

func TestAnIdleClusterPutsNothingAndAChangeNeedsNoWaiter(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	session, err := r.reg.Nodes().Join(r.ctx, actor.Node{Holder: ann}, 200*time.Millisecond)
	Must(t, err)
	r.await()
	before := n.Stats.Segments.Load()
	for range 2 {
		r.markPasses()
		r.await()
	}
	// On a busy machine so short a lease may run out, and to take a new one is a lasting change.
	if put := n.Stats.Segments.Load() - before; put > session.Lapses.Load() {
		t.Errorf("it put %d segments for heartbeats", put)
	}
	r.change("key")
	r.markPasses()
	r.isCurrent()
}

func TestANodeThatStopsRecordsItsLastChangesAndHandsOver(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	r.await()
	r.change("first")
	r.change("second")
	Must(t, n.stop())
	r.isCurrent()
	if writer := r.state().Writer; writer != "" {
		t.Errorf("the writer is still %q", writer)
	}
}

func TestAnotherNodeTakesOverFromAWriterWhosePutHangs(t *testing.T) {
	r := newRig(t)
	first := r.start("first")
	r.await()
	second := r.start("second")
	thaw := make(chan struct{})
	first.store.setFault(func(store.Object, bool) error {
		<-thaw
		return nil
	})
	r.change("a")
	Must(t, second.Registry.AwaitCatalog(r.ctx, 0, false))
	r.change("b")
	Must(t, second.Registry.AwaitCatalog(r.ctx, 0, false))
	mark := r.state().Reached

	// Its segment is late, and must neither lower the mark nor spoil the chain.
	put := first.Stats.Segments.Load()
	close(thaw)
	Must(t, first.stop())
	if first.Stats.Segments.Load() == put || r.state().Reached < mark {
		t.Errorf("the late segment was not put, or the mark fell from %d", mark)
	}
	r.isCurrent()
}

func TestTheMarkStandsStillWhileTheStoreRefuses(t *testing.T) {
	r := newRig(t)
	n := r.start("node")
	r.await()
	n.store.setFault(func(store.Object, bool) error { return errRefused })
	r.change("key")
	revision := r.state().Revision

	patient := make(chan error, 1)
	go func() { patient <- r.reg.AwaitCatalog(r.ctx, revision, false) }()
	err := r.reg.AwaitCatalog(r.ctx, revision, true)
	if !errors.Is(err, kv.ErrCatalogStuck) || !strings.Contains(err.Error(), errRefused.Error()) {
		t.Errorf("a caller that gives up got %v", err)
	}
	if len(patient) > 0 || r.state().Reached >= revision {
		t.Error("the mark has passed a change that the store refused")
	}

	n.store.heal()
	Must(t, <-patient)
	Must(t, r.reg.CatalogTrouble())
	r.isCurrent()
}

func TestASnapshotIsExactThoughTheRegistryChangesMeanwhile(t *testing.T) {
	r := newRig(t)
	// They are more than the registry gives in one page.
	var ids []actor.ID
	for i := range 6000 {
		ids = append(ids, actor.ID(fmt.Sprint("a", i)))
	}
	Must(t, r.reg.Actors().CreateAll(r.ctx, ids, "shell"))

	// By the first part, the first records have been read. The last ones have not, nor has the index of any.
	st := &faultyStore{Scanner: r.Store.(store.Scanner)}
	meanwhile := sync.OnceFunc(func() {
		for _, id := range []actor.ID{"a0", "a999"} {
			_, err := r.reg.Actors().Delete(r.ctx, id)
			Must(t, err)
		}
		r.create("a00")
		r.create("z")
	})
	st.setFault(func(store.Object, bool) error {
		meanwhile()
		return nil
	})
	out := &output{Catalog: Catalog{Store: st, Key: r.Key}, reg: r.reg, log: quiet, generation: 1, partBytes: 64 << 10}
	_, err := out.writeSnapshot(r.ctx)
	Must(t, err)
	if out.header.Pages == 0 {
		t.Fatal("the snapshot has no pages")
	}
	r.isCurrent()
}

func TestSnapshotsKeepTheCatalogSmall(t *testing.T) {
	r := newRig(t)
	r.start("node")
	for i := range 100 {
		r.change(fmt.Sprint(i))
		r.await()
	}
	Eventually(t, func() error {
		if segments, snapshots := len(r.objects(kindSegment)), len(r.objects(kindSnapshot)); segments > 40 || snapshots != 1 {
			return fmt.Errorf("the store has %d segments and %d snapshots", segments, snapshots)
		}
		return nil
	})
	r.isCurrent()
}

func TestAWriterMendsACatalogThatHasLostAnObject(t *testing.T) {
	t.Parallel()
	for name, pick := range map[string]func(*rig) store.Object{
		"the snapshot":     func(r *rig) store.Object { return r.objects(kindSnapshot)[0] },
		"an early segment": func(r *rig) store.Object { return r.objects(kindSegment)[1] },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.fill(3)
			Must(t, store.DeleteObject(r.ctx, r.Store, pick(r)))
			n := r.start("node")
			Eventually(t, func() error {
				if n.Stats.Snapshots.Load() == 0 {
					return errors.New("it has put no snapshot")
				}
				return nil
			})
			r.isCurrent()
		})
	}
}

// compact discards all of the registry's history, as its members do when that has grown too large.
func (r *rig) compact(ctx context.Context) {
	conn, err := grpc.NewClient(r.server.Addr(), grpc.WithTransportCredentials(credentials.NewTLS(r.server.Keys.TLS())))
	Must(r, err)
	defer conn.Close()
	_, err = pb.NewKVClient(conn).Compact(ctx, &pb.CompactionRequest{Revision: r.state().Revision, Physical: true})
	Must(r, err)
}

func TestAWriterStartsAgainIfTheHistoryIsGone(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	r.change("first")
	r.change("second")
	r.compact(r.ctx)
	r.start("node")
	r.await()
	r.isCurrent()
}

func TestTheLogGoesOnFromASnapshotThatOvertookTheFirst(t *testing.T) {
	r := newRig(t)
	for i := range 10 {
		r.create(actor.ID(fmt.Sprint("a", i)))
	}
	// While the writer puts the first part of its first snapshot, a writer that it had replaced puts a whole one.
	overtake := sync.OnceFunc(func() {
		_, err := (&output{Catalog: r.Catalog, reg: r.reg, log: quiet, generation: 1, partBytes: partBytes}).writeSnapshot(r.ctx)
		Must(t, err)
		r.change("between the ends of the two")
	})
	r.startWith("node", func(store.Object, bool) error {
		overtake()
		return nil
	})
	r.await()
	r.isCurrent()
}

func TestTheRegistryKeepsTheHistoryThatTheCatalogLacks(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	// This is several times the growth at which a member compacts, and it considers that each second.
	for i := range 40 {
		_, err := r.reg.Agree(r.ctx, fmt.Sprint(i), strings.Repeat("x", 100<<10))
		Must(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	n := r.start("node")
	r.await()
	if n.Stats.Snapshots.Load() != 0 {
		t.Error("the writer had to start again with a snapshot")
	}
	r.isCurrent()
}

// refuseSlowly fails as a node does that is cut off from the store's servers: only after it has waited for them.
func refuseSlowly(store.Object, bool) error {
	time.Sleep(2 * aliveEvery)
	return errRefused
}

func TestAWriterThatTheStoreRefusesGivesWayToOneThatItAccepts(t *testing.T) {
	t.Parallel()
	for name, segments := range map[string]bool{"its segments": true, "its first snapshot": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if segments {
				r.fill(1)
			}
			cutOff := r.startWith("cut-off", refuseSlowly)
			r.change("key")
			wantError(t, "the only writer", cutOff.Registry.AwaitCatalog(r.ctx, 0, true), kv.ErrCatalogStuck)

			// Only the node that is cut off has a caller, so it is the one that watches the writer closely.
			r.start("sound")
			ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
			defer cancel()
			Must(t, cutOff.Registry.AwaitCatalog(ctx, 0, false))
			r.isCurrent()
		})
	}
}

func TestAWriterPutsASnapshotInPlaceOfALongBacklog(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	r.maxBacklog = 50
	for i := range r.maxBacklog + 1 {
		r.change(fmt.Sprint(i))
	}
	n := r.start("node")
	r.await()
	if n.Stats.Snapshots.Load() == 0 {
		t.Error("the writer has read the whole backlog")
	}
	r.isCurrent()
}

// After a long outage a writer that lives is given 30 s.
func TestADeadWriterIsReplacedSoonAfterALongOutage(t *testing.T) {
	r := newRig(t)
	dead := r.start("dead")
	r.await()
	dead.kill()
	w, st := r.idleWriter()
	w.markAge = time.Hour
	if !w.writerIsOverdue(r.ctx, r.state().Writer, idleTakeover, 0) {
		t.Error("a writer whose node has no lease is still waited for")
	}
	_, err := r.reg.Nodes().Join(r.ctx, actor.Node{Holder: ann}, time.Hour)
	Must(t, err)
	if w.writerIsOverdue(r.ctx, ann.Node+" term", idleTakeover, 0) {
		t.Error("a writer whose node has a lease is not given longer")
	}
	r.run(&node{Writer: w, store: st, done: make(chan struct{})})
	r.change("key")
	r.await()
}
