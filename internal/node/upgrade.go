package node

import (
	"io"
	"net"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// halfClosedFor is how long a guest may be silent on an upgraded connection whose client has sent its last byte. It is a judgement.
const halfClosedFor = 10 * time.Second

// passUpstream hands the guest what its client sends on an upgraded connection, and then the client's end, as TCP would.
// The exchange goes on until the guest has closed its side too, or has fallen silent.
func (x *exchange) passUpstream(conn net.Conn) {
	if _, err := io.Copy(conn, x.Upstream); err != nil {
		return // The client or the guest has failed, and either ends the exchange.
	}
	x.upstreamOpen.Store(false)
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If this fails, so does the read of the guest's side.
	}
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

// closeGuestConn closes the connection to the guest. If that cuts the client's bytes short, the guest gets a reset and not a clean end.
func (x *exchange) closeGuestConn(conn net.Conn) {
	if aborter, ok := conn.(interface{ Abort() }); ok && x.upstreamOpen.Load() && !closed(x.finished) {
		aborter.Abort()
	}
	conn.Close()
}
