// Package handshakes bounds the TLS handshakes that strangers can leave unfinished on a process's internal ports.
package handshakes

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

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
func begin(c net.Conn) (end func()) {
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
