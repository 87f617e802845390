package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// onServers starts some store servers, a registry with one template, and a writer. The rig's client is the writer's own.
// These tests are not parallel, because the start of so many servers would hold up the writers of the others.
func onServers(t *testing.T, servers int, machines ...string) (r *rig, c *Cluster, kill func()) {
	c = NewCluster(t, servers)
	for i, machine := range machines {
		c.Servers[i].Machine = machine
	}
	r = emptyRig(t, Catalog{Store: c.Store(""), Key: &pack.Key{1}})
	r.addTemplate("shell")
	w := &Writer{Catalog: r.Catalog, Registry: r.reg, Node: "node", Log: quiet, partBytes: 700}
	Must(t, w.Begin(r.ctx))
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(ctx) })
	kill = sync.OnceFunc(func() {
		w.Registry.Close()
		cancel()
		running.Wait()
	})
	t.Cleanup(kill)
	r.await()
	return r, c, kill
}

func TestTwoServersRecordAChangeButNoCheckpoint(t *testing.T) {
	r, c, kill := onServers(t, 4)
	r.create("doomed")
	c.Servers[0].Kill()
	c.Servers[1].Freeze()
	created := r.create("a")
	_, err := r.reg.Actors().Delete(r.ctx, "doomed")
	Must(t, err)
	Must(t, r.reg.AwaitRecorded(r.ctx, 0))
	Must(t, r.reg.Actors().CreateAll(r.ctx, []actor.ID{"b", "c", "d", "e", "f", "g", "h", "i"}, "shell")) // These need parts.
	if mark := r.state().Reached; mark >= created.Revision {
		t.Errorf("with two servers the mark has risen to %d, past a change at %d", mark, created.Revision)
	}
	want := r.dump()
	kill()

	// The writer's own failed puts may have left copies, which must not be what saves the changes.
	c.Servers[0].Start()
	c.Servers[1].Thaw()
	r = emptyRig(t, Catalog{Store: c.Store(""), Key: r.Key})
	objects, err := r.list(r.ctx)
	Must(t, err)
	for _, o := range objects {
		if head, err := r.read(r.ctx, o); o.Kind == kindSegment && (err != nil || head.To >= created.Revision) {
			Must(t, store.DeleteObject(r.ctx, r.Store, o))
		}
	}
	if _, got := r.stored(); !maps.Equal(got, want) {
		t.Errorf("a rebuild would find %d keys, and not the %d that were confirmed", len(got), len(want))
	}
}

func TestTheMarkCatchesUpWithInterimSegments(t *testing.T) {
	r, c, _ := onServers(t, 3)
	for _, id := range []actor.ID{"a", "b"} {
		c.Servers[0].Kill()
		r.create(id)
		c.Servers[0].Start()
		r.await()
		r.isCurrent()
	}
}

func TestOneServerConfirmsNoChange(t *testing.T) {
	r, c, _ := onServers(t, 3, "one", "one", "one") // Otherwise the rule of two machines would refuse one copy too.
	c.Servers[0].Kill()
	c.Servers[1].Kill()
	if _, _, err := r.reg.Actors().Create(r.ctx, "a", "shell"); actor.CodeOf(err) != actor.Unconfirmed {
		t.Fatalf("with one server, a creation gave %v", err)
	}
	c.Servers[0].Start()
	c.Servers[1].Start()
	r.await()
	r.create("a")
	r.isCurrent()
}

func TestARebuildNeedsEveryServerThatIsNotNamed(t *testing.T) {
	r, c, kill := onServers(t, 5)
	r.create("a")
	kill()
	c.Servers[0].Kill()
	c.Servers[1].Kill()
	r = emptyRig(t, Catalog{Store: c.Store(""), Key: r.Key})

	b := r.rebuilder()
	b.ServerWait = time.Millisecond
	for _, b.Without = range [][]string{nil, {c.Servers[0].Name}} {
		if _, err := b.Run(r.ctx); !errors.Is(err, store.ErrUnheard) {
			t.Fatalf("with two servers down, of which the operator has named %v, the rebuild gave %v", b.Without, err)
		}
		if r.state().Generation != 0 {
			t.Fatal("the rebuild has refused, and yet has changed the registry")
		}
	}
	b.Without = append(b.Without, c.Servers[1].Addr)
	report, err := b.Run(r.ctx)
	if err != nil || report.Actors != 1 {
		t.Fatalf("with both servers named, the rebuild gave %+v, %v", report, err)
	}

	b = r.rebuilder()
	b.AcceptLoss = true
	_, err = b.Run(r.ctx)
	Must(t, err)
}

// Two of four servers take an interim segment, and go down. The other two come back, and so does an old registry.
func TestNoOldRegistryPassesWithoutBothHoldersOfAnInterimSegment(t *testing.T) {
	r, c, kill := onServers(t, 4, "one", "one", "one", "one")
	kill()
	newWriter := func() *Writer {
		return &Writer{Catalog: Catalog{Store: c.Store(""), Key: r.Key}, Registry: r.server.Connect(t), Node: "node", Log: quiet}
	}
	running := newWriter()
	Must(t, running.Begin(r.ctx))
	r.reg = r.server.Connect(t)
	state := r.state()
	c.Servers[0].Kill()
	c.Servers[1].Kill()
	// All that shows of the registry's later life is a claim that it has not made.
	interim := store.Object{Kind: kindInterim, Number: numberOf(state.Generation, state.Claims+1000)}
	head := header{Cluster: r.reg.Identity(), From: state.Logged, To: state.Revision + 1000}
	Eventually(t, func() error { // A node tries again too, since a slow server may count as silent.
		interim.Number++
		_, err := r.under(store.Quorum{SettleForTwo: true}).put(r.ctx, interim, head, nil)
		return err
	})
	c.Servers[0].Start()
	c.Servers[1].Start()
	c.Servers[2].Kill()
	c.Servers[3].Kill()
	r.server.Restart(t, func(string) {})

	starting := newWriter()
	if err := starting.Begin(r.ctx); err == nil || starting.IsFinal(err) {
		t.Errorf("a node's start gave %v", err)
	}
	brief, cancel := context.WithTimeout(r.ctx, 3*time.Second)
	defer cancel()
	if _, err := running.Registry.Templates().List(brief); err == nil {
		t.Error("a node that was silent all along has taken an answer from the old registry")
	}

	c.Servers[2].Start()
	Eventually(t, func() error {
		if err := starting.Begin(r.ctx); !errors.Is(err, ErrBehind) {
			return fmt.Errorf("with one holder back, a node's start gave %v", err)
		}
		return nil
	})
	_, err := running.Registry.Templates().List(r.ctx)
	wantError(t, "with one holder back, the node that was silent", err, kv.ErrReplaced)
}

// The member has run all along, so there is no need to hear from the two servers.
func TestANodeThatWasOnlySilentGoesOnWithTwoServers(t *testing.T) {
	r, c, kill := onServers(t, 4)
	kill()
	w := &Writer{Catalog: r.Catalog, Registry: r.server.Connect(t), Node: "node", Log: quiet}
	Must(t, w.Begin(r.ctx))
	c.Servers[0].Kill()
	c.Servers[1].Kill()
	time.Sleep(4 * time.Second) // The client loses touch after 3 s.
	_, err := w.Registry.Templates().List(r.ctx)
	Must(t, err)
}

// Only the first two servers are up for an interim segment, and only the others for a node's start.
// If that start does without the two, the segment must not have counted.
func TestNoOldRegistryPassesWithTwoMachinesOrFiveServers(t *testing.T) {
	for _, layout := range []struct {
		name     string
		machines []string
		settles  bool
	}{
		{"one of two machines", []string{"a", "a", "b", "b"}, false},
		{"half of each of two machines", []string{"a", "b", "a", "b"}, true},
		{"five servers", []string{"a", "b", "c", "d", "e"}, false},
	} {
		t.Run(layout.name, func(t *testing.T) {
			r, c, kill := onServers(t, len(layout.machines), layout.machines...)
			kill()
			r.reg = r.server.Connect(t)
			state := r.state()
			holders, others := c.Servers[:2], c.Servers[2:]
			for _, s := range others {
				s.Kill()
			}
			// All that shows of the registry's later life is a claim that it has not made.
			interim := store.Object{Kind: kindInterim, Number: numberOf(state.Generation, state.Claims+1000)}
			head := header{Cluster: r.reg.Identity(), From: state.Logged, To: state.Revision + 1000}
			put := func() error {
				interim.Number++
				_, err := r.under(store.Quorum{SettleForTwo: true}).put(r.ctx, interim, head, nil)
				return err
			}
			if !layout.settles {
				for range 3 { // The first put finds out which servers are down, and the others know.
					wantError(t, "a put that a node's start could miss", put(), replica.ErrTooFew)
				}
				return
			}
			Eventually(t, put)
			for _, s := range others {
				s.Start()
			}
			for _, s := range holders {
				s.Kill()
			}
			r.server.Restart(t, func(string) {})

			starting := &Writer{Catalog: Catalog{Store: c.Store(""), Key: r.Key}, Registry: r.server.Connect(t), Node: "node", Log: quiet}
			if starting.Begin(r.ctx) == nil {
				t.Error("a node has started on a registry that is older than an interim segment")
			}
			holders[0].Start()
			Eventually(t, func() error {
				if err := starting.Begin(r.ctx); !errors.Is(err, ErrBehind) {
					return fmt.Errorf("with one holder back, a node's start gave %v", err)
				}
				return nil
			})
		})
	}
}

// An interim segment must not go on from one that the store no longer has.
func TestAnInterimSegmentCoversAnEarlierOneThatIsGone(t *testing.T) {
	r, c, kill := onServers(t, 3)
	kill()
	r.reg = r.server.Connect(t)
	w := &Writer{Catalog: r.Catalog, Registry: r.reg, Node: "node", Log: quiet}
	Must(t, w.Begin(r.ctx))
	c.Servers[0].Kill()
	record := func(key string) {
		r.change(key)
		Eventually(t, func() error { return w.putInterim(r.ctx, store.Quorum{SettleForTwo: true}, r.state().Revision) })
	}
	record("first")
	for _, o := range r.objects(kindInterim) {
		Must(t, store.DeleteObject(r.ctx, r.Store, o))
	}
	record("second")
	c.Servers[0].Start()
	r.isCurrent()
}

// outdateRegistry makes the registry look old, by a segment with a claim that it has not made. It returns that segment and its holders.
func (r *rig) outdateRegistry(c *Cluster) (segment store.Object, holders []*Server) {
	state := r.state()
	segment = store.Object{Kind: kindSegment, Number: numberOf(state.Generation, state.Claims+1000)}
	_, err := r.put(r.ctx, segment, header{Cluster: r.reg.Identity(), From: state.Logged, To: state.Revision + 1000}, nil)
	Must(r, err)
	for _, s := range c.Servers {
		if _, err := s.Get(r.ctx, segment.ID(), 0, -1); err == nil {
			holders = append(holders, s)
		}
	}
	return segment, holders
}

// Two holders of the catalog's end are down, and the others answer without it.
func TestNoOldRegistryPassesOnTheWordOfAServerThatHasLostTheEnd(t *testing.T) {
	r, c, kill := onServers(t, 5)
	kill()
	r.reg = r.server.Connect(t)
	objects := r.everything()
	end, holders := r.outdateRegistry(c)
	holders[0].Kill()
	holders[1].Kill()
	erase := func(objects ...store.Object) {
		for _, s := range c.Servers {
			for _, o := range objects {
				if s != holders[0] && s != holders[1] {
					_, err := s.Delete(r.ctx, o.ID())
					Must(t, err)
				}
			}
		}
	}
	start := func() error {
		w := &Writer{Catalog: Catalog{Store: c.Store(""), Key: r.Key}, Registry: r.server.Connect(t), Node: "node", Log: quiet}
		if w.Begin(r.ctx) == nil {
			return errors.New("a node has started on an old registry")
		}
		return nil
	}
	erase(end) // The third holder has an old disk.
	Must(t, start())
	erase(objects...) // It has an empty one.
	Must(t, start())
}

// The cluster loses two disks and then its power.
func TestAClusterThatHasLostTwoServersStartsOnceTheyAreNamed(t *testing.T) {
	r, c, kill := onServers(t, 5, "a", "b", "c", "d", "e")
	kill()
	r.reg = r.server.Connect(t)
	newWriter := func(without ...string) *Writer {
		own := Catalog{Store: c.Store(""), Key: r.Key}
		return &Writer{Catalog: own, Registry: r.server.Connect(t), Node: "node", Log: quiet, Without: without}
	}
	starts := func(w *Writer) { Eventually(t, func() error { return w.Begin(r.ctx) }) } // A node tries again too.
	c.Servers[0].Kill()
	starts(newWriter())

	c.Servers[1].Kill()
	waiting := newWriter()
	for range 3 {
		if err := waiting.Begin(r.ctx); err == nil || waiting.IsFinal(err) {
			t.Fatalf("with two servers down and no writer, a node's start gave %v", err)
		}
	}

	named := newWriter(c.Servers[0].Name, c.Servers[1].Name)
	starts(named)
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = named.Run(ctx) })
	starts(waiting) // The other nodes need no flag.
	r.create("a")
}

// The listing does not miss that server, as when it is far down the order of a large cluster.
func TestARebuildNeedsEveryServerOfTheJoinFile(t *testing.T) {
	r, c, kill := onServers(t, 3)
	r.create("a")
	kill()
	r = emptyRig(t, Catalog{Store: c.Store(""), Key: r.Key})

	search := &roster.Search{Keys: c.Keys, Named: append(c.List(), actor.StoreServer{Name: "far", Addr: "127.0.0.1:1"})}
	Eventually(t, func() error {
		search.Servers(r.ctx, actor.StoreList{}, nil, nil)
		if silent := search.Silent(); len(silent) != 1 || silent[0].Name != "far" {
			return fmt.Errorf("the silent servers are %v", silent)
		}
		return nil
	})
	b := r.rebuilder()
	b.ServerWait = time.Millisecond
	b.Silent = search.Silent
	if _, err := b.Run(r.ctx); !errors.Is(err, store.ErrUnheard) {
		t.Fatalf("the rebuild gave %v", err)
	}
	b.Without = []string{"far"}
	if report, err := b.Run(r.ctx); err != nil || report.Actors != 1 {
		t.Fatalf("without that server, the rebuild gave %+v, %v", report, err)
	}
}
