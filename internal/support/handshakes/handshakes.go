// Package handshakes bounds the TLS handshakes that strangers can leave unfinished on a process's internal ports.
package handshakes

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/credentials"
)

// maxUnfinished is how many handshakes a process has in progress. Each can hold 140 KiB, and a few times that at most.
const maxUnfinished = 1024

// unfinished has the connections that are in their handshakes, oldest first.
var unfinished struct {
	sync.Mutex
	list.List
}

// begin notes a handshake, until end is called. If there are too many, it closes the oldest.
//
// It also closes a connection whose client has given up. A server that has stalled finds thousands of those in its queue,
// and to sign a reply to each would keep it from its live clients until those had given up too.
func begin(c net.Conn) (end func()) {
	if isAbandoned(c) {
		c.Close()
		return func() {}
	}
	var oldest net.Conn
	unfinished.Lock()
	if unfinished.Len() >= maxUnfinished {
		oldest = unfinished.Remove(unfinished.Front()).(net.Conn)
	}
	e := unfinished.PushBack(c)
	unfinished.Unlock()
	if oldest != nil {
		oldest.Close()
	}
	return func() {
		unfinished.Lock()
		defer unfinished.Unlock()
		unfinished.Remove(e) // This does nothing if it has been removed already.
	}
}

// isAbandoned reports whether the other end has closed a connection, even if it has left bytes to read.
func isAbandoned(c net.Conn) (abandoned bool) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // If this fails, so does the handshake.
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			abandoned = ready > 0
		})
	}
	return abandoned
}

// Bound bounds the handshakes of a server that has yet to serve.
func Bound(s *http.Server) {
	next := s.ConnState
	s.ConnState = func(c net.Conn, state http.ConnState) {
		if secure, ok := c.(*tls.Conn); ok && state == http.StateNew {
			end := begin(secure.NetConn())
			go func() {
				defer end()
				_ = secure.Handshake() // The server's own call shares this handshake, and deals with its error.
			}()
		}
		if next != nil {
			next(c, state)
		}
	}
}

// Bounded returns gRPC credentials whose handshakes as a server are bounded.
func Bounded(c credentials.TransportCredentials) credentials.TransportCredentials { return bounded{c} }

type bounded struct {
	credentials.TransportCredentials
}

func (b bounded) ServerHandshake(c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer begin(c)()
	return b.TransportCredentials.ServerHandshake(c)
}

func (b bounded) Clone() credentials.TransportCredentials {
	return bounded{b.TransportCredentials.Clone()}
}
