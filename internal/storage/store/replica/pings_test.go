package replica

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// A link counts its own ticks, so a busy machine makes this test slower, and adds no ping.
func TestEachOfAThousandNodesSeldomPingsAFrozenServer(t *testing.T) {
	t.Parallel()
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	var connections atomic.Int64
	go func() {
		for conn, err := frozen.Accept(); err == nil; conn, err = frozen.Accept() {
			defer conn.Close()
			connections.Add(1)
		}
	}()
	s := New(keys, "", slog.New(slog.DiscardHandler))
	defer s.Close()
	s.Nodes = func() int { return 1000 }
	s.SetServers([]actor.StoreServer{{Name: "frozen", Addr: frozen.Addr().String()}})
	server := s.Servers()[0]
	server.call(t.Context(), func(context.Context) error {
		for !server.silentFor(giveUpAfter) || connections.Load() == 0 {
			time.Sleep(tick)
		}
		return nil
	})
	if n := connections.Load(); n > 8 {
		t.Errorf("%d connections in %v of silence", n, giveUpAfter)
	}
}
