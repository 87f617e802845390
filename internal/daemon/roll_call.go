package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A lone router has no lease, so it keeps telling two nodes that it is there. An upgrade is then not finished under an old one.

// These are judgements.
const (
	announceEvery  = time.Second
	announcedLasts = 30 * time.Second
)

// rollCall has the lone routers that a node has heard from.
type rollCall struct {
	mu    sync.Mutex
	heard map[actor.Member]time.Time
}

// hear answers peer.RouterNotice.
func (c *rollCall) hear(m actor.Member) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard == nil {
		c.heard = map[actor.Member]time.Time{}
	}
	maps.DeleteFunc(c.heard, func(other actor.Member, at time.Time) bool {
		return other.Name == m.Name || time.Since(at) > announcedLasts
	})
	if m.State != "down" {
		c.heard[m] = time.Now()
	}
	return true, nil
}

// list answers peer.RoutersQuestion.
func (c *rollCall) list(bool) (routers []actor.Member, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for m, at := range c.heard {
		if time.Since(at) <= announcedLasts {
			routers = append(routers, m)
		}
	}
	return routers, nil
}

// withRollKeepers calls ask for the first live node and for the last, at once.
func (d *daemon) withRollKeepers(ctx context.Context, timeout time.Duration, ask func(ctx context.Context, i int, addr string)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var asking sync.WaitGroup
	if nodes := d.router.Nodes(); len(nodes) > 0 {
		for i, n := range []actor.Node{nodes[0], nodes[len(nodes)-1]} {
			asking.Go(func() { ask(ctx, i, n.Addr) })
		}
	}
	asking.Wait()
}

// loneRouters returns those that are known to run. With an error, some may be left out.
func (d *daemon) loneRouters(ctx context.Context, timeout time.Duration) ([]actor.Member, error) {
	var lists [2][]actor.Member
	var errs [2]error
	d.withRollKeepers(ctx, timeout, func(ctx context.Context, i int, addr string) {
		lists[i], errs[i] = peer.RoutersQuestion.Ask(ctx, d.dialer, addr, true)
	})
	routers := slices.Concat(lists[:]...)
	slices.SortFunc(routers, func(a, b actor.Member) int { return cmp.Compare(a.Name, b.Name) })
	return slices.CompactFunc(routers, func(a, b actor.Member) bool { return a.Name == b.Name }), errors.Join(errs[:]...)
}

// keepAnnouncing tells the nodes of this router until ctx ends, and then that it has gone.
func (r *loneRouter) keepAnnouncing(ctx context.Context) {
	self := actor.Member{Role: "router", Name: fmt.Sprintf("%s/%d", r.ownName, os.Getpid()), Addr: r.Listen, State: "serving"}
	self.Format = actor.Format
	announce := func() {
		r.withRollKeepers(r.lifetime, askFormatTimeout, func(ctx context.Context, _ int, addr string) {
			_, _ = peer.RouterNotice.Ask(ctx, r.dialer, addr, self) // The next one may get through.
		})
	}
	for announce(); wait.Sleep(ctx, announceEvery) == nil; announce() {
		if r.draining.Load() {
			self.State = "draining"
		}
	}
	self.State = "down"
	announce()
}
