// Package standin takes the place of a node's sandboxes, volumes and checkpoint engine, so
// that a thousand nodes fit on one machine. Unlike nodetest, it works across processes.
//
// A guest's whole state is a hash of the requests that it has had. A checkpoint is
// one pack in the node's real store, and drops the pack before it.
package standin

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
	packformat "github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	// Bytes is the RAM that a guest claims to hold.
	Bytes = 64 << 20
	// SleepHeader says how long a request keeps its worker.
	SleepHeader = "Sleep"

	// build is the name of the only sandbox build.
	build = "standin"
	// cachedActors is how many actors' packs a node caches. It is a judgement.
	cachedActors = 64
	// keptAnswers is how many of its latest answers a guest can replay. A client repeats only its last request.
	keptAnswers = 4
)

// Next returns the state that a request leaves. A guest begins at "", and answers with the state that the request found.
func Next(state, id, key string) string {
	sum := sha256.Sum256([]byte(state + " " + id + " " + key))
	return fmt.Sprintf("%x", sum[:8])
}

// image is what a checkpoint holds.
type image struct {
	State   string
	Entries []byte // Entries is the ledger of request keys. See ledger.go.
	Answers map[actor.Seq][]byte
}

// cached is the pack of an actor's latest checkpoint on this node.
type cached struct {
	root actor.Root
	pack []byte
}

// runtime is a node.Runtime with no sandboxes.
type runtime struct {
	store  store.Store
	stored atomic.Int64 // stored counts the packs that have been saved.

	mu    sync.Mutex
	cache map[actor.UID]cached // cache takes the place of the node's disk cache.
}

// New returns a runtime that saves to st.
func New(st store.Store) node.Runtime { return &runtime{store: st, cache: map[actor.UID]cached{}} }

func (rt *runtime) Start(ctx context.Context, rec actor.Record, _ actor.Template, _ node.Gate) (node.Instance, error) {
	g := &guest{rt: rt, uid: rec.UID, done: make(chan struct{}), image: image{Answers: map[actor.Seq][]byte{}}}
	root := rec.Head.Root
	if root.IsZero() {
		return g, nil
	}
	pack := rt.cachedPack(root)
	if pack == nil {
		_, err := rt.store.Read(ctx, root.Pack, 0, -1, func(data []byte) (err error) {
			pack, err = packformat.Unwrap(root.Pack, data)
			if err == nil && rootOf(root.Pack, pack) != root {
				return errors.New("wrong checksum")
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	g.packs = []actor.PackID{root.Pack}
	return g, json.Unmarshal(pack, &g.image)
}

func (rt *runtime) StartFrozen(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	g, err := rt.Start(ctx, rec, t, nil)
	if err != nil {
		return nil, err
	}
	return g, g.Freeze()
}

func (rt *runtime) StartHalted(ctx context.Context, rec actor.Record, t actor.Template) (node.Instance, error) {
	g, err := rt.Start(ctx, rec, t, nil)
	if err == nil {
		g.Halt()
	}
	return g, err
}

// Packs implements gc.StandIn.
func (rt *runtime) Packs(root actor.Root) []actor.PackID { return []actor.PackID{root.Pack} }

func (rt *runtime) NewestBuild() string       { return build }
func (rt *runtime) HasBuild(name string) bool { return name == build }

func rootOf(id actor.PackID, pack []byte) actor.Root {
	sum := sha256.Sum256(pack)
	return actor.Root{Pack: id, Length: uint32(len(pack)), Sum: [16]byte(sum[:])}
}

// cachedPack returns the pack of a checkpoint, or nil if the cache does not have it.
func (rt *runtime) cachedPack(root actor.Root) []byte {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if c := rt.cache[root.Pack.Owner]; c.root == root {
		return c.pack
	}
	return nil
}

// addToCache makes room by evicting packs at random.
func (rt *runtime) addToCache(c cached) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	for uid := range rt.cache {
		if len(rt.cache) < cachedActors {
			break
		}
		delete(rt.cache, uid)
	}
	rt.cache[c.root.Pack.Owner] = c
}

func (rt *runtime) Cached(root actor.Root) bool { return rt.cachedPack(root) != nil }
func (rt *runtime) Stored() int64               { return rt.stored.Load() }

func (rt *runtime) Drop(uid actor.UID, disk bool) {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if disk {
		delete(rt.cache, uid)
	}
}

// guest stands in for one running actor.
type guest struct {
	node.Inert
	rt     *runtime
	uid    actor.UID
	frozen atomic.Bool
	halted atomic.Bool
	once   sync.Once
	done   chan struct{}

	// These two need no lock, because a node makes one save at a time.
	next  actor.PackID   // next is the id that the next pack gets.
	packs []actor.PackID // packs lists the head's pack, and those that were written since.

	mu sync.Mutex
	image
}

func (g *guest) Dial(context.Context, int) (net.Conn, error) {
	outside, inside := net.Pipe()
	go g.serve(inside)
	return outside, nil
}

// serve answers one request with the state that the request found.
func (g *guest) serve(conn net.Conn) {
	defer conn.Close()
	req, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	if every, err := time.ParseDuration(req.Header.Get(StreamHeader)); err == nil {
		stream(conn, every)
		return
	}
	sleep, _ := time.ParseDuration(req.Header.Get(SleepHeader))
	time.Sleep(sleep)
	g.mu.Lock()
	found := g.State
	g.State = Next(found, req.Header.Get(peer.HeaderActor), req.Header.Get(peer.HeaderKey))
	g.mu.Unlock()
	if g.frozen.Load() {
		found = "a frozen guest ran"
	}
	fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(found), found)
}

func (g *guest) SetLimits(actor.Limits) error { return nil }

func (g *guest) SetGate(node.Gate) {}

func (g *guest) Freeze() error {
	g.frozen.Store(true)
	return nil
}

func (g *guest) Thaw() error {
	g.frozen.Store(false)
	return nil
}

func (g *guest) Ledger() node.Ledger   { return g }
func (g *guest) Resident() int64       { return Bytes }
func (g *guest) Halt()                 { g.halted.Store(true) }
func (g *guest) Trim()                 {}
func (g *guest) Done() <-chan struct{} { return g.done }
func (g *guest) Close()                { g.once.Do(func() { close(g.done) }) }

func (g *guest) Err() error {
	select {
	case <-g.done:
		return errors.New("the guest was closed")
	default:
		return nil
	}
}

func (g *guest) Cut() (node.Cut, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	pack, err := json.Marshal(g.image)
	if g.halted.Load() {
		return cut{g, pack, ""}, err
	}
	return cut{g, pack, build}, err
}

// cut is a checkpoint that has not been saved yet. Its build is empty if the guest was halted.
type cut struct {
	g     *guest
	pack  []byte
	build string
}

func (c cut) Build() string { return c.build }

// A stand-in never syncs, and works only for its requests.
func (c cut) Tally() node.Tally    { return node.Tally{} }
func (g *guest) Tally() node.Tally { return node.Tally{} }

func (c cut) SetNonce(nonce actor.Nonce) { c.g.next.Nonce = nonce }

func (c cut) Save(ctx context.Context, fence actor.Fence, _ actor.PackID) (actor.Root, []actor.PackID, error) {
	g := c.g
	if g.next.Fence != fence {
		g.next = actor.PackID{Owner: g.uid, Fence: fence, Nonce: g.next.Nonce}
	}
	root := rootOf(g.next, c.pack)
	dropped := g.packs
	g.packs = append(g.packs, g.next)
	g.next.N++
	if err := g.rt.store.Put(ctx, root.Pack, packformat.Wrap(root.Pack, c.pack)); err != nil {
		return actor.Root{}, nil, err
	}
	g.rt.stored.Add(1)
	g.rt.addToCache(cached{root, c.pack})
	return root, dropped, nil
}

func (c cut) Committed() { c.g.packs = c.g.packs[len(c.g.packs)-1:] }

// A stand-in has no memory to compress, so it stays on the top rung.

// A stand-in never blocks, and cannot really be stopped. After a Preempt it has a reason to run at once.
func (g *guest) Blocked() <-chan struct{}     { return nil }
func (g *guest) StopIfBlocked() (bool, error) { return false, nil }
func (g *guest) Preempt() error               { return nil }
func (g *guest) Continue() error              { return nil }
func (g *guest) RanSinceCut() bool            { return true }

func (g *guest) Outbound() (int, <-chan struct{}) { return 0, nil }

func (g *guest) Runnable() <-chan struct{} {
	now := make(chan struct{})
	close(now)
	return now
}

func (g *guest) Rung() schedule.Rung                        { return schedule.Frozen }
func (g *guest) Lower(context.Context, schedule.Rung) error { return errors.ErrUnsupported }
func (g *guest) Unload(context.Context) error               { return errors.ErrUnsupported }
func (g *guest) Fill(context.Context) error                 { return nil }
func (g *guest) Footprint(schedule.Rung) int64              { return g.Resident() }
func (g *guest) DiskBytes() int64                           { return 0 }

func (cut) Lasting() int64 { return 0 }
