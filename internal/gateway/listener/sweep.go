package listener

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ordered says up to when the requests that have arrived have their places. It never changes.
type ordered struct {
	// all holds for every request but those that are known to be for one of the actors in byActor.
	all     moment
	byActor map[actor.ID]moment
}

// until returns the moment for the requests for an actor, which may be nil.
func (o *ordered) until(id *actor.ID) moment {
	if id != nil {
		if oldest, ok := o.byActor[*id]; ok {
			return min(o.all, oldest)
		}
	}
	return o.all
}

// sweep moves l.ordered up to the arrival of the oldest request that has no place yet.
//
// A request is first in the kernel's queue of connections, then in a socket's buffer, and then in the server's hands.
// sweep looks in that same order, and so misses none that moves on meanwhile.
func (l *Listener) sweep() {
	began := now()
	due := l.nextSweep.Load()
	// Only one sweep runs at a time. Otherwise each waiting request would start its own.
	if began < due || !l.nextSweep.CompareAndSwap(due, math.MaxInt64) {
		return
	}
	defer func() { l.nextSweep.Store(now() + moment(sweepEvery)) }()

	oldest := began
	lastConnected := l.lastConnected.Load()
	queued := false
	_ = l.acceptQueue.Control(func(fd uintptr) { queued = hasQueuedConns(fd) }) // A closed listener has no queue.
	if (queued || l.accepting.Load()) && !l.acceptFailing.Load() {
		oldest = min(oldest, lastConnected)
	}

	// The time since the last sweep is capped, so that time in which this process did not run is not held against a request.
	elapsed := min(time.Duration(began-due)+sweepEvery, 5*sweepEvery)
	readable := l.unread.sockets()
	found := &ordered{all: oldest, byActor: map[actor.ID]moment{}}
	for key := range l.conns.Range {
		c := key.(*Conn)
		id := c.actor.Load() // This comes first, since the next request may be for another actor.
		passed := c.passed.Load()
		arrived, holdsUp := c.unplaced(passed, readable, elapsed)
		switch {
		case !holdsUp:
			if !passed {
				c.emptyAt.Store(began)
			}
		case !passed && id != nil && id == c.actor.Load():
			found.byActor[*id] = min(found.until(id), arrived)
		case c.blocked.add(arrived, elapsed) < l.maxBlocking:
			found.all = min(found.all, arrived)
		case passed:
			c.pipeline.markNow(c.socket)
		case !c.order.CompareAndSwap(undecided, overtaken):
			found.all = min(found.all, arrived)
		}
	}
	found.all = max(found.all, l.ordered.Load().all)
	l.ordered.Store(found)
}

// unplaced reports whether later requests must wait for one of this connection, and if so when that counts as having arrived.
func (c *Conn) unplaced(passed bool, readable func(fd int32) bool, elapsed time.Duration) (arrived moment, holdsUp bool) {
	s := c.socket
	if passed {
		return c.nextRequest()
	}
	if c.order.Load() == overtaken {
		return 0, false
	}
	if hasNewBytes := readable(s.fd) || s.taking.Load() || s.read.Load() != s.seen.Load(); hasNewBytes {
		arrived, holdsUp = c.place()
	}
	if !holdsUp {
		return c.awaitsRest(elapsed)
	}
	return arrived, true
}

// nextRequest reports whether the client has had its whole answer and has sent more, though the server has yet to notice the answer's end.
// The client must have acknowledged the answer, since the server might otherwise be waiting for it.
func (c *Conn) nextRequest() (arrived moment, waits bool) {
	lastWrite, ended := c.pipeline.answerEnd()
	if !ended || c.socket.closing.Load() {
		return 0, false
	}
	info, at := c.socket.info()
	acknowledged := info.Unacked == 0 && info.Notsent_bytes == 0
	return momentBefore(at, info.Last_data_recv), acknowledged && info.Bytes_received > lastWrite.received
}

// blockedTime is how long sweeps have seen one request hold up the others. Only sweeps touch it.
type blockedTime struct {
	arrived moment
	time    time.Duration
}

// add adds d to the time of the request that arrived then, and returns the total. A later arrival starts afresh.
func (s *blockedTime) add(arrived moment, d time.Duration) time.Duration {
	if arrived > s.arrived+moment(2*kernelTick) {
		*s = blockedTime{arrived: arrived}
	}
	s.time += d
	return s.time
}

// unreadSockets finds the sockets in which the kernel holds bytes, in one system call however many are idle.
type unreadSockets struct {
	epoll  *os.File
	events []unix.EpollEvent
}

func newUnreadSockets() (*unreadSockets, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &unreadSockets{os.NewFile(uintptr(fd), "epoll"), make([]unix.EpollEvent, 64)}, nil
}

// with calls f unless the epoll is closed.
func (u *unreadSockets) with(f func(epoll int) error) (err error) {
	raw, _ := u.epoll.SyscallConn() // It fails only for a nil receiver.
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// watch adds a socket to the epoll, where it stays until it is closed.
func (u *unreadSockets) watch(fd int32) error {
	return u.with(func(epoll int) error {
		return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd})
	})
}

// sockets returns a test of whether a socket may have had bytes at some moment during the call.
func (u *unreadSockets) sockets() func(fd int32) bool {
	var n int
	err := u.with(func(epoll int) (err error) {
		for {
			n, err = unix.EpollWait(epoll, u.events, 0)
			if n < len(u.events) {
				return err
			}
			u.events = make([]unix.EpollEvent, 2*n) // There may be more than fitted.
		}
	})
	found := make(map[int32]bool, max(n, 0))
	for _, e := range u.events[:max(n, 0)] {
		found[e.Fd] = true
	}
	return func(fd int32) bool { return found[fd] || err != nil }
}
