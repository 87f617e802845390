package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// A server that starts may lack copies that it once had, and the cluster is not ready until those have been replaced.
// One with an empty disk knows that, and marks itself as filling. One with an old copy of its disk cannot know, and it starts
// without the registry. So every start counts as a loss until the registry names it among the starts that have been made up for.
//
// One node asks the reviewers for the packs that are short of copies, waits until those have been repaired, and then takes the
// marks off and records the starts. It does so while other servers are down, unless those may have a pack's last copy.

// looksPerSurvey is how many times in Config.Every that node looks while a server is filling, if looking takes no time.
const looksPerSurvey = 10

// Starts is the part of storelist.Stores that remembers which starts of the servers have been made up for.
type Starts interface {
	FilledStarts(context.Context) (actor.StoreStarts, error)
	PutFilledStarts(context.Context, actor.StoreStarts) error
}

// A fillWatch is what one look hands on to the next.
type fillWatch struct {
	// short holds only for these servers and starts.
	servers replica.Servers
	starts  actor.StoreStarts
	short   shortfall
}

// keepWatchingFills looks now and then if that falls to this node, and also whenever it is asked to.
func (r *repairer) keepWatchingFills(ctx context.Context) {
	var (
		watch fillWatch
		pause time.Duration
	)
	for {
		var asker chan<- struct{}
		select {
		case <-ctx.Done():
			return
		case asker = <-r.Asked:
		case <-time.After(pause):
		}
		pause = r.Every
		began := time.Now()
		if (asker != nil || r.mine(0)) && r.lookAtFills(ctx, &watch) {
			pause = r.Every/looksPerSurvey + min(time.Since(began), r.Every)
		}
		if asker != nil {
			close(asker)
		}
	}
}

// lookAtFills records that the servers are filled, if the copies that they lost have been replaced.
// It reports whether it is waiting for repair.
func (r *repairer) lookAtFills(ctx context.Context, watch *fillWatch) (waiting bool) {
	servers := r.store.Servers()
	starts := startsOf(ctx, servers)
	filled := starts
	if r.Starts != nil {
		var err error
		if filled, err = r.Starts.FilledStarts(ctx); err != nil {
			return false
		}
	}
	var filling replica.Servers
	restarted := false
	for _, s := range servers {
		if s.Filling != "" && starts[s.Addr] != "" {
			filling = append(filling, s)
		}
		// The record drops a server that is relieved, since its removal would otherwise void the whole record.
		restarted = restarted || filled[s.Addr] != starts[s.Addr] && (starts[s.Addr] != "" || s.Relieved)
	}
	isDown := func(s *replica.Server) bool { return starts[s.Addr] == "" && !s.Relieved }
	if len(filling) == 0 && !restarted || slices.ContainsFunc(servers, isDown) && inDoubt(servers, starts, filled) >= replica.Copies {
		return false
	}
	sameServers := slices.EqualFunc(watch.servers, servers, func(a, b *replica.Server) bool { return a.StoreServer == b.StoreServer })
	if !sameServers || !maps.Equal(watch.starts, starts) {
		*watch = fillWatch{servers: servers, starts: starts}
	}
	short, err := r.Census.take(ctx, servers, actor.ShortageQuery{Need: replica.Copies, Mend: watch.short.keys == nil})
	missed := slices.ContainsFunc(among(servers, short.Unheard), func(s *replica.Server) bool { return starts[s.Addr] != "" })
	if err != nil || missed || watch.short.narrow(short) > 0 {
		return true
	}
	*watch = fillWatch{}
	if restarted {
		if err := r.Starts.PutFilledStarts(ctx, starts); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot record that the store servers lack no copies", "error", err)
		}
	}
	for _, server := range filling {
		if err := r.Filled(ctx, server.StoreServer); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot record that a store server has been filled", "server", server.Name, "error", err)
		}
	}
	return false
}

// startsOf returns the start of each server that answers, and has all its volumes open.
func startsOf(ctx context.Context, servers replica.Servers) actor.StoreStarts {
	view := survey(ctx, servers)
	starts := actor.StoreStarts{}
	for _, server := range servers {
		if _, known := view.states[server.Name].packs(); known {
			starts[server.Addr] = view.states[server.Name].Start
		}
	}
	return starts
}

// inDoubt counts the servers that may have been given a copy which cannot be seen now, and has not been replaced.
// Those are the ones that have no start, or whose start has not been made up for. If they are fewer than a pack's copies,
// every pack can be seen.
func inDoubt(servers replica.Servers, starts, filled actor.StoreStarts) (n int) {
	for _, s := range servers {
		if start := starts[s.Addr]; !s.Relieved && (start == "" || start != filled[s.Addr] || s.Filling != "") {
			n++
		}
	}
	return n
}
