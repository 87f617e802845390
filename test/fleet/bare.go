package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/service/gc"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// bareNodes is the number of nodes that Torpor is designed for.
const bareNodes = 1000

// bareMemory is how much garbage the bare nodes may make before it is collected.
const bareMemory = 24 << 30

// bareNode is only a node's part in the registry: its connections, its lease and its collector.
// A thousand in one process leave the machine's cores to the registry, so its own limit can be found.
type bareNode struct {
	*registry.Registry
	self    actor.Holder
	session *registry.Session
}

// joinBare starts the bare nodes. Routers cannot reach them, so all later loads are theirs.
func (f *fleet) joinBare(ctx context.Context) error {
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	folder, err := store.NewFolder(f.store)
	if err != nil {
		return err
	}
	// Real nodes share no garbage collector. This one would stall all the bare nodes at once, so it runs as seldom as it can.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(bareMemory)
	var names []string
	for i := range bareNodes {
		names = append(names, fmt.Sprint("bare-", i))
	}
	f.bare = make([]bareNode, bareNodes)
	var joining errgroup.Group
	joining.SetLimit(startingAtOnce)
	for i, name := range names {
		joining.Go(func() (err error) {
			n := &f.bare[i]
			n.self = actor.Holder{Node: name, Boot: 1}
			if n.Registry, err = registry.Connect(ctx, memberAddrs(), keys, "", nil); err != nil {
				return err
			}
			go gc.Run(ctx, gc.Config{
				Registry: n.Registry,
				Store:    folder,
				Self:     name,
				Nodes:    func() []string { return names },
				Log:      newLog(name),
			})
			n.session, err = n.Nodes().Join(ctx, actor.Node{Holder: n.self}, leaseTime)
			return err
		})
	}
	return joining.Wait()
}

// loadBare makes the registry's part of rate wakes a second.
func (f *fleet) loadBare(ctx context.Context, t *tally, rate int, length time.Duration, fault fault) (string, error) {
	var mu sync.Mutex
	began := time.Now()
	took, err := t.offer(ctx, f, rate, length, fault, rand.Uint64(), func(due time.Time) {
		node := f.bare[rand.IntN(bareNodes)]
		id := actor.ID(actorID(rand.IntN(f.actors)))
		answered, err := node.wake(ctx, id)
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, actor.ErrFenced) {
			t.events["met another wake"]++
		} else if err != nil {
			t.errs = append(t.errs, err)
		} else {
			t.waits["bare"] = append(t.waits["bare"], answered.Sub(due))
		}
	})
	lapsed := slices.DeleteFunc(slices.Clone(f.bare), func(n bareNode) bool { return n.session.Lapsed().Before(began) })
	t.events["leases lapsed"] = len(lapsed)
	return t.describe(took), errors.Join(err, t.verdict())
}

// wake takes the steps of a wake and a sleep, and returns when the answer could have left.
func (n bareNode) wake(ctx context.Context, id actor.ID) (answered time.Time, err error) {
	rec, _, err := n.Actors().Get(ctx, id)
	if err == nil && rec.Held() {
		err = actor.ErrFenced
	}
	if err == nil {
		rec, _, err = n.Steps().Apply(ctx, ownership.Activate(rec, n.self))
	}
	if err == nil {
		rec, _, err = n.Steps().Apply(ctx, ownership.Deliver(rec, actor.Entry{Seq: rec.Seq + 1, Epoch: rec.Epoch}))
	}
	if err == nil {
		err = n.Steps().Confirm(ctx, rec)
	}
	answered = time.Now()
	if err == nil {
		saved := ownership.Checkpoint{
			Head: actor.Head{Epoch: rec.Epoch, Root: rec.Head.Root},
			Seq:  rec.Seq,
			// No such pack exists. It gives the collector the work that a real checkpoint would.
			Dropped: []actor.PackID{{Owner: rec.UID, N: math.MaxUint32}},
		}
		_, _, err = n.Steps().Apply(ctx, ownership.CommitAndRelease(rec, saved))
	}
	return answered, err
}
