package door

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sweep moves d.placed up to the oldest request that has no place. It looks
// where a request can be in the order in which it gets there, and so misses none.
func (d *Listener) sweep() {
	began, due := now(), d.sweepAt.Load()
	if began < due || !d.sweepAt.CompareAndSwap(due, math.MaxInt64) {
		return
	}
	// One at a time, or each waiter would start its own.
	defer func() { d.sweepAt.Store(now() + moment(sweepEvery)) }()
	oldest, joined, waiting := began, d.joined.Load(), false
	_ = d.queue.Control(func(fd uintptr) { waiting = queued(fd) }) // a closed door has no queue
	if (waiting || d.taking.Load()) && !d.failing.Load() {
		oldest = min(oldest, joined)
	}
	// Time in which this process did not run is not held against a request.
	ran := min(time.Duration(began-due)+sweepEvery, 5*sweepEvery)
	readable := d.unread.sockets()
	for key := range d.conns.Range {
		c := key.(*Conn)
		if s := c.socket; c.passed.Load() || c.fate.Load() == overtaken || !readable(s.fd) && !s.taking.Load() && s.read.Load() == s.seen.Load() {
			continue
		}
		arrived, unseen := c.arrival()
		if unseen && (c.stuck.add(arrived, ran) < d.patience || !c.fate.CompareAndSwap(undecided, overtaken)) {
			oldest = min(oldest, arrived)
		}
	}
	d.placed.Store(max(d.placed.Load(), oldest))
}

// stuck is how long sweeps have seen a request hold up others. Only they touch it.
type stuck struct {
	arrived moment
	time    time.Duration
}

func (s *stuck) add(arrived moment, d time.Duration) time.Duration {
	if arrived > s.arrived+moment(2*tick) {
		*s = stuck{arrived: arrived}
	}
	s.time += d
	return s.time
}

// unread finds the sockets in which the kernel holds bytes, in one system call however many are idle.
type unread struct {
	epoll  *os.File
	events []unix.EpollEvent
}

func newUnread() (*unread, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &unread{os.NewFile(uintptr(fd), "epoll"), make([]unix.EpollEvent, 64)}, nil
}

// with calls f unless the epoll is closed.
func (u *unread) with(f func(epoll int) error) (err error) {
	raw, _ := u.epoll.SyscallConn() // fails only for nil
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// watch lasts until the socket is closed.
func (u *unread) watch(fd int32) error {
	return u.with(func(epoll int) error {
		return unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd})
	})
}

// sockets returns a test of whether a socket may have had bytes at some moment during the call.
func (u *unread) sockets() func(fd int32) bool {
	var n int
	err := u.with(func(epoll int) (err error) {
		for n, err = unix.EpollWait(epoll, u.events, 0); n == len(u.events); n, err = unix.EpollWait(epoll, u.events, 0) {
			u.events = make([]unix.EpollEvent, 2*n)
		}
		return err
	})
	found := make(map[int32]bool, max(n, 0))
	for _, e := range u.events[:max(n, 0)] {
		found[e.Fd] = true
	}
	return func(fd int32) bool { return found[fd] || err != nil }
}
