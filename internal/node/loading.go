package node

import (
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

// A wake from packs may load without a worker: see policy/schedule/loading.go. The actor's goroutine can wait for seconds
// for the registry, while the guest already runs. So another goroutine watches the guest, and stops it if it has no worker
// when its loading is over. The actor's goroutine hears of that afterwards.

// loading is the first part of an instance's life.
type loading struct {
	// cut is set once the guest is idle, has a second request, sleeps or has been stopped, which ends its loading.
	cut atomic.Bool
	// stopped is set just before the watch stops the guest. done is closed when the watch has ended.
	stopped atomic.Bool
	done    chan struct{}
}

// watchLoading begins to watch an instance that has just started.
// An old sandbox build can only freeze its guest, which then accepts no connection. So its loading is over before any delivery.
func (a *localActor) watchLoading(instance Instance) {
	l := &loading{done: make(chan struct{})}
	a.loading = l
	meters := func() lifecycle.Meters {
		return lifecycle.Meters{At: time.Now(), CPU: instance.CPUTime(), Misses: instance.Misses()}
	}
	progress := lifecycle.BeginLoading(meters())
	a.node.mu.Lock()
	a.watched = l
	a.node.mu.Unlock()
	watch := func() {
		defer a.notify()
		defer close(l.done)
		for instance.CanStop() && !l.cut.Load() && !progress.Over(meters()) {
			time.Sleep(lifecycle.LoadingLookEvery)
		}
		if a.endLoading(l) {
			l.stopped.Store(true)
			_ = instance.Preempt() // The actor's goroutine makes the same call, and deals with its error.
		}
	}
	if instance.CanStop() {
		go watch()
	} else {
		watch()
	}
}

// endsLoadingFirst ends the loading before any request but the wake's first, since the others need a worker.
// It reports whether the guest has none, so that the facts must be gathered again.
func (a *localActor) endsLoadingFirst(v view) bool {
	l := a.loading
	if l == nil || v.Unused {
		return false
	}
	l.cut.Store(true)
	if v.Order == schedule.Run {
		return false
	}
	<-l.done
	return true
}

// endLoading tells the scheduler that a guest's loading is over, and reports whether the guest must be stopped.
func (a *localActor) endLoading(l *loading) (stop bool) {
	n := a.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if a.watched != l {
		return false
	}
	a.watched = nil
	n.table.EndLoading(a.uid)
	if !n.table.HasWorker(a.uid) {
		n.planLocked()
	}
	return !n.table.HasWorker(a.uid)
}

// stoppedByWatch reports whether the watch has stopped the guest, and followLoading has yet to take note of that.
func (a *localActor) stoppedByWatch() bool { return a.loading != nil && a.loading.stopped.Load() }

// followLoading takes note if the watch has stopped the guest.
func (a *localActor) followLoading() {
	l := a.loading
	if l == nil || !closed(l.done) {
		return
	}
	a.loading = nil
	if !l.stopped.Load() || !a.running() {
		return
	}
	if err := a.interruptibly(a.instance.Preempt); err != nil {
		a.fail(err)
		return
	}
	a.node.cfg.Metrics.Stops.WithLabelValues("loaded").Inc()
	a.noteLoaded()
}

// addLoadingLocked adds to a report for the scheduler whether the actor is loading or booting, or would be if it woke.
func (a *localActor) addLoadingLocked(s *schedule.State) {
	if l := a.watched; l != nil && (s.Idle || !a.running()) {
		l.cut.Store(true)
		if !a.running() {
			a.watched = nil
		}
	}
	s.Loading = a.wakesFromOwnPacksLocked() || a.watched != nil && a.memory.ownPacks
	s.Booting = a.instance != nil && a.booting
	if head := a.mailbox.Head(); a.instance == nil && head != nil {
		s.Booting = head.Value.Record.Head.Build == ""
	}
}
