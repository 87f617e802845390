package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A connection is looked at silentTicks times in a lease, and the caller's end pings at every ticksPerPing of those.
const silentTicks, ticksPerPing = 10, 2

// watchedConn closes a connection whose other end has been silent for a lease, while a call depended on it.
//
// HTTP/2's own pings would do that too, but they go on while a connection is idle. A ping a second costs more than
// the handshakes that a seldom used connection saves, so routers could not keep their connections. See journal/router-cache.md.
type watchedConn struct {
	net.Conn
	tick time.Duration
	// ping makes the other end say something, and lets it hear from this one. It is nil at the node's end.
	ping func()
	// onIdle is called a little after the last call has ended.
	onIdle func()

	mu       sync.Mutex
	calls    int  // calls counts those in progress.
	watching bool // watching is set while watch runs.
	// receivedAtCall is how many bytes had come when the latest call began.
	receivedAtCall uint64
}

// beginCall must be followed by endCall.
func (c *watchedConn) beginCall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls++
	c.receivedAtCall, _ = c.received()
	if !c.watching {
		c.watching = true
		go c.watch(c.receivedAtCall)
	}
}

func (c *watchedConn) endCall() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls--
}

// watch counts ticks and not time, so that a stall of this process is not taken for the other end's silence.
func (c *watchedConn) watch(before uint64) {
	ticker := time.NewTicker(c.tick)
	defer ticker.Stop()
	heardAt := 0
	for tick := 1; ; tick++ {
		<-ticker.C
		received, open := c.received()
		if !open || c.stopsWatching(received) {
			c.onIdle()
			return
		}
		if received > before {
			before = received
			heardAt = tick
		}
		if tick-heardAt >= silentTicks {
			c.Close()
			return
		}
		if c.ping != nil && tick%ticksPerPing == 0 {
			go c.ping()
		}
	}
}

// stopsWatching ends the watch if no call needs it. The caller's end goes on after a call that was given up unanswered.
// Otherwise calls that are all given up early would never find out that their connection is dead.
func (c *watchedConn) stopsWatching(received uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	unanswered := c.ping != nil && received <= c.receivedAtCall
	c.watching = c.calls > 0 || unanswered
	return !c.watching
}

// received returns how many bytes the kernel has had from the other end, whether or not they have been read.
func (c *watchedConn) received() (bytes uint64, open bool) {
	raw, err := c.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(fd uintptr) { // This fails only if the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes, open = info.Bytes_received, true
		}
	})
	return bytes, open
}

type watchedConnKey struct{}

// watchCallers has s close the connection of a router that falls silent during a call.
func watchCallers(s *http.Server, lease time.Duration) {
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		watched := &watchedConn{Conn: conn.(*tls.Conn).NetConn(), tick: lease / silentTicks, onIdle: func() {}}
		return context.WithValue(ctx, watchedConnKey{}, watched)
	}
}
