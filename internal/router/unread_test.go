package router

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// unaccepting is a guest that leaves new connections in its backlog while busy is set.
type unaccepting struct {
	*nodetest.Instance
	busy    *atomic.Bool
	written *atomic.Bool
	backlog net.Listener
}

type unreadConn struct {
	net.Conn
	written *atomic.Bool
}

func (unreadConn) Reading(bool) (int64, bool) { return 0, true }
func (unreadConn) NoteWhole()                 {}

func (c unreadConn) Write(p []byte) (int, error) {
	c.written.Store(true)
	return c.Conn.Write(p)
}

func (g unaccepting) Dial(ctx context.Context, port int) (net.Conn, error) {
	if !g.busy.Load() {
		return g.Instance.Dial(ctx, port)
	}
	conn, err := net.Dial("tcp", g.backlog.Addr().String())
	return unreadConn{conn, g.written}, err
}

func TestARequestThatItsGuestNeverReadIsNotSaidToHaveRun(t *testing.T) {
	for name, c := range map[string]struct {
		cut        peer.Kind
		port, size int
	}{
		"a reboot, and a serial request":     {cut: peer.Reboot},
		"a reboot, and a concurrent request": {cut: peer.Reboot, port: 3000},
		"a pause, and a concurrent request":  {cut: peer.Pause, port: 3000},
		"a pause, and a large body":          {cut: peer.Pause, port: 3000, size: 32 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			backlog, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer backlog.Close()
			var busy, written atomic.Bool
			g := newRig(t, 1, 1, func(c *node.Config) {
				c.Runtime = altered{c.Runtime, func(in node.Instance) (node.Instance, error) {
					return unaccepting{in.(*nodetest.Instance), &busy, &written, backlog}, nil
				}}
			})
			id := g.create("a")
			g.want(g.do(0, call(id, "first", "/hold")), "")
			pay := call(id, "pay", "/")
			pay.Port = c.port
			pay.Body = make([]byte, c.size)
			busy.Store(true)
			first := g.start(0, new(*pay))
			g.await(written.Load)
			busy.Store(false)
			g.cutOff(id, c.cut)
			g.wantError(<-first, actor.Interrupted)
			g.wantInPart(id, 2, g.do(0, pay))
		})
	}
}
