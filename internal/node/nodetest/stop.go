package nodetest

import (
	"sync"
	"sync/atomic"
)

// turns is what an Instance knows of its guest's tasks. A guest counts as computing, except inside Block.
// Nothing can really stop a handler, so one that must not go on without a worker calls Block or AwaitWorker.
type turns struct {
	blockedSign, runnableSign, outboundSign chan struct{}
	outbound                                atomic.Int64

	mu      sync.Mutex
	blocked bool
	stopped bool
	stuck   <-chan struct{} // stuck is the argument of Stick.
	// continued is open while the guest is stopped.
	continued chan struct{}
}

func newTurns() *turns {
	return &turns{blockedSign: make(chan struct{}, 1), runnableSign: make(chan struct{}, 1), outboundSign: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Block has every task of the guest blocked until done is closed. It returns once the guest has a worker again.
func (in *Instance) Block(done <-chan struct{}) {
	t := in.turns
	t.mu.Lock()
	t.blocked = true
	signal(t.blockedSign)
	t.mu.Unlock()
	select {
	case <-done:
	case <-in.done:
	}
	t.mu.Lock()
	t.blocked = false
	if t.stopped {
		signal(t.runnableSign)
	}
	t.mu.Unlock()
	in.AwaitWorker()
}

// Stick makes the guest keep its worker until done is closed, as does one whose task waits for a page that does not come.
func (in *Instance) Stick(done <-chan struct{}) {
	in.turns.mu.Lock()
	defer in.turns.mu.Unlock()
	in.turns.stuck = done
}

// AwaitWorker returns once the guest is not stopped, or has been closed.
func (in *Instance) AwaitWorker() {
	t := in.turns
	t.mu.Lock()
	stopped := t.stopped
	continued := t.continued
	t.mu.Unlock()
	if stopped {
		select {
		case <-continued:
		case <-in.done:
		}
	}
}

// Stopped reports whether the guest has been stopped, and not yet continued or thawed.
func (in *Instance) Stopped() bool {
	in.turns.mu.Lock()
	defer in.turns.mu.Unlock()
	return in.turns.stopped
}

// Blocked implements node.Instance.
func (in *Instance) Blocked() <-chan struct{} { return in.turns.blockedSign }

// Runnable implements node.Instance.
func (in *Instance) Runnable() <-chan struct{} { return in.turns.runnableSign }

// StopIfBlocked implements node.Instance.
func (in *Instance) StopIfBlocked() (bool, error) { return in.turns.stop(false), nil }

// Preempt implements node.Instance.
func (in *Instance) Preempt() error {
	in.turns.mu.Lock()
	stuck := in.turns.stuck
	in.turns.mu.Unlock()
	if stuck != nil {
		select {
		case <-stuck:
		case <-in.done:
		}
	}
	in.turns.stop(true)
	return nil
}

func (t *turns) stop(evenIfComputing bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.blocked && !evenIfComputing {
		return false
	}
	t.stopped = true
	t.continued = make(chan struct{})
	if !t.blocked {
		signal(t.runnableSign)
	}
	return true
}

func (t *turns) run() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped {
		t.stopped = false
		close(t.continued)
	}
	select {
	case <-t.runnableSign:
	default:
	}
	if t.blocked {
		signal(t.blockedSign)
	}
}

// Continue implements node.Instance.
func (in *Instance) Continue() error { return in.Thaw() }

// RanSinceCut implements node.Instance.
func (in *Instance) RanSinceCut() bool { return in.ran.Load() }

// SetOutbound sets how many outbound connections the guest has in use.
func (in *Instance) SetOutbound(n int) {
	in.turns.outbound.Store(int64(n))
	signal(in.turns.outboundSign)
}

// Outbound implements node.Instance.
func (in *Instance) Outbound() (int, <-chan struct{}) {
	return int(in.turns.outbound.Load()), in.turns.outboundSign
}
