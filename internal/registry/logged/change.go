package logged

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	// A log is changed once it has grown by leastGrowth, and to twice what was carried into it. So an idle node keeps its log.
	leastGrowth = 256 << 10
	// lookEvery is how often a log's length is looked at.
	lookEvery = time.Second
	// openTimeout bounds the wait for a new log. Requests may be waiting too, and the registry can serve them.
	openTimeout = 1500 * time.Millisecond
	// lastCheckTimeout bounds the last check of an old log, which only spares some reads.
	lastCheckTimeout = 500 * time.Millisecond
	// retryAfter is the least time between two changes, and between two tries of a step of one.
	retryAfter = 50 * time.Millisecond
	// A keeper's death wears many logs at once. Beyond crowd nodes, their changes are spread over spreadPerNode for each node.
	crowd         = 100
	spreadPerNode = 10 * time.Millisecond
	// A log that is kept for want of a better one is checked at each checkWornEvery.
	checkWornEvery = 250 * time.Millisecond
)

// Run keeps the node on a sound log, or on the registry while it can have none, until ctx ends.
// It calls tried once it has its first log, or has found that it can have none yet.
func (r *Registry) Run(ctx context.Context, tried func()) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.followMark(ctx) })
	tasks.Go(func() { r.sweep(ctx) })
	tried = sync.OnceFunc(tried)
	defer tried()
	explained := false
	for ctx.Err() == nil {
		old := r.currentRoute().oldest()
		err := r.takeLog(ctx)
		if err != nil && old != nil && !isOpen(ctx, old) {
			_ = r.fallBack(ctx) // This fails only when ctx ends.
		}
		if ctx.Err() != nil {
			return
		}
		tried()
		current := r.currentRoute().oldest()
		if old != nil && old != current {
			tasks.Go(func() { r.free(ctx, old) })
		}
		switch {
		case current == nil && !explained:
			r.cfg.Log.Warn("this node has no log, so its requests wait for the registry", "error", err)
		case current != nil && explained:
			r.cfg.Log.Info("this node has a log again")
		}
		explained = current == nil
		if err == nil {
			awaitWear(ctx, current)
			r.awaitTurn(ctx, current)
		} else {
			r.awaitRetry(ctx, current)
		}
	}
}

// Leave gives up the node's log, so that nobody will have to seal it. After an error, another node will dissolve it.
//
// Preconditions: Run has returned.
func (r *Registry) Leave(ctx context.Context) error {
	logs := r.currentRoute().logs
	if len(logs) == 0 {
		return nil
	}
	err := r.fallBack(ctx)
	for _, w := range logs {
		w.Close()
		r.free(ctx, w)
	}
	return err
}

// awaitWear returns when it is time to leave a log that has just been taken.
func awaitWear(ctx context.Context, w *nodelog.Writer) {
	limit := max(2*w.Length(), w.Length()+leastGrowth)
	_ = wait.Sleep(ctx, retryAfter)
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for w.Length() < limit {
		select {
		case <-look.C:
		case <-w.Worn():
			return
		case <-ctx.Done():
			return
		}
	}
}

// awaitTurn returns when this node may replace a log that is worn.
func (r *Registry) awaitTurn(ctx context.Context, worn *nodelog.Writer) {
	if beyond := r.Nodes().Count() - crowd; beyond > 0 {
		keepWhileOpen(ctx, worn, rand.N(time.Duration(beyond)*spreadPerNode))
	}
}

// awaitRetry returns when a node that could not get a new log should try again. current is nil if the node has no log.
func (r *Registry) awaitRetry(ctx context.Context, current *nodelog.Writer) {
	pause := r.cfg.Keepers.RetryPause()
	if current == nil {
		_ = wait.Sleep(ctx, pause)
		return
	}
	_ = wait.Sleep(ctx, lookEvery)
	keepWhileOpen(ctx, current, pause-lookEvery)
}

// keepWhileOpen waits for about d, unless the log fails, since requests then wait for the next.
func keepWhileOpen(ctx context.Context, w *nodelog.Writer, d time.Duration) {
	for until := time.Now().Add(d); time.Now().Before(until) && ctx.Err() == nil && isOpen(ctx, w); {
		_ = wait.Tick(ctx, checkWornEvery)
	}
}

func isOpen(ctx context.Context, w *nodelog.Writer) bool {
	ctx, cancel := context.WithTimeout(ctx, lastCheckTimeout)
	defer cancel()
	return nodelog.Wait(ctx, w.Check()) == nil
}

// takeLog moves the node to a new log. After an error the node is where it was, unless ctx has ended.
func (r *Registry) takeLog(ctx context.Context) error {
	// This comes first so that the node writes to two logs only while the registry answers.
	key, err := r.NodeLogs().Own(ctx, r.cfg.Self)
	if err != nil {
		return err
	}
	opening, cancel := context.WithTimeout(ctx, openTimeout)
	w, err := r.cfg.Keepers.Open(opening)
	cancel()
	if err != nil {
		return err
	}
	old, carried := r.addLog(w)
	err = nodelog.Wait(ctx, carried)
	if err == nil {
		err = r.name(ctx, key, new(w.Log()))
	}
	switch {
	case err == nil:
		r.leaveOld(ctx, old, route{logs: []*nodelog.Writer{w}})
	case ctx.Err() != nil: // The registry may name either place.
	case errors.Is(err, registry.ErrLogChanged):
		// Another node has dissolved one of the two logs, and the catalog may yet name either.
		_ = r.fallBack(ctx) // This fails only when ctx ends.
	default:
		r.setRoute(*old)
		w.Close()
	}
	return err
}

// addLog has every step go to w too, and appends the live entries to it. It returns the route that it has replaced.
func (r *Registry) addLog(w *nodelog.Writer) (old *route, carried nodelog.Ticket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old = r.route
	both := *old
	both.logs = append(slices.Clip(old.logs), w)
	r.setRouteLocked(both)
	for _, entry := range r.liveLocked() {
		carried = w.Append(registry.EncodeLogEntry(entry))
	}
	return old, carried
}

// fallBack moves the node from its logs to the registry. It keeps trying until ctx ends.
func (r *Registry) fallBack(ctx context.Context) error {
	old, live := r.addRegistry()
	err := persist(ctx, func() error {
		if err := r.NodeLogs().CatchUp(ctx, live); err != nil {
			return err
		}
		key, err := r.NodeLogs().Own(ctx, r.cfg.Self)
		if err != nil {
			return err
		}
		return r.name(ctx, key, nil)
	})
	if err == nil {
		r.leaveOld(ctx, old, route{registry: true})
	}
	return err
}

// addRegistry has every step go to the registry too. It returns the route that it has replaced, and the live entries.
func (r *Registry) addRegistry() (old *route, live []ownership.LogEntry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old = r.route
	both := *old
	both.registry = true
	r.setRouteLocked(both)
	return old, r.liveLocked()
}

// name changes the node's log key, and waits until the catalog has that. The error is registry.ErrLogChanged or ctx's.
func (r *Registry) name(ctx context.Context, key registry.LogKey, log *nodelog.Log) error {
	for {
		err := r.NodeLogs().Name(ctx, key, log)
		if err == nil {
			return persist(ctx, func() error { return r.AwaitRecorded(ctx, 0) })
		}
		if errors.Is(err, registry.ErrLogChanged) || wait.Sleep(ctx, retryAfter) != nil {
			return err
		}
	}
}

// leaveOld ends a change. If the old log is open even now, then nobody has ended an incarnation while the key named it.
func (r *Registry) leaveOld(ctx context.Context, old *route, next route) {
	next.gaps = old.gaps
	if old.registry || !isOpen(ctx, old.oldest()) {
		next.gaps++
	}
	r.setRoute(next)
	r.Changes.Add(1)
	for _, w := range old.logs {
		w.Close()
	}
}

func (r *Registry) setRoute(next route) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setRouteLocked(next)
}

func (r *Registry) setRouteLocked(next route) {
	close(r.route.replaced)
	next.replaced = make(chan struct{})
	r.route = &next
}

// free has the keepers forget a log, once neither the registry nor the catalog names it.
func (r *Registry) free(ctx context.Context, w *nodelog.Writer) {
	log := w.Log()
	if used, _ := r.NodeLogs().InUse(ctx, log.Node, log.ID); !used { // After an error, a sweep frees it.
		r.cfg.Keepers.Free(ctx, log)
	}
}

// persist calls try until it succeeds, or ctx ends.
func persist(ctx context.Context, try func() error) error {
	for try() != nil {
		if err := wait.Sleep(ctx, retryAfter); err != nil {
			return err
		}
	}
	return nil
}
