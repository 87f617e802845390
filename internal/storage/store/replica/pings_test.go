package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// A link counts its own ticks, so a busy machine makes this test slower, and adds no ping.
func TestEachOfAThousandNodesSeldomPingsAFrozenServer(t *testing.T) {
	t.Parallel()
	s, connections := frozenServers(t, 1, 1000)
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

// frozenServers returns a store whose servers accept connections and say nothing, and the count of those connections.
func frozenServers(t *testing.T, n, nodes int) (*Store, *atomic.Int64) {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	connections := new(atomic.Int64)
	var list []actor.StoreServer
	for i := range n {
		frozen, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { frozen.Close() })
		go func() {
			for conn, err := frozen.Accept(); err == nil; conn, err = frozen.Accept() {
				defer conn.Close()
				connections.Add(1)
			}
		}()
		list = append(list, actor.StoreServer{Name: fmt.Sprint("frozen-", i), Addr: frozen.Addr().String()})
	}
	s := New(keys, "", slog.New(slog.DiscardHandler))
	t.Cleanup(s.Close)
	s.Nodes = func() int { return nodes }
	s.SetServers(list)
	return s, connections
}

// awaitHangs keeps a call open to each server until all have been silent for giveUpAfter, and then runs fn.
func awaitHangs(t *testing.T, s *Store, fn func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, server := range s.Servers() {
		go server.call(ctx, func(context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}
	for slices.ContainsFunc(s.Servers(), func(s *Server) bool { return !s.silentFor(giveUpAfter) }) {
		time.Sleep(tick)
	}
	fn()
}

func TestANodeSeldomPingsEachOfManyFrozenServers(t *testing.T) {
	t.Parallel()
	const servers = 36
	s, connections := frozenServers(t, servers, 1)
	awaitHangs(t, s, func() {
		if n := connections.Load(); n > 8*servers { // A ping in each pingEvery would make 12 for each.
			t.Errorf("%d connections to %d servers in %v of silence", n, servers, giveUpAfter)
		}
	})
}

func TestAServerThatHangsGetsOnlyPings(t *testing.T) {
	t.Parallel()
	s, _ := frozenServers(t, Copies, 1)
	awaitHangs(t, s, func() {
		err := s.Servers()[0].callUnlessSilent(t.Context(), giveUpAfter, func(context.Context) error {
			t.Error("a call was made")
			return nil
		})
		if !errors.Is(err, errSilent) {
			t.Errorf("the call got %v", err)
		}
	})
}

func TestFrozenServersAreNotReached(t *testing.T) {
	t.Parallel()
	s, _ := frozenServers(t, Copies+1, 1)
	if s.Reaches(t.Context()) {
		t.Error("servers that say nothing count as reached")
	}
}
