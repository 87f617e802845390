package repair

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// view is what the servers said of themselves at one time. It does not change.
type view struct {
	servers replica.Servers
	states  map[string]state // states is by the server's name.
}

// state is what a view knows of one server.
type state struct {
	seaweed.Status
	asked     time.Time // asked is when the server was asked for its status.
	downSince time.Time // downSince is zero if the server answered.
	lost      bool      // lost is set if it has been down for longer than Config.Grace.
}

func (s state) up() bool { return s.downSince.IsZero() }

func (s state) volume(v int) seaweed.Volume {
	if !s.up() {
		return seaweed.Volume{}
	}
	return s.Volumes[v-1]
}

// accepts reports whether the server can be given a pack of that volume.
func (s state) accepts(v int) bool {
	return s.volume(v).Open() && !s.volume(v).ReadOnly && (s.Room() > 0 || v == seaweed.CatalogVolume)
}

// nearlyFull reports whether puts may go round the server, to spare its room.
func (s state) nearlyFull() bool { return s.up() && s.Disk().NearlyFull() }

// In a large cluster, a server that seems well is not asked at every survey. Its last status is used for one more
// survey for each serversPerSkip servers, up to maxSkips. Reviews follow the statuses, so they slow down too.
const (
	serversPerSkip = 8
	maxSkips       = 5
)

func (r *repairer) keepSurveying(ctx context.Context) {
	for wait.Sleep(ctx, surveyGap(r.Every, len(r.store.Servers()))) == nil {
		r.refreshView(ctx)
	}
}

// surveyGap returns the time until the next survey, whose mean is every. Among many servers it varies.
// Otherwise nodes that had started together would all ask every server at the same moment, and hold up the wakes of that moment.
func surveyGap(every time.Duration, servers int) time.Duration {
	if servers < serversPerSkip*maxSkips {
		return every
	}
	return every/2 + rand.N(every)
}

// refreshView renews the view. Only nodes that have volumes need one, so at most seaweed.Volumes of them ask a server.
func (r *repairer) refreshView(ctx context.Context) {
	if r.hasVolumes() {
		servers := r.store.Servers()
		maxAge := r.Every * time.Duration(min(len(servers)/serversPerSkip, maxSkips))
		began := time.Now()
		next := r.view.Load().renew(ctx, servers, maxAge, r.Grace)
		r.view.Store(next)
		for _, server := range servers {
			if s := next.states[server.Name]; s.up() && s.asked.After(began) {
				_ = r.noteStatus(ctx, server, s.Status) // The next survey tries again.
			}
		}
	}
}

// viewOf returns a view that has these servers. A node that has no volumes keeps none, and so asks them.
func (r *repairer) viewOf(ctx context.Context, servers replica.Servers) *view {
	if r.hasVolumes() {
		return r.view.Load()
	}
	return survey(ctx, servers)
}

// hasVolumes reports whether any volume falls to this node.
func (r *repairer) hasVolumes() bool {
	for volume := range uint64(seaweed.Volumes) {
		if r.mine(volume + 1) {
			return true
		}
	}
	return false
}

// survey returns a first view, in which no server is lost.
func survey(ctx context.Context, servers replica.Servers) *view {
	return new(view).renew(ctx, servers, 0, math.MaxInt64)
}

// renew returns the next view. It does not ask a server whose status is younger than maxAge, unless that server has gone
// silent.
func (v *view) renew(ctx context.Context, servers replica.Servers, maxAge, grace time.Duration) *view {
	next := &view{servers: servers, states: make(map[string]state)}
	var due replica.Servers
	for _, server := range servers {
		if s := v.states[server.Name]; s.up() && time.Since(s.asked) < maxAge && !server.Silent() {
			next.states[server.Name] = s
		} else {
			due = append(due, server)
		}
	}
	var mu sync.Mutex
	due.Each(func(server *replica.Server) {
		s := state{asked: time.Now()}
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		err := server.Do(ctx, func(ctx context.Context) (err error) {
			s.Status, err = server.Status(ctx)
			return err
		})
		if err != nil {
			s.downSince = time.Now()
			if !v.states[server.Name].up() {
				s.downSince = v.states[server.Name].downSince
			}
			s.lost = time.Since(s.downSince) >= grace
		}
		mu.Lock()
		defer mu.Unlock()
		next.states[server.Name] = s
	})
	return next
}

// without returns the view with the servers that have failed since marked as down.
func (v *view) without(hasFailed func(*replica.Server) bool) *view {
	next := &view{servers: v.servers, states: maps.Clone(v.states)}
	for _, server := range v.servers {
		if hasFailed(server) && v.states[server.Name].up() {
			next.states[server.Name] = state{downSince: time.Now()}
		}
	}
	return next
}

// candidates returns the servers that may keep a group's packs, in its order.
func (v *view) candidates(group seaweed.Group) replica.Servers {
	return slices.DeleteFunc(v.servers.Order(group), func(s *replica.Server) bool {
		return s.Retiring || v.states[s.Name].lost
	}).AcrossZones()
}

// settled reports whether there is nothing to do for a key, if the holders' copies are sound.
// A server that is down, and not yet lost, is trusted to hold what it should.
func (v *view) settled(volume int, key seaweed.Key, holders replica.Servers) bool {
	first := v.servers.First(key.Group(volume))
	misplaced := func(s *replica.Server) bool { return s.Retiring || !slices.Contains(holders, s) }
	if len(holders) == len(first) && !slices.ContainsFunc(first, misplaced) {
		return true // Nearly all packs are like this, and First is much quicker than the whole order.
	}
	held, trusted := 0, 0
	for _, server := range v.candidates(key.Group(volume)) {
		switch s := v.states[server.Name]; {
		case held+trusted == replica.Copies:
		case !s.up():
			trusted++
		case slices.Contains(holders, server):
			held++
		case s.accepts(volume):
			return false
		}
	}
	return held < replica.Copies || held == len(holders)
}

// spread reports whether a pack is safe, and is missing only from servers that are nearly full. To move it
// there would undo what its put did to spare their room.
func (v *view) spread(volume int, key seaweed.Key, holders replica.Servers) bool {
	if len(holders) != replica.Copies || !safe(holders) {
		return false
	}
	return !slices.ContainsFunc(v.servers.First(key.Group(volume)), func(s *replica.Server) bool {
		return !slices.Contains(holders, s) && !v.states[s.Name].nearlyFull()
	})
}

// list returns who holds each key of a volume, of the servers that are up. A server
// that fails now is left out, and then complete is false.
func (v *view) list(ctx context.Context, volume int) (holders map[seaweed.Key]replica.Servers, complete bool) {
	holders = make(map[seaweed.Key]replica.Servers)
	complete = true
	var mu sync.Mutex
	v.servers.Each(func(server *replica.Server) {
		if !v.states[server.Name].volume(volume).Open() {
			return
		}
		var keys map[seaweed.Key]bool
		err := server.Do(ctx, func(ctx context.Context) (err error) {
			keys, err = server.List(ctx, volume)
			return err
		})
		mu.Lock()
		defer mu.Unlock()
		complete = complete && err == nil
		for key := range keys {
			holders[key] = append(holders[key], server)
		}
	})
	return holders, complete
}
