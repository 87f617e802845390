package logged

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

var self = actor.Holder{Node: "node", Boot: 1}

// rig is a real registry with its anchor, four real keepers, one node, and another client that ends that node's incarnations.
type rig struct {
	testing.TB
	ctx     context.Context
	keepers *nodelogtest.Set
	server  registrytest.Server
	catalog *registrytest.Catalog
	node    *Registry
	session *registry.Session
	other   *registry.Registry
}

// newRig returns a rig whose node has a log, and changes it only when the test says so.
func newRig(t *testing.T) *rig {
	t.Parallel()
	return startRig(t)
}

func startRig(t testing.TB) *rig {
	g := &rig{TB: t, ctx: t.Context(), keepers: nodelogtest.Start(t, 4, 0)}
	g.server = registrytest.StartWith(t, g.keepers.Keys, registrytest.AddressApart())
	g.catalog = g.server.StartCatalog(t)
	g.other = g.server.Connect(t)
	g.listKeepers()

	own := g.server.Connect(t)
	cfg := g.keepers.Config(self.Node)
	cfg.Cluster = func() nodelog.Cluster { return own.LogPlaces(g.stores()) }
	g.node = New(Config{Self: self, Registry: own, Keepers: nodelog.NewClient(cfg), Lease: time.Millisecond, Log: cfg.Logger})
	g.join()
	uid, err := own.Templates().Begin(g.ctx, "t", self)
	g.check(err)
	g.check(own.Templates().Commit(g.ctx, actor.Template{Name: "t", UID: uid}, nil))
	g.takeLog()
	t.Cleanup(func() {
		for _, w := range g.node.currentRoute().logs {
			w.Close()
		}
	})
	return g
}

func (g *rig) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *rig) wantError(what string, err, want error) {
	g.Helper()
	if !errors.Is(err, want) {
		g.Fatalf("%s: got %v, want %v", what, err, want)
	}
}

func (g *rig) await(done func() bool) {
	for !done() {
		time.Sleep(time.Millisecond)
	}
}

// briefly returns a context for a call that must not succeed.
func (g *rig) briefly() context.Context {
	ctx, cancel := context.WithTimeout(g.ctx, 300*time.Millisecond)
	g.Cleanup(cancel)
	return ctx
}

// background runs work until the test ends.
func (g *rig) background(work func()) {
	var running sync.WaitGroup
	running.Go(work)
	g.Cleanup(running.Wait)
}

func (g *rig) stores() (stores []actor.StoreServer) {
	for _, p := range g.keepers.Cluster().Keepers {
		stores = append(stores, actor.StoreServer{Name: p.Name, Addr: p.Addr, Machine: p.Name})
	}
	return stores
}

// listKeepers tells the registry where the keepers are now.
func (g *rig) listKeepers() {
	for _, s := range g.stores() {
		g.check(g.other.Stores().Put(g.ctx, s))
	}
}

func (g *rig) join() {
	var err error
	g.session, err = g.node.Nodes().Join(g.ctx, actor.Node{Holder: self}, time.Hour)
	g.check(err)
}

// takeLog moves the node to a log on all four keepers. On a busy machine, one try may leave a slow one out.
func (g *rig) takeLog() {
	g.Helper()
	g.await(func() bool {
		return g.node.takeLog(g.ctx) == nil && len(g.node.currentRoute().oldest().Log().Keepers) == 4
	})
}

// whileStalled calls others while the node has no lease.
func (g *rig) whileStalled(others func()) {
	g.check(g.session.Leave(g.ctx))
	others()
	g.join()
}

type steps interface {
	Apply(context.Context, ownership.Step) (actor.Record, []actor.Entry, error)
}

// held is an actor as its holder sees it.
type held struct {
	*rig
	through steps
	rec     actor.Record
}

func (g *rig) activate(id actor.ID) *held { return g.activateThrough(g.node, id) }

func (g *rig) activateThrough(through steps, id actor.ID) *held {
	g.Helper()
	rec, _, err := g.other.Actors().Create(g.ctx, id, "t")
	g.check(err)
	a := &held{rig: g, through: through}
	a.apply(ownership.Activate(rec, self))
	return a
}

func (a *held) apply(s ownership.Step) {
	a.Helper()
	var err error
	a.rec, _, err = a.through.Apply(a.ctx, s)
	a.check(err)
}

func (a *held) delivery(requests int) ownership.Step {
	entries := make([]actor.Entry, requests)
	for i := range entries {
		entries[i] = actor.Entry{Seq: a.rec.Seq + 1 + actor.Seq(i), Epoch: max(a.rec.Epoch, a.rec.Head.Epoch+1)}
		binary.BigEndian.PutUint64(entries[i].Key[:], uint64(entries[i].Seq))
	}
	return ownership.Deliver(a.rec, entries...)
}

func (a *held) deliver(requests int) {
	a.Helper()
	a.apply(a.delivery(requests))
}

// commit commits a checkpoint that was cut after request seq.
func (a *held) commit(seq actor.Seq, busy bool) {
	a.Helper()
	head := actor.Head{Epoch: max(a.rec.Epoch, a.rec.Head.Epoch+1)}
	a.apply(ownership.Commit(a.rec, ownership.Checkpoint{Head: head, Seq: seq, Busy: busy}))
}

func (a *held) stored() actor.Record {
	a.Helper()
	rec, _, err := a.other.Actors().Get(a.ctx, a.rec.ID)
	a.check(err)
	return rec
}

func (a *held) reap() {
	a.Helper()
	a.whileStalled(func() {
		_, err := a.other.Steps().Reap(a.ctx, a.stored())
		a.check(err)
	})
}

// A verdict is what the end of an incarnation has left for the next.
type verdict struct {
	rollbacks uint64
	epoch     actor.Epoch
	lost      []actor.SeqRange
	undone    []actor.Entry
}

// verdictIn wakes the actor on another node.
func (a *held) verdictIn(reg *registry.Registry) verdict {
	a.Helper()
	next := actor.Holder{Node: "next", Boot: 1}
	_, err := reg.Nodes().Join(a.ctx, actor.Node{Holder: next}, time.Hour)
	a.check(err)
	rec, _, err := reg.Actors().Get(a.ctx, a.rec.ID)
	a.check(err)
	_, undone, err := reg.Steps().Apply(a.ctx, ownership.Activate(rec, next))
	a.check(err)
	return verdict{rollbacks: rec.Rollbacks, epoch: rec.Epoch, lost: rec.Lost, undone: undone}
}

// wantUndone checks that just the requests from first to last have been lost, in one rollback, and that their ids are spent.
func (a *held) wantUndone(first, last actor.Seq) {
	a.Helper()
	v := a.verdictIn(a.other)
	if want := []actor.SeqRange{{First: first, Last: last}}; v.rollbacks != 1 || !slices.Equal(v.lost, want) {
		a.Errorf("%d rollbacks have lost %v, want one and %v", v.rollbacks, v.lost, want)
	}
	a.wantSpent(v, first, last)
}

func (a *held) wantSpent(v verdict, first, last actor.Seq) {
	a.Helper()
	if n := len(v.undone); n != int(last-first+1) || v.undone[0].Seq != first || v.undone[n-1].Seq != last {
		a.Errorf("%d ids are spent, want those of requests %d to %d", n, first, last)
	}
}

// rebuild makes a new registry from a source, as if every member had lost its disk.
func (g *rig) rebuild(source registry.Source) (*registry.Registry, error) {
	server := registrytest.StartWith(g, g.keepers.Keys, "")
	if _, err := server.Connect(g).Rebuild(g.ctx, source); err != nil {
		return nil, err
	}
	return server.Connect(g), nil
}
