// Package nodetest is a stand-in for sandboxes and the store, so that the
// protocol can be tested quickly, and under the race detector.
package nodetest

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// Runtime implements node.Runtime. The nodes of a cluster share one.
type Runtime struct {
	// Put, if set, is given a pack for each save, so that a real store has what the commit names.
	Put func(ctx context.Context, id actor.PackID, data []byte) error
	// Serve is the guests' program.
	Serve func(*Instance, http.ResponseWriter, *http.Request)
	// Full makes saves fail.
	Full atomic.Bool
	// FailedSaves counts those.
	FailedSaves atomic.Int64
	// Refuses makes cuts fail, but those of a halted guest.
	Refuses atomic.Bool
	// Stall holds saves up for as long as it is locked.
	Stall sync.RWMutex
	// BeforeMove, if set, is called by each Lower and Fill with the rung that it leads to. They return its error.
	BeforeMove func(context.Context, schedule.Rung) error
	// Backlogged has each Dial wait until its context ends, as if the guest's backlog were full.
	Backlogged atomic.Bool
	// Starts counts the instances that have been started.
	Starts atomic.Int64
	// Bytes is the RAM of a frozen instance. Zero stands for 1 MiB.
	Bytes int64

	saved  sync.Map // saved maps an actor.Root to its state.
	stored atomic.Int64
}

// state is all that a fake checkpoint holds.
type state struct {
	lines   []string
	entries map[[16]byte]actor.Entry
	answers map[actor.Seq][]byte
}

func (s state) clone() state {
	c := state{slices.Clone(s.lines), map[[16]byte]actor.Entry{}, map[actor.Seq][]byte{}}
	maps.Copy(c.entries, s.entries)
	maps.Copy(c.answers, s.answers)
	return c
}

// Start implements node.Runtime.
func (rt *Runtime) Start(_ context.Context, rec actor.Record, _ actor.Template, gate node.Gate) (node.Instance, error) {
	rt.Starts.Add(1)
	from, _ := rt.saved.Load(rec.Head.Root)
	s, _ := from.(state)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	in := &Instance{rt: rt, uid: rec.UID, addr: l.Addr().String(), state: s.clone(), done: make(chan struct{}), turns: newTurns()}
	in.rollbacks = rec.Rollbacks
	in.ran.Store(true)
	in.SetGate(gate)
	in.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if in.frozen.Load() {
			panic("a frozen guest got a request")
		}
		rt.Serve(in, w, r)
	})
	go in.server.Serve(l)
	return in, nil
}

// Build is the name of the only sandbox build.
const Build = "nodetest"

// StartFrozen implements node.Runtime.
func (rt *Runtime) StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	in, err := rt.Start(ctx, rec, t, nil)
	if err != nil {
		return nil, err
	}
	return in, in.Freeze()
}

// StartHalted implements node.Runtime.
func (rt *Runtime) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	in, err := rt.Start(ctx, rec, t, nil)
	if err == nil {
		in.Halt()
	}
	return in, err
}

// NewestBuild implements node.Runtime.
func (rt *Runtime) NewestBuild() string { return Build }

// HasBuild implements node.Runtime.
func (rt *Runtime) HasBuild(build string) bool { return build == Build }

// Cached implements node.Runtime.
func (rt *Runtime) Cached(actor.Root) bool { return false }

// Drop implements node.Runtime.
func (rt *Runtime) Drop(actor.UID, bool) {}

// Stored implements node.Runtime.
func (rt *Runtime) Stored() int64 { return rt.stored.Load() }

// Instance implements node.Instance and node.Ledger. Its whole state is a list of lines.
type Instance struct {
	node.Inert
	rollbacks uint64

	rt     *Runtime
	uid    actor.UID
	addr   string
	server http.Server
	frozen atomic.Bool
	halted atomic.Bool
	rung   atomic.Uint32 // rung holds a schedule.Rung.
	ran    atomic.Bool   // ran is the result of RanSinceCut.
	nonce  atomic.Uint32 // nonce holds the actor.Nonce of the latest cut.
	gate   atomic.Pointer[node.Gate]
	turns  *turns
	once   sync.Once
	done   chan struct{}

	mu    sync.Mutex
	tally node.Tally
	state
}

// Append adds a line to the guest's state, and returns all of it.
func (in *Instance) Append(line string) []string {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lines = append(in.lines, line)
	in.tally.Changes++
	return slices.Clone(in.lines)
}

// Sync is the guest's fsync.
func (in *Instance) Sync() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.tally.Syncs++
}

// Tally implements node.Instance.
func (in *Instance) Tally() node.Tally {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.tally
}

// Rollbacks implements node.Instance.
func (in *Instance) Rollbacks() uint64 { return in.rollbacks }

// Dial implements node.Instance. Every port leads to Runtime.Serve.
func (in *Instance) Dial(ctx context.Context, _ int) (net.Conn, error) {
	if in.rt.Backlogged.Load() {
		<-ctx.Done()
	}
	return new(net.Dialer).DialContext(ctx, "tcp", in.addr)
}

// Listening implements node.Instance. It knows of a listener only while that is backlogged.
func (in *Instance) Listening(int) (bool, error) {
	if in.rt.Backlogged.Load() {
		return true, nil
	}
	return false, errors.ErrUnsupported
}

// SetLimits implements node.Instance, and does nothing.
func (in *Instance) SetLimits(actor.Limits) error { return nil }

// SetGate implements node.Instance.
func (in *Instance) SetGate(gate node.Gate) { in.gate.Store(&gate) }

// PassGate returns nil once the guest's outbound bytes may leave.
//
// Preconditions: the instance has a gate.
func (in *Instance) PassGate(ctx context.Context) error { return (*in.gate.Load())(ctx) }

// Freeze implements node.Instance. A request that reaches a frozen guest panics.
func (in *Instance) Freeze() error {
	in.frozen.Store(true)
	return nil
}

// Ledger implements node.Instance.
func (in *Instance) Ledger() node.Ledger { return in }

// Resident implements node.Instance.
func (in *Instance) Resident() int64 { return in.Footprint(in.Rung()) }

// Trim implements node.Instance, and does nothing.
func (in *Instance) Trim() {}

// Done implements node.Instance.
func (in *Instance) Done() <-chan struct{} { return in.done }

// Thaw implements node.Instance.
func (in *Instance) Thaw() error {
	in.rung.Store(uint32(schedule.Frozen))
	in.frozen.Store(false)
	in.ran.Store(true)
	in.turns.run()
	return nil
}

// Rung implements node.Instance.
func (in *Instance) Rung() schedule.Rung { return schedule.Rung(in.rung.Load()) }

// Lower implements node.Instance.
func (in *Instance) Lower(ctx context.Context, to schedule.Rung) error {
	if err := in.beforeMove(ctx, to); err != nil {
		return err
	}
	if !in.frozen.Load() && !in.Stopped() {
		return errors.New("a running guest cannot be lowered")
	}
	in.rung.Store(uint32(max(to, in.Rung())))
	return nil
}

// Unload implements node.Instance.
func (in *Instance) Unload(ctx context.Context) error { return in.Lower(ctx, schedule.Parked) }

// Fill implements node.Instance.
func (in *Instance) Fill(ctx context.Context) error {
	in.rung.Store(uint32(schedule.Frozen))
	return in.beforeMove(ctx, schedule.Frozen)
}

func (in *Instance) beforeMove(ctx context.Context, to schedule.Rung) error {
	if in.rt.BeforeMove == nil {
		return ctx.Err()
	}
	return cmp.Or(in.rt.BeforeMove(ctx, to), ctx.Err())
}

// Footprint is Runtime.Bytes for a frozen instance, a quarter of that for a compressed one, and a sixteenth for a parked one.
func (in *Instance) Footprint(on schedule.Rung) int64 { return cmp.Or(in.rt.Bytes, 1<<20) >> (2 * on) }

// DiskBytes implements node.Instance.
func (in *Instance) DiskBytes() int64 {
	if in.Rung() != schedule.Parked {
		return 0
	}
	return in.Footprint(schedule.Compressed) - in.Footprint(schedule.Parked)
}

// Err implements node.Instance.
func (in *Instance) Err() error {
	select {
	case <-in.done:
		return errors.New("the guest exited")
	default:
		return nil
	}
}

// Close implements node.Instance. A test also calls it to make the guest crash.
func (in *Instance) Close() {
	in.once.Do(func() { close(in.done) })
	in.server.Close()
}

// Cut implements node.Instance.
func (in *Instance) Cut() (node.Cut, error) {
	in.ran.Store(!in.frozen.Load() && !in.Stopped())
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.halted.Load() {
		return cut{in, in.clone(), "", in.tally}, nil
	}
	if in.rt.Refuses.Load() {
		return nil, actor.ErrSaveRefused
	}
	return cut{in, in.clone(), Build, in.tally}, nil
}

// Halt implements node.Instance. It keeps the lines, as if they were in a file.
func (in *Instance) Halt() {
	in.halted.Store(true)
	in.server.Close()
}

type cut struct {
	in *Instance
	state
	build string
	tally node.Tally
}

func (c cut) Build() string { return c.build }

func (c cut) Tally() node.Tally { return c.tally }

func (c cut) Lasting() int64 { return 0 }

func (c cut) Committed() {}

func (c cut) SetNonce(nonce actor.Nonce) { c.in.nonce.Store(uint32(nonce)) }

func (c cut) Save(ctx context.Context, fence actor.Fence, _ actor.PackID) (actor.Root, []actor.PackID, error) {
	c.in.rt.Stall.RLock()
	defer c.in.rt.Stall.RUnlock()
	if c.in.rt.Full.Load() {
		c.in.rt.FailedSaves.Add(1)
		return actor.Root{}, nil, &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("the disk is full")}
	}
	root := actor.Root{Pack: actor.PackID{Owner: c.in.uid, Fence: fence, N: uint32(c.in.rt.stored.Add(1))}}
	root.Pack.Nonce = actor.Nonce(c.in.nonce.Load())
	if c.in.rt.Put != nil {
		if err := c.in.rt.Put(ctx, root.Pack, []byte("a stand-in's pack")); err != nil {
			return actor.Root{}, nil, err
		}
	}
	c.in.rt.saved.Store(root, c.state)
	return root, nil, nil
}

// Lookup implements node.Ledger.
func (in *Instance) Lookup(_ context.Context, key [16]byte) (actor.Entry, bool, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	e, ok := in.entries[key]
	return e, ok, nil
}

// Add implements node.Ledger.
func (in *Instance) Add(e actor.Entry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.entries[e.Key] = e
}

// Keep implements node.Ledger.
func (in *Instance) Keep(seq actor.Seq, answer []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.answers[seq] = answer
}

// Answer implements node.Ledger.
func (in *Instance) Answer(_ context.Context, seq actor.Seq) ([]byte, bool, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	answer, ok := in.answers[seq]
	return answer, ok, nil
}
