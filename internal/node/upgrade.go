package node

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The two directions of an upgraded connection end separately, as over TCP.
//
// A guest that has closed its side may read on, or may have closed the whole connection. The node cannot tell which, and
// the client may keep its own side open for ever. So the guest counts as working only until the client has ended or fallen silent.
// In the second case the guest gets a reset, since the client may have had more to send.

// These times are judgements.
const (
	// halfClosedFor is how long one side of an upgraded connection may be silent, once the other has sent its last byte.
	// It is no longer than an idle actor stays awake in any case.
	halfClosedFor = 10 * time.Second
	// leavingSilence takes its place for a client whose actor is being paused, or must leave its node.
	leavingSilence = time.Second
)

// upstream is the direction from the client to the guest, on an upgraded connection.
type upstream struct {
	conn net.Conn // conn leads to the guest.
	// ctx ends once no more bytes will be passed on, and with the exchange at the latest.
	ctx context.Context
	end context.CancelFunc
	// movedAt is when the guest last took some bytes, or closed its side. It is nil while bytes wait for the guest.
	movedAt atomic.Pointer[time.Time]
}

// Write hands the guest some of the client's bytes.
func (up *upstream) Write(p []byte) (int, error) {
	up.movedAt.Store(nil)
	n, err := up.conn.Write(p)
	up.movedAt.Store(new(time.Now()))
	return n, err
}

// noteGuestClosed has the client's silence count from now.
func (up *upstream) noteGuestClosed() {
	if at := up.movedAt.Load(); at != nil {
		up.movedAt.CompareAndSwap(at, new(time.Now()))
	}
}

// silentSince returns since when the client has sent nothing, or now.
func (up *upstream) silentSince() time.Time {
	if at := up.movedAt.Load(); at != nil {
		return *at
	}
	return time.Now()
}

// answerUpgraded is answer for an upgraded connection. It passes the client's bytes on after the request, and lasts as long as they do.
func (x *exchange) answerUpgraded(conn net.Conn, resp *response) error {
	up := &upstream{conn: conn}
	up.movedAt.Store(new(time.Now()))
	up.ctx, up.end = context.WithCancel(x.lifetime)
	x.update(func() { x.upstream = up })
	x.upstreamOpen.Store(true)
	go func() {
		<-x.sent
		x.passUpstream(conn)
	}()
	go x.closeAfterUpstream()
	if err := x.answer(resp); err != nil || up.ctx.Err() != nil {
		return err
	}
	if err := x.emit(peer.Event{Stage: peer.HalfClosed}); err != nil {
		return err
	}
	// However this ends, it is no error: a reset could destroy the guest's last bytes before a slow client has read them.
	select {
	case <-up.ctx.Done():
	case <-x.ctx.Done():
	}
	return nil
}

// passUpstream hands the guest what its client sends on an upgraded connection, and then the client's end, as TCP would.
// The exchange goes on until the guest has closed its side too, or has fallen silent.
func (x *exchange) passUpstream(conn net.Conn) {
	if _, err := io.Copy(x.upstream, x.Upstream); err != nil {
		x.upstream.end()
		return // The client or the guest has failed, and either ends the exchange.
	}
	x.upstreamOpen.Store(false)
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If this fails, so does the read of the guest's side.
	}
	x.upstream.end()
	for {
		before := x.received.Load()
		if wait.Sleep(x.lifetime, halfClosedFor) != nil {
			return
		}
		if x.received.Load() == before && x.caughtUp.Load() {
			x.cancel(errClientGone)
		}
	}
}

// closeAfterUpstream closes the connection to the guest, once the guest has closed its side and the client has ended or fallen silent.
func (x *exchange) closeAfterUpstream() {
	up := x.upstream
	<-x.finished
	for up.ctx.Err() == nil {
		left := halfClosedFor - time.Since(up.silentSince())
		if left <= 0 {
			up.end()
		}
		_ = wait.Sleep(up.ctx, left) // An error ends the loop.
	}
	x.closeGuestConn(up.conn)
	x.local.notify()
}

// halfClosedLocked reports whether the guest has closed its side of an upgraded connection, and the client has not.
func (x *exchange) halfClosedLocked() bool {
	return !x.working && x.upstream != nil && x.upstream.ctx.Err() == nil
}

// cutSilentClients ends the connections that only a silent client keeps open, for an actor that is leaving.
func (inc *incarnation) cutSilentClients(v view) {
	inc.node.mu.Lock()
	defer inc.node.mu.Unlock()
	for x := range inc.exchanges {
		if x.halfClosedLocked() && v.ReachedOrSetAlarm(x.upstream.silentSince().Add(leavingSilence)) {
			x.upstream.end()
		}
	}
}

// closeGuestConn closes the connection to the guest. If that cuts the client's bytes short, the guest gets a reset and not a clean end.
func (x *exchange) closeGuestConn(conn net.Conn) {
	if kept := x.owner.decide(false); kept {
		return
	}
	cutShort := !x.sentWhole.Load() || x.upstreamOpen.Load()
	if aborter, ok := conn.(interface{ Abort() }); ok && cutShort {
		aborter.Abort()
	}
	conn.Close()
}
