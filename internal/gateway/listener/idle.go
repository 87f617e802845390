package listener

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// These estimate the memory that a connection holds, in bytes.
const (
	// plainCost and tlsCost are for a connection's goroutine and buffers.
	plainCost = 24 << 10
	tlsCost   = 64 << 10
	// byteCost is for each byte of a request's head, of which several copies are made.
	byteCost = 4

	// Each byte of a head beyond ordinaryHead counts headWeight times.
	// So large heads can take only that fraction of the room that connections need.
	ordinaryHead = 4 << 10
	headWeight   = 4
)

// idleConns accounts for the connections with no authenticated request in progress: those that are new, between
// requests, half way through a head, or refused. Anybody can make those, so when they hold more than
// Listener.IdleMemory, the listener closes some. That is called shedding.
type idleConns struct {
	bytes     atomic.Int64 // It is the sum of every connCharge.bytes.
	shedCount atomic.Int64

	shedding sync.Mutex
	nextShed moment // It is guarded by shedding.
}

// connCharge is one connection's part of idleConns.bytes.
type connCharge struct {
	mu       sync.Mutex
	bytes    int64  // It is 0 while the connection is not idle.
	read     int64  // This many bytes have been read since it became idle.
	since    moment // It became idle then.
	hadToken bool   // An earlier request on it was authenticated.
	closed   bool
	// cancel ends the contexts of the connection's requests. It is nil until the server has taken the connection.
	cancel context.CancelFunc
}

// IdleBytes returns the bytes that are held for connections with no authenticated request in progress.
func (l *Listener) IdleBytes() int64 { return l.idle.bytes.Load() }

// ShedCount counts the idle connections that were closed to make room.
func (l *Listener) ShedCount() int64 { return l.idle.shedCount.Load() }

// DescriptorBudget returns half of the file descriptors that the process may have. Idle connections get no more.
var DescriptorBudget = sync.OnceValue(func() int64 {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<30) / 2)
})

// connCost is the charge for a connection that has sent nothing. It is raised if need be, so that idle connections run
// out of memory before they use up the DescriptorBudget.
func (l *Listener) connCost() int64 {
	if l.TLS != nil {
		return max(tlsCost, l.IdleMemory/DescriptorBudget())
	}
	return max(plainCost, l.IdleMemory/DescriptorBudget())
}

// updateCharge edits the connection's charge, and keeps the listener's sum in step. It does nothing after the close.
func (c *Conn) updateCharge(edit func(*connCharge)) {
	t := &c.charge
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	had := t.bytes
	edit(t)
	c.listener.idle.bytes.Add(t.bytes - had)
}

// MarkAuthenticated says that the request has shown a token. Until it is answered, its memory is the caller's to count.
func (c *Conn) MarkAuthenticated() {
	c.updateCharge(func(t *connCharge) {
		t.bytes = 0
		t.hadToken = true
	})
}

// untilClosed returns a context that ends when the connection is closed. net/http does not notice a close while a request's
// body is unread, so without this a handler that waits would keep its request, which nothing counts any longer.
func (c *Conn) untilClosed(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	t := &c.charge
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cancel = cancel
	if t.closed {
		cancel()
	}
	return ctx
}

// endCharge takes a connection that is being closed out of the account for good, and ends any request that it has.
func (c *Conn) endCharge() {
	c.updateCharge(func(t *connCharge) {
		t.bytes = 0
		t.closed = true
	})
	c.charge.mu.Lock()
	defer c.charge.mu.Unlock()
	if c.charge.cancel != nil {
		c.charge.cancel()
	}
}

// markIdle begins to charge for a connection that is new, or whose answer has ended.
func (c *Conn) markIdle() {
	c.updateCharge(func(t *connCharge) {
		t.bytes = c.listener.connCost()
		t.read = 0
		t.since = now()
	})
	c.listener.shed()
}

// chargeRead charges an idle connection for n more bytes of a request's head.
func (c *Conn) chargeRead(n int) {
	c.updateCharge(func(t *connCharge) {
		if t.bytes > 0 {
			t.read += int64(n)
			weighted := t.read + (headWeight-1)*max(0, t.read-ordinaryHead)
			t.bytes = c.listener.connCost() + byteCost*weighted
		}
	})
	c.listener.shed()
}

// Connections are shed in the order of these ranks. Within a rank, the oldest go first.
const (
	// A bulky connection is sending a large head, or has sent one with no token.
	bulky = iota
	// An anonymous connection has never shown a token.
	anonymous
	// An authenticated connection has shown a token with an earlier request.
	authenticated
	// A recentAnonymous connection is one of the first two kinds, in the youngest quarter of the room.
	// Without this rank, idle authenticated connections could shut out every new client.
	recentAnonymous
)

// shedCandidate is an idle connection, with its charge as it was when the shedding began.
type shedCandidate struct {
	*Conn
	rank  int
	bytes int64
	since moment
}

// shed closes idle connections if they hold more than IdleMemory, until they hold seven eighths of it.
func (l *Listener) shed() {
	if l.IdleBytes() <= l.IdleMemory {
		return
	}
	// Other connections wait for this lock, and so read no more meanwhile.
	l.idle.shedding.Lock()
	defer l.idle.shedding.Unlock()
	if l.IdleBytes() <= l.IdleMemory || now() < l.idle.nextShed {
		return
	}
	candidates := l.shedCandidates()

	// The higher ranks are closed only to make room for one another.
	// Anonymous connections that are spared now, or that grow meanwhile, go at the next shedding.
	var higherRanks int64
	for _, c := range candidates {
		if c.rank > anonymous {
			higherRanks += c.bytes
		}
	}
	target := l.IdleMemory - l.IdleMemory/8
	for _, c := range candidates {
		if l.IdleBytes() <= target || c.rank > anonymous && higherRanks <= target {
			break
		}
		if c.tryClose() && c.rank > anonymous {
			higherRanks -= c.bytes
		}
	}
	if l.IdleBytes() > l.IdleMemory {
		// The rest were spared. The server needs time to read their requests, more than it needs another search.
		l.idle.nextShed = now() + moment(kernelTick)
	}
}

// shedCandidates returns the idle connections, in the order in which to close them.
func (l *Listener) shedCandidates() []shedCandidate {
	var all []shedCandidate
	for key := range l.conns.Range {
		c := key.(*Conn)
		c.updateCharge(func(t *connCharge) {
			if t.bytes > 0 {
				all = append(all, shedCandidate{Conn: c, rank: t.rank(), bytes: t.bytes, since: t.since})
			}
		})
	}
	slices.SortFunc(all, func(a, b shedCandidate) int { return cmp.Compare(a.since, b.since) })
	room := l.IdleMemory / 4
	for i := len(all) - 1; i >= 0 && room > 0; i-- {
		if all[i].rank <= anonymous {
			all[i].rank = recentAnonymous
			room -= all[i].bytes
		}
	}
	slices.SortStableFunc(all, func(a, b shedCandidate) int { return a.rank - b.rank })
	return all
}

// tryClose closes the connection if it is still idle, and reports whether it did.
// It spares one whose request the server has yet to look at, since that delay is not the client's fault.
func (c shedCandidate) tryClose() bool {
	_, unseen := c.arrival()
	closing := false
	c.updateCharge(func(t *connCharge) {
		stillIdle := t.bytes > 0 && t.since == c.since
		waitsForServer := unseen && !c.passed.Load() && !t.large()
		closing = stillIdle && !waitsForServer
		if closing {
			t.bytes = 0
			t.closed = true
		}
	})
	if !closing {
		return false
	}
	c.listener.idle.shedCount.Add(1)
	if c.passed.Load() {
		// The kernel may hold an answer that the client will not take, and only a reset frees that.
		c.Reset()
	} else {
		c.Close()
	}
	return true
}

// large reports whether the connection has sent far more than an ordinary head.
func (t *connCharge) large() bool { return t.read > 4*ordinaryHead }

func (t *connCharge) rank() int {
	switch {
	case t.large():
		return bulky
	case t.hadToken:
		return authenticated
	}
	return anonymous
}
