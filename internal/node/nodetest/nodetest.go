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
	// Serve is the guests' program.
	Serve func(*Instance, http.ResponseWriter, *http.Request)
	// Full makes saves fail.
	Full atomic.Bool
	// Stall holds saves up for as long as it is locked.
	Stall sync.RWMutex
	// BeforeMove, if set, is called by each Lower and Fill with the rung that it leads to. They return its error.
	BeforeMove func(context.Context, schedule.Rung) error
	// Starts counts the guests that have been started.
	Starts atomic.Int64
	// Bytes is the RAM of a frozen guest. Zero stands for 1 MiB.
	Bytes int64

	saved  sync.Map // actor.Root to state
	stored atomic.Int64
}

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
func (rt *Runtime) Start(_ context.Context, rec actor.Record, _ actor.Template, _ node.Gate) (node.Instance, error) {
	rt.Starts.Add(1)
	from, _ := rt.saved.Load(rec.Head.Root)
	s, _ := from.(state)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g := &Instance{rt: rt, uid: rec.UID, addr: l.Addr().String(), state: s.clone(), done: make(chan struct{})}
	g.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.frozen.Load() {
			panic("a frozen guest got a request")
		}
		rt.Serve(g, w, r)
	})
	go g.server.Serve(l)
	return g, nil
}

// Build is the name of the only sandbox build.
const Build = "nodetest"

// StartFrozen implements node.Runtime.
func (rt *Runtime) StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	g, err := rt.Start(ctx, rec, t, nil)
	if err != nil {
		return nil, err
	}
	return g, g.Freeze()
}

// StartHalted implements node.Runtime.
func (rt *Runtime) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	g, err := rt.Start(ctx, rec, t, nil)
	if err == nil {
		g.Halt()
	}
	return g, err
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
	rt     *Runtime
	uid    actor.UID
	addr   string
	server http.Server
	frozen atomic.Bool
	halted atomic.Bool
	rung   atomic.Uint32 // a schedule.Rung
	once   sync.Once
	done   chan struct{}

	mu sync.Mutex
	state
}

// Append adds a line to the guest's state, and returns all of it.
func (g *Instance) Append(line string) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lines = append(g.lines, line)
	return slices.Clone(g.lines)
}

func (g *Instance) Dial(ctx context.Context, _ int) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", g.addr)
}
func (g *Instance) SetLimits(actor.Limits) error { return nil }

func (g *Instance) SetGate(node.Gate)     {}
func (g *Instance) Freeze() error         { g.frozen.Store(true); return nil }
func (g *Instance) Ledger() node.Ledger   { return g }
func (g *Instance) Resident() int64       { return g.Footprint(g.Rung()) }
func (g *Instance) Trim()                 {}
func (g *Instance) Done() <-chan struct{} { return g.done }

func (g *Instance) Thaw() error {
	g.rung.Store(uint32(schedule.Frozen))
	g.frozen.Store(false)
	return nil
}

func (g *Instance) Rung() schedule.Rung { return schedule.Rung(g.rung.Load()) }

func (g *Instance) Lower(ctx context.Context, to schedule.Rung) error {
	if err := g.beforeMove(ctx, to); err != nil {
		return err
	}
	if !g.frozen.Load() {
		return errors.New("a running guest cannot be lowered")
	}
	g.rung.Store(uint32(max(to, g.Rung())))
	return nil
}

func (g *Instance) Fill(ctx context.Context) error {
	g.rung.Store(uint32(schedule.Frozen))
	return g.beforeMove(ctx, schedule.Frozen)
}

func (g *Instance) beforeMove(ctx context.Context, to schedule.Rung) error {
	if g.rt.BeforeMove == nil {
		return ctx.Err()
	}
	return cmp.Or(g.rt.BeforeMove(ctx, to), ctx.Err())
}

// Footprint is Runtime.Bytes for a frozen guest, a quarter of that for a compressed one, and a sixteenth for a parked one.
func (g *Instance) Footprint(on schedule.Rung) int64 { return cmp.Or(g.rt.Bytes, 1<<20) >> (2 * on) }

func (g *Instance) DiskBytes() int64 {
	if g.Rung() != schedule.Parked {
		return 0
	}
	return g.Footprint(schedule.Compressed) - g.Footprint(schedule.Parked)
}

func (g *Instance) Err() error {
	select {
	case <-g.done:
		return errors.New("the guest exited")
	default:
		return nil
	}
}

// Close is also how a guest crashes.
func (g *Instance) Close() {
	g.once.Do(func() { close(g.done) })
	g.server.Close()
}

func (g *Instance) Cut() (node.Cut, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.halted.Load() {
		return cut{g, g.clone(), ""}, nil
	}
	return cut{g, g.clone(), Build}, nil
}

// Halt keeps the lines, as if they were in a file.
func (g *Instance) Halt() {
	g.halted.Store(true)
	g.server.Close()
}

type cut struct {
	g *Instance
	state
	build string
}

func (c cut) Build() string { return c.build }

func (c cut) Committed() {}

func (c cut) Save(_ context.Context, fence actor.Fence, _ actor.PackID) (actor.Root, []actor.PackID, error) {
	c.g.rt.Stall.RLock()
	defer c.g.rt.Stall.RUnlock()
	if c.g.rt.Full.Load() {
		return actor.Root{}, nil, &actor.StoreError{Cause: actor.StoreFull, Err: errors.New("the disk is full")}
	}
	root := actor.Root{Pack: actor.PackID{Owner: c.g.uid, Fence: fence, N: uint32(c.g.rt.stored.Add(1))}}
	c.g.rt.saved.Store(root, c.state)
	return root, nil, nil
}

func (g *Instance) Lookup(_ context.Context, key [16]byte) (actor.Entry, bool, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	e, ok := g.entries[key]
	return e, ok, nil
}

func (g *Instance) Add(e actor.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.entries[e.Key] = e
}

func (g *Instance) Keep(seq actor.Seq, answer []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.answers[seq] = answer
}

func (g *Instance) Answer(_ context.Context, seq actor.Seq) ([]byte, bool, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	answer, ok := g.answers[seq]
	return answer, ok, nil
}
