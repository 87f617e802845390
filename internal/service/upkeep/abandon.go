package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server that stays down is retired with no operator, in three steps. journal/dead-servers.md has the reasons.
//
//  1. It is abandoned, which marks it as retiring. From then on no put counts a copy there, even from a node that can reach it.
//  2. It is relieved, once a Retirement has shown that no pack needs it. A read then says "not found" without its word.
//  3. It is removed much later, after the same proof, if no node's log names it.
//
// If it answers before the last step, it is readmitted with all that it has. No step touches its disk. So a wrong
// suspicion, as in a partition, costs only the copying.

// A Warden retires the store servers that stay down. Every node has one, and the first node's acts. Two at once do no harm.
type Warden struct {
	Cluster
	Census *repair.Census
	Leads  func() bool
	Log    *slog.Logger

	// These have defaults, which are judgements.

	Every        time.Duration // Every is the time between two pings of a server.
	AbandonAfter time.Duration // AbandonAfter is how long a server must fail them all. It is longer than a reboot takes.
	RemoveAfter  time.Duration // RemoveAfter is how long an abandoned server may still come back. It is longer than a weekend.
}

// Run keeps watch until ctx ends.
func (w Warden) Run(ctx context.Context) {
	w.Every = cmp.Or(w.Every, 5*time.Second)
	w.AbandonAfter = cmp.Or(w.AbandonAfter, 10*time.Minute)
	w.RemoveAfter = cmp.Or(w.RemoveAfter, 72*time.Hour)
	var retiring sync.WaitGroup
	defer retiring.Wait()
	idle := make(chan struct{}, 1) // idle has a token while no Retirement runs.
	idle <- struct{}{}
	var failed map[string]int
	for wait.Sleep(ctx, w.Every) == nil {
		if !w.Leads() {
			failed = nil
			continue
		}
		servers := w.Census.Store.Servers()
		failed = ping(ctx, servers, failed)
		due := w.judge(ctx, servers, failed)
		if len(due) > 0 && len(idle) > 0 {
			<-idle
			retiring.Go(func() {
				w.warn(ctx, w.retire(ctx, due))
				idle <- struct{}{}
			})
		}
	}
}

// ping returns how many pings in a row each server has failed. It counts those and not the time, so a stall of this node is not blamed.
func ping(ctx context.Context, servers replica.Servers, before map[string]int) map[string]int {
	var mu sync.Mutex
	failed := map[string]int{}
	servers.Each(func(s *replica.Server) {
		if s.Do(ctx, s.Ping) != nil {
			mu.Lock()
			defer mu.Unlock()
			failed[s.Name] = before[s.Name] + 1
		}
	})
	return failed
}

// judge abandons and readmits servers. It returns those that are due to be relieved or removed.
func (w Warden) judge(ctx context.Context, servers replica.Servers, failed map[string]int) (due []actor.StoreServer) {
	staying := slices.DeleteFunc(slices.Clone(servers), func(s *replica.Server) bool { return s.Retiring })
	up := slices.DeleteFunc(slices.Clone(staying), func(s *replica.Server) bool { return failed[s.Name] > 0 })
	// If half seem down, this node is likelier to be the one that is cut off. And the last servers of a
	// second zone must stay, or puts would begin to leave all their copies in the first.
	mayDoWithout := 2*len(up) > len(staying) && servers.CanDoWith(up)
	for _, s := range servers {
		isDead := mayDoWithout && time.Duration(failed[s.Name])*w.Every > w.AbandonAfter
		switch {
		case s.Abandoned != 0 && failed[s.Name] == 0:
			w.Log.Info("an abandoned store server answers again, and is readmitted", "server", s.Name)
			w.warn(ctx, w.Census.Store.Reinstate(ctx, s.Name, func() error { return w.Registry.Stores().Readmit(ctx, s.StoreServer) }))
		case !isDead:
		case !s.Retiring:
			w.Log.Warn("a store server has long been down, and is abandoned", "server", s.Name)
			w.warn(ctx, w.Registry.Stores().Abandon(ctx, s.Name, time.Now(), replica.Copies))
		case s.Abandoned == 0: // An operator is retiring it.
		case !s.Relieved, len(up) > replica.Copies && time.Since(time.Unix(s.Abandoned, 0)) > w.RemoveAfter && !w.keepsALog(ctx, s.Name):
			due = append(due, s.StoreServer)
		}
	}
	return due
}

// keepsALog reports whether a log may name the server. A seal does without the word of a keeper that has been removed.
func (w Warden) keepsALog(ctx context.Context, server string) bool {
	keeps, err := w.Registry.NodeLogs().KeepsALog(ctx, server)
	return keeps || err != nil
}

// retire takes each of the servers one step further, once no pack needs any of them.
func (w Warden) retire(ctx context.Context, servers []actor.StoreServer) error {
	if err := (&Retirement{Cluster: w.Cluster, Census: w.Census, Servers: servers}).Await(ctx); err != nil {
		return err
	}
	for _, s := range servers {
		step, news := w.Registry.Stores().MarkRelieved, "no pack needs an abandoned store server any more"
		if s.Relieved {
			step, news = w.Registry.Stores().Remove, "an abandoned store server is retired: take its line out of the join file"
		}
		if err := step(ctx, s); err != nil {
			return err
		}
		w.Log.Info(news, "server", s.Name)
	}
	return nil
}

func (w Warden) warn(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		w.Log.Warn("the retirement of a store server that is down has not gone on", "error", err)
	}
}
