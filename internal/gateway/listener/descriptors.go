package listener

import (
	"time"

	"golang.org/x/sys/unix"
)

// Saves, wakes and the registry need file descriptors too, so clients never get the last ones. The kernel gives out the lowest
// number that is free, so a new descriptor's number shows how many the process has, whatever they are for.
//
// The shares and the pause are judgements.
const (
	// surplusShare is the last part of the descriptors, in which a connection gets one answer, and no request may wait.
	surplusShare = 8
	// closedShare is the last part, in which connections stay in the kernel's queue.
	closedShare = 16
	closedPause = 10 * time.Millisecond
)

// Surplus reports whether the connection has one of the process's last descriptors. Its request should be refused.
func (c *Conn) Surplus() bool { return c.listener.isInLast(surplusShare, int(c.socket.fd)) }

func (l *Listener) isInLast(share int64, fd int) bool {
	return int64(fd) >= l.descriptors-l.descriptors/share
}

// awaitDescriptors pauses, and reports true, if the next connection must stay in the queue.
func (l *Listener) awaitDescriptors() bool {
	if !l.surplusSeen {
		return false
	}
	next, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false // The accept fails too.
	}
	unix.Close(next)
	if !l.isInLast(closedShare, next) {
		return false
	}
	l.acceptFailing.Store(true)
	time.Sleep(closedPause)
	return true
}
