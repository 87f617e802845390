package node

import (
	"net"
	"sync/atomic"
	"time"
)

// A new connection costs a small request a fifth of its time. So the connection of an answer that has ended is kept for the next
// request, if it is to the guest agent, or to the port of a template that asks for that.
//
// A request is still written only once. If the guest closes the connection just then, that is a hang-up like any other.
// To make that rare, a connection is kept for less time than any server's own limit, and is looked at before the id is spent.
// Only the latest request's is kept, since a server of one thread would otherwise wait on it while a later request waits for the server.

// keepConnFor is how long a connection is kept. The shortest usual limit of a server is Gunicorn's 2 s.
const keepConnFor = time.Second

// ReusableConn is a connection to a guest that can carry another request.
type ReusableConn interface {
	// Reuse reports whether the connection is open and silent. If so, its offsets and its wholeness begin afresh.
	Reuse() bool
}

// keptConn holds an incarnation's kept connection. Node.mu guards it.
type keptConn struct {
	conn   net.Conn // conn is nil if none is kept.
	port   int
	until  time.Time
	expiry *time.Timer
	// latest is the request whose connection may be kept, or nil.
	latest *exchange
}

// connOwner is who closes an exchange's connection. It is set once.
type connOwner struct{ atomic.Pointer[bool] }

// decide sets whether the connection is kept, unless that has been decided, and returns the decision.
func (o *connOwner) decide(keep bool) (kept bool) {
	o.CompareAndSwap(nil, &keep)
	return *o.Load()
}

// asksToKeepConn reports whether the guest is asked to leave the connection open.
//
// A server that leaves a body unread may take it for the next request, and nothing outside the guest can tell that it has.
// Only the guest agent is known to skip such a body. A large one is cut short there.
func (x *exchange) asksToKeepConn() bool {
	if x.Header.Get("Upgrade") != "" {
		return false
	}
	if x.port == agentPort {
		return len(x.Body) <= chunkSize
	}
	return x.port == x.inc.spec.Port && x.inc.spec.KeepConnection && len(x.Body) == 0 && x.Trailer == nil
}

// keepConn follows the end of a whole answer, and hands its connection to the incarnation if that can carry another request.
func (x *exchange) keepConn() {
	if x.leftOpen == nil || !x.leftOpen() || !closed(x.sent) || !x.sentWhole.Load() {
		return
	}
	inc := x.inc
	conn := x.header.Load().Conn
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	if inc.kept.latest != x || !x.owner.decide(true) {
		return
	}
	inc.kept = keptConn{conn: conn, port: x.port, until: time.Now().Add(keepConnFor)}
	inc.kept.expiry = time.AfterFunc(keepConnFor, func() { conn.Close() })
}

// takeKeptConn returns the kept connection, if it is to port and can carry a request. Otherwise it closes any, and returns nil.
// No connection of an earlier request is kept afterwards.
func (inc *incarnation) takeKeptConn(port int) (_ net.Conn, expires time.Time) {
	inc.node.mu.Lock()
	k := inc.kept
	inc.kept = keptConn{}
	inc.node.mu.Unlock()
	if k.conn == nil || !k.expiry.Stop() {
		return nil, time.Time{}
	}
	if reusable, ok := k.conn.(ReusableConn); ok && k.port == port && time.Now().Before(k.until) && reusable.Reuse() {
		return k.conn, k.until
	}
	k.conn.Close()
	return nil, time.Time{}
}

// unlessExpired returns the connection that a request was delivered with, unless it is a kept one whose time has run out since.
// To spend the id can take seconds, in which the guest may have closed it. Nothing has been written, so a new one can take its place.
func (x *exchange) unlessExpired(conn net.Conn) net.Conn {
	if conn == nil || x.connExpires.IsZero() || time.Now().Before(x.connExpires) {
		return conn
	}
	conn.Close()
	return nil
}

// closeKeptConn comes before the guest is put to sleep, so that its next wake does not begin with the end of that connection.
func (inc *incarnation) closeKeptConn() { inc.takeKeptConn(0) }
