package router

import (
	"context"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node"
)

// impatient is a guest whose idle connection is closed in a stall that follows the node's look at it, as that of a slow log would.
type impatient struct {
	node.Instance
	stalled *atomic.Bool
}

type impatientConn struct {
	net.Conn
	stalled *atomic.Bool
}

func (in impatient) Dial(ctx context.Context, port int) (net.Conn, error) {
	conn, err := in.Instance.Dial(ctx, port)
	if err != nil {
		return nil, err
	}
	return impatientConn{conn, in.stalled}, nil
}

func (c impatientConn) Reuse() bool {
	time.Sleep(2 * time.Second)
	c.Close()
	c.stalled.Store(true)
	return true
}

func TestAKeptConnectionIsNotUsedAfterAStall(t *testing.T) {
	t.Parallel()
	var stalled atomic.Bool
	g := newRig(t, 1, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return impatient{in, &stalled}, nil }}
	})
	id := g.create("a")
	var keys []string
	g.await(func() bool { // On a loaded machine, a connection may expire before the next request.
		key := strconv.Itoa(len(keys))
		keys = append(keys, key)
		req := call(id, key, "/")
		req.Port = protocol.Port
		g.want(g.do(0, req), strings.Join(keys, " "))
		return stalled.Load()
	})
}
