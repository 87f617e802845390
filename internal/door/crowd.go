package door

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A connection costs its goroutine and buffers, and for each byte of a head the copies that are made of it.
const plainCost, tlsCost, byteCost = 24 << 10, 64 << 10, 4

// crowd is the connections that are not at work for a token: new, idle, half way through a head, or refused.
// Anybody can make those, so when they hold too much, the door closes some.
type crowd struct {
	held     atomic.Int64
	closed   atomic.Int64
	thinning sync.Mutex
	thinAt   moment // guarded by thinning
}

// tab is a connection's part of crowd.held.
type tab struct {
	mu    sync.Mutex
	bytes int64 // 0 while it is not in the crowd
	since moment
	known bool // it has shown a token before
	gone  bool
}

// Held returns the bytes that are held for connections which are not at work for a token.
func (d *Door) Held() int64 { return d.crowd.held.Load() }

// Closed counts those of them that were closed to make room.
func (d *Door) Closed() int64 { return d.crowd.closed.Load() }

// descriptors is how many the crowd may have. The rest are for the node.
var descriptors = sync.OnceValue(func() int64 {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<30) / 2)
})

func (d *Door) connCost() int64 {
	if d.TLS != nil {
		return max(tlsCost, d.Memory/descriptors())
	}
	return max(plainCost, d.Memory/descriptors())
}

// change edits the tab, and keeps the crowd's sum in step.
func (c *Conn) change(edit func(*tab)) {
	t := &c.tab
	t.mu.Lock()
	defer t.mu.Unlock()
	if had := t.bytes; !t.gone {
		edit(t)
		c.door.crowd.held.Add(t.bytes - had)
	}
}

// Admit says that the request has shown a token. Until it is answered, its memory is the caller's to count.
func (c *Conn) Admit() { c.change(func(t *tab) { t.bytes, t.known = 0, true }) }

func (c *Conn) leave() { c.change(func(t *tab) { t.bytes, t.gone = 0, true }) }

func (c *Conn) loiter() {
	c.change(func(t *tab) { t.bytes, t.since = c.door.connCost(), now() })
	c.door.thin()
}

// owe counts bytes that have been read.
func (c *Conn) owe(n int) {
	c.change(func(t *tab) {
		if t.bytes > 0 {
			t.bytes += int64(n) * byteCost
		}
	})
	c.door.thin()
}

// thin makes room, if there is none. Those go first that have never shown a token, and then the oldest.
// It spares any whose request the server has yet to look at, since that delay is not the client's fault.
func (d *Door) thin() {
	if d.Held() <= d.Memory {
		return
	}
	d.crowd.thinning.Lock() // others wait here, and so read no more meanwhile
	defer d.crowd.thinning.Unlock()
	if d.Held() <= d.Memory || now() < d.crowd.thinAt {
		return
	}
	type candidate struct {
		*Conn
		rank  int
		since moment
	}
	var all []candidate
	for key := range d.conns.Range {
		c := key.(*Conn)
		c.change(func(t *tab) {
			if t.bytes > 0 {
				all = append(all, candidate{c, t.rank(d), t.since})
			}
		})
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.since, b.since)) })
	for _, c := range all {
		if d.Held() <= d.Memory-d.Memory/8 {
			break
		}
		_, unseen := c.arrival()
		closing := false
		c.change(func(t *tab) {
			closing = t.bytes > 0 && t.since == c.since && (!unseen || c.passed.Load() || t.large(d))
			if closing {
				t.bytes, t.gone = 0, true
			}
		})
		if !closing {
			continue
		}
		if d.crowd.closed.Add(1); c.passed.Load() { // the kernel may hold an answer that it will not take
			c.Reset()
		} else {
			c.Close()
		}
	}
	if d.Held() > d.Memory { // the server needs time more than another look
		d.crowd.thinAt = now() + moment(tick)
	}
}

// large reports whether the connection has sent more than an ordinary head.
func (t *tab) large(d *Door) bool { return t.bytes > d.connCost()+byteCost*(16<<10) }

func (t *tab) rank(d *Door) int {
	if t.known && !t.large(d) {
		return 1
	}
	return 0
}
