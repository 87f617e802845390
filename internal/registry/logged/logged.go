// Package logged is the registry as a node uses it when that node can have a log. A deliver and a hold are appended to the
// log, and a confirm checks that the log is open, so none of them calls the registry. docs/protocol.md states the protocol.
//
//	logged.go    has the steps and the gate
//	live.go      keeps what the node would have to carry to another log
//	change.go    moves the node from one log to the next, or to the registry while it can have no log
//	upkeep.go    follows the catalog, and frees the logs that nobody needs
package logged

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

// Config describes a node.
type Config struct {
	Self     actor.Holder
	Registry *registry.Registry
	Keepers  *nodelog.Client
	// Lease is how long a node's lease lasts without a renewal.
	Lease time.Duration
	Log   *slog.Logger
}

// Registry is a node's client of the registry, with other ways to Apply, to Confirm and to pace streams.
// It sends every step to the registry until Run has taken a log. It is safe for concurrent use.
type Registry struct {
	registry.Serving
	// Changes counts the times that the node has taken a log or given one up.
	Changes atomic.Int64

	cfg       Config
	committed chan struct{} // committed has a token when latestCommit has risen.

	mu    sync.Mutex // mu is taken before a nodelog.Writer's lock.
	route *route
	held  map[actor.UID]*incarnation
	// superseded has the entries that the registry no longer needs, and that its catalog still may.
	superseded []supersededEntry
	// latestCommit is the revision of the latest commit that has left its actor held.
	latestCommit int64
}

// A route is the places that each deliver, hold and confirm must reach: all that the registry or the catalog may name.
// There are two during a change, and otherwise one. A route never changes. It is replaced.
type route struct {
	logs     []*nodelog.Writer
	registry bool
	// gaps counts the places that the node has left without knowing that nobody had ended an incarnation there.
	gaps     uint64
	replaced chan struct{}
}

// New returns a node's client.
func New(cfg Config) *Registry {
	return &Registry{
		Serving:   cfg.Registry.Serving(),
		cfg:       cfg,
		committed: make(chan struct{}, 1),
		route:     &route{registry: true, replaced: make(chan struct{})},
		held:      map[actor.UID]*incarnation{},
	}
}

func (r *Registry) currentRoute() *route {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.route
}

// HasLog reports whether requests to held actors now do without the registry.
func (r *Registry) HasLog() bool { return !r.currentRoute().registry }

// Apply is registry.Registry.Apply. A step that has gone only to the log leaves the record's revision as it was.
//
// Preconditions: no other step of that actor is in progress on this node. But see LogDuringCommit.
func (r *Registry) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	if s.WantEntries {
		return r.activate(ctx, s)
	}
	inc := r.incarnationOf(s.Record)
	if inc == nil { // It is known to be over.
		return r.Registry.Steps().Apply(ctx, s)
	}
	var rec actor.Record
	var err error
	switch {
	case s.Work:
		rec, err = r.work(ctx, inc, s)
	case s.Record.Held():
		rec, err = r.write(ctx, inc, s)
	default:
		rec, err = r.write(ctx, inc, r.prepareEnd(inc, s))
	}
	return rec, nil, r.noteFenced(inc, err)
}

// activate knows of the incarnation before the registry does, so that Warn cannot miss it.
func (r *Registry) activate(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	inc := r.begin(s.Record)
	rec, undone, err := r.Registry.Steps().Apply(ctx, s)
	inc.active.Store(err == nil)
	return rec, undone, r.noteFenced(inc, err)
}

// work settles a deliver or a hold.
func (r *Registry) work(ctx context.Context, inc *incarnation, s ownership.Step) (actor.Record, error) {
	logged, err := r.append(ctx, inc, s, ownership.LogEntryOf(s))
	switch {
	case err != nil:
		return actor.Record{}, err
	case logged:
		return s.Record, nil
	}
	return r.write(ctx, inc, s)
}

// LogDuringCommit implements node.LoggingRegistry.
func (r *Registry) LogDuringCommit(ctx context.Context, s ownership.Step, checkpoint actor.Epoch) (bool, error) {
	inc := r.incarnationOf(s.Record)
	if inc == nil || !r.HasLog() {
		return false, nil
	}
	entry := ownership.LogEntryOf(s)
	entry.Head = checkpoint // The work is unsaved, whether or not the commit happens.
	logged, err := r.append(ctx, inc, s, entry)
	return logged, r.noteFenced(inc, err)
}

// append adds a step's entry to the logs. It returns false if the step has to go to the registry too.
// An append that has failed may yet be found by a seal, so it is never given up.
// Its entry is live, and the next change carries it to another place.
func (r *Registry) append(ctx context.Context, inc *incarnation, s ownership.Step, entry ownership.LogEntry) (bool, error) {
	encoded := registry.EncodeLogEntry(entry)
	r.mu.Lock()
	inc.addLocked(entry)
	rt := r.route
	tickets := rt.begin(func(w *nodelog.Writer) nodelog.Ticket { return w.Append(encoded) })
	r.mu.Unlock()

	rt, err := r.await(ctx, rt, tickets, func(w *nodelog.Writer) nodelog.Ticket { return w.Append() })
	if err != nil || rt.registry {
		return false, err
	}
	if err := r.verify(ctx, inc, rt); err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	inc.progress = progressOf(s.Record)
	return true, nil
}

// write makes a step in the registry. The stored record may have caught up with the log since the node last wrote it.
// That adds nothing which the node does not know, so the step is then made on the new revision. It must not undo
// what was logged after it began, since that log may be gone.
func (r *Registry) write(ctx context.Context, inc *incarnation, s ownership.Step) (actor.Record, error) {
	for {
		rec, _, err := r.Registry.Steps().Apply(ctx, s)
		if err == nil {
			r.noteWritten(inc, rec)
		}
		if !errors.Is(err, actor.ErrFenced) || errors.Is(err, actor.ErrDeleted) {
			return rec, err
		}
		stored, _, err := r.Actors().Get(ctx, s.Record.ID)
		switch {
		case actor.CodeOf(err) == actor.NotFound:
			return rec, actor.ErrDeleted
		case err != nil:
			return rec, err
		case !stored.Held() || !inc.is(stored) || stored.Revision <= s.Record.Revision:
			return rec, actor.ErrFenced
		}
		s.Record = r.withLive(inc, s.Record)
		s.Record.Revision = stored.Revision
	}
}

// Confirm returns nil if the incarnation of rec had not ended before the call. The error is actor.ErrFenced or ctx's.
func (r *Registry) Confirm(ctx context.Context, rec actor.Record) error {
	inc := r.incarnationOf(rec)
	if inc == nil {
		return r.Registry.Steps().Confirm(ctx, rec)
	}
	rt := r.currentRoute()
	rt, err := r.await(ctx, rt, rt.begin((*nodelog.Writer).Check), (*nodelog.Writer).Check)
	if err != nil {
		return err
	}
	return r.noteFenced(inc, r.verify(ctx, inc, rt))
}

// oldest returns the route's first log, or nil if it has none.
func (rt *route) oldest() *nodelog.Writer {
	if len(rt.logs) == 0 {
		return nil
	}
	return rt.logs[0]
}

// begin begins the same thing on each of the route's logs.
func (rt *route) begin(op func(*nodelog.Writer) nodelog.Ticket) []nodelog.Ticket {
	tickets := make([]nodelog.Ticket, len(rt.logs))
	for i, w := range rt.logs {
		tickets[i] = op(w)
	}
	return tickets
}

// await waits for a route's tickets. If a log fails, it takes new tickets from each later route.
// It returns the route whose tickets have all succeeded.
func (r *Registry) await(ctx context.Context, rt *route, tickets []nodelog.Ticket,
	again func(*nodelog.Writer) nodelog.Ticket) (*route, error) {
	for nodelog.Wait(ctx, tickets...) != nil {
		select {
		case <-rt.replaced:
		case <-r.Replaced():
			return nil, kv.ErrReplaced
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		rt = r.currentRoute()
		tickets = rt.begin(again)
	}
	if r.WhyReplaced() != nil {
		return nil, kv.ErrReplaced
	}
	return rt, nil
}

// verify asks the registry whether an incarnation lasts, unless it could have been ended only by a seal of the route's logs.
func (r *Registry) verify(ctx context.Context, inc *incarnation, rt *route) error {
	if !rt.registry && !inc.mayEnd.Load() && inc.gaps.Load() >= rt.gaps {
		return nil
	}
	if err := r.Registry.Steps().Confirm(ctx, inc.activated); err != nil {
		return err
	}
	inc.gaps.Store(rt.gaps)
	return nil
}

// now is a round that has begun.
var now = func() chan struct{} {
	begun := make(chan struct{})
	close(begun)
	return begun
}()

// NextRound is registry.Registry.NextRound. A log needs no rounds, since it has one check in flight at a time.
func (r *Registry) NextRound() <-chan struct{} {
	if r.HasLog() {
		return now
	}
	return r.Registry.Steps().NextRound()
}

// Acknowledged implements that of registry.LogHooks.
func (r *Registry) Acknowledged() (id string, lengths []nodelog.Length) {
	if w := r.currentRoute().oldest(); w != nil {
		return w.Log().ID, w.Acknowledged()
	}
	return "", nil
}
