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

// Past an ordinary head, each byte counts so many times. So large heads get only that part of the room that connections need.
const ordinaryHead, headWeight = 4 << 10, 4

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
	read  int64 // since it joined the crowd
	since moment
	known bool // it has shown a token before
	gone  bool
}

// IdleBytes returns the bytes that are held for connections which are not at work for a token.
func (d *Listener) IdleBytes() int64 { return d.crowd.held.Load() }

// ShedCount counts those of them that were closed to make room.
func (d *Listener) ShedCount() int64 { return d.crowd.closed.Load() }

// DescriptorBudget returns half of those that the process may have. The crowd gets no more.
var DescriptorBudget = sync.OnceValue(func() int64 {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<30) / 2)
})

func (d *Listener) connCost() int64 {
	if d.TLS != nil {
		return max(tlsCost, d.IdleMemory/DescriptorBudget())
	}
	return max(plainCost, d.IdleMemory/DescriptorBudget())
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

// MarkAuthenticated says that the request has shown a token. Until it is answered, its memory is the caller's to count.
func (c *Conn) MarkAuthenticated() {
	c.change(func(t *tab) {
		t.bytes = 0
		t.known = true
	})
}

func (c *Conn) leave() {
	c.change(func(t *tab) {
		t.bytes = 0
		t.gone = true
	})
}

func (c *Conn) loiter() {
	c.change(func(t *tab) { t.bytes, t.read, t.since = c.door.connCost(), 0, now() })
	c.door.thin()
}

// owe counts bytes that have been read.
func (c *Conn) owe(n int) {
	c.change(func(t *tab) {
		if t.bytes > 0 {
			t.read += int64(n)
			t.bytes = c.door.connCost() + byteCost*(t.read+(headWeight-1)*max(0, t.read-ordinaryHead))
		}
	})
	c.door.thin()
}

// The order in which connections are closed. Within a rank, the oldest go first.
const (
	stranger = iota // it has never shown a token, or is sending a large head
	regular
	// newcomer is a stranger in the youngest quarter of the room. Or idle regulars could shut out everybody new.
	newcomer
)

// thin makes room, if there is none.
// It spares any whose request the server has yet to look at, since that delay is not the client's fault.
func (d *Listener) thin() {
	if d.IdleBytes() <= d.IdleMemory {
		return
	}
	d.crowd.thinning.Lock() // others wait here, and so read no more meanwhile
	defer d.crowd.thinning.Unlock()
	if d.IdleBytes() <= d.IdleMemory || now() < d.crowd.thinAt {
		return
	}
	type candidate struct {
		*Conn
		rank  int
		bytes int64
		since moment
	}
	var all []candidate
	for key := range d.conns.Range {
		c := key.(*Conn)
		c.change(func(t *tab) {
			if t.bytes > 0 {
				all = append(all, candidate{c, t.rank(), t.bytes, t.since})
			}
		})
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.since, b.since) })
	for i, room := len(all)-1, d.IdleMemory/4; i >= 0 && room > 0; i-- {
		if all[i].rank == stranger {
			all[i].rank = newcomer
			room -= all[i].bytes
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return a.rank - b.rank })
	// The others make room only for one another. Strangers who are spared, or grow meanwhile, go at the next look.
	var others int64
	for _, c := range all {
		if c.rank != stranger {
			others += c.bytes
		}
	}
	for _, c := range all {
		if enough := d.IdleMemory - d.IdleMemory/8; d.IdleBytes() <= enough || c.rank != stranger && others <= enough {
			break
		}
		_, unseen := c.arrival()
		closing := false
		c.change(func(t *tab) {
			closing = t.bytes > 0 && t.since == c.since && (!unseen || c.passed.Load() || t.large())
			if closing {
				t.bytes = 0
				t.gone = true
			}
		})
		if !closing {
			continue
		}
		if c.rank != stranger {
			others -= c.bytes
		}
		d.crowd.closed.Add(1)
		if c.passed.Load() { // the kernel may hold an answer that it will not take
			c.Reset()
		} else {
			c.Close()
		}
	}
	if d.IdleBytes() > d.IdleMemory { // the server needs time more than another look
		d.crowd.thinAt = now() + moment(tick)
	}
}

// large reports whether the connection has sent far more than an ordinary head.
func (t *tab) large() bool { return t.read > 4*ordinaryHead }

func (t *tab) rank() int {
	if t.known && !t.large() {
		return regular
	}
	return stranger
}
