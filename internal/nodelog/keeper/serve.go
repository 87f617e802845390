package keeper

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// callTimeout bounds a connection, unless it opens a log.
const callTimeout = time.Minute

// never is a deadline that does not come. If a connection has none, a store server ends it once it has been idle for a while.
const never = 100 * 365 * 24 * time.Hour

// Conn is a TLS connection.
type Conn interface {
	net.Conn
	NetConn() net.Conn // NetConn returns the socket, which can be closed without a write.
}

// Serve answers a connection that has negotiated wire.Protocol, and closes it. The host has checked the caller's certificate.
func (k *Keeper) Serve(conn Conn) {
	socket := conn.NetConn()
	defer socket.Close()
	if !k.track(socket) {
		return
	}
	defer k.untrack(socket)
	if err := k.serve(conn); err != nil && err != io.EOF {
		k.cfg.Log.Debug("a keeper's connection has ended", "error", err)
	}
}

// Attach has an HTTP server that has yet to serve hand its keeper's connections to k. s.TLSConfig must demand a certificate.
// The server then speaks no HTTP/2.
func (k *Keeper) Attach(s *http.Server) {
	s.TLSConfig.NextProtos = append(s.TLSConfig.NextProtos, wire.Protocol)
	s.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		wire.Protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) { k.Serve(conn) },
	}
}

// track has Close close c and wait for untrack. It reports false if the keeper is closed already.
func (k *Keeper) track(c io.Closer) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.closed {
		return false
	}
	k.closers[c] = struct{}{}
	k.tasks.Add(1)
	return true
}

func (k *Keeper) untrack(c io.Closer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.closers, c)
	k.tasks.Done()
}

func (k *Keeper) serve(conn Conn) error {
	if err := conn.SetDeadline(time.Now().Add(callTimeout)); err != nil {
		return err
	}
	var request wire.Request
	if err := wire.ReadJSON(conn, &request); err != nil {
		return err
	}
	if request.Keeper != k.cfg.Name || request.Anchor != k.cfg.Anchor {
		return refuse(conn, fmt.Errorf("%s has its address now", k.cfg.Name))
	}
	var reply wire.Reply
	var data []byte
	switch request.Op {
	case wire.Open:
		return k.serveWriter(conn, request.Log)
	case wire.Fence, wire.Seal:
		data, reply = k.seal(request.Log)
	case wire.Peek:
		data, reply = k.peek(request.Log)
	case wire.Free:
		k.free(request.Log)
	case wire.ListIdle:
		reply.Idle = k.listIdle()
	default:
		return refuse(conn, fmt.Errorf("it does not know the request %q", request.Op))
	}
	if err := wire.WriteJSON(conn, reply); err != nil || !request.Op.Reads() {
		return err
	}
	return wire.WriteFrame(conn, data)
}

func refuse(conn Conn, reason error) error {
	return wire.WriteJSON(conn, wire.Reply{Error: reason.Error()})
}

// serveWriter opens a log, and takes its appends and checks. The log is sealed when this returns.
func (k *Keeper) serveWriter(conn Conn, name wire.Name) error {
	c, err := k.open(name, conn)
	if err != nil {
		return refuse(conn, err)
	}
	defer func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		c.sealLocked()
	}()
	if err := wire.WriteJSON(conn, wire.Reply{}); err != nil {
		return err
	}
	if err := conn.SetDeadline(time.Now().Add(never)); err != nil {
		return err
	}
	for {
		update, err := wire.ReadUpdate(conn)
		if err != nil {
			return err
		}
		err = k.update(c, update.Data)
		if err == errSealed || !k.claim.holds() {
			return wire.WriteStatus(conn, wire.Status{Kind: wire.Sealed})
		}
		if err != nil {
			return err
		}
		if update.Check == 0 {
			continue
		}
		if err := wire.WriteStatus(conn, wire.Status{Kind: wire.Checked, Value: update.Check}); err != nil {
			return err
		}
	}
}
