// Package registrytest gives tests a real registry of one.
package registrytest

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
)

// Server is a member that stops when the test ends.
type Server struct {
	*server.Member
	Keys *trust.Keys
	dir  string
	stop func()
}

// Start starts an empty registry.
func Start(t testing.TB) Server {
	t.Helper()
	return startAt(t, "")
}

// StartApart is Start for a registry that will be restarted. It has a loopback address of its own, so nothing takes its port meanwhile.
func StartApart(t testing.TB) Server {
	t.Helper()
	return startAt(t, AddressApart())
}

// AddressApart returns such an address.
func AddressApart() string { return fmt.Sprintf("127.77.%d.%d:0", rand.N(256), 1+rand.N(254)) }

func startAt(t testing.TB, addr string) Server {
	t.Helper()
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	return StartWith(t, keys, addr)
}

// StartWith starts an empty registry of the cluster that has these keys. An empty addr stands for any port.
func StartWith(t testing.TB, keys *trust.Keys, addr string) Server {
	t.Helper()
	s := Server{Keys: keys, dir: t.TempDir()}
	s.start(t, addr)
	return s
}

func (s *Server) start(t testing.TB, addr string) {
	t.Helper()
	m, err := server.Start(t.Context(), server.Config{Dir: s.dir, Listen: addr, Keys: s.Keys})
	if err != nil {
		t.Fatal(err)
	}
	s.Member = m
	s.stop = sync.OnceFunc(func() {
		if err := m.Close(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(s.stop)
}

// Restart stops the member, calls meanwhile with its folder, and starts it again at the same address.
func (s *Server) Restart(t testing.TB, meanwhile func(dir string)) {
	t.Helper()
	addr := s.Addr()
	s.stop()
	meanwhile(s.dir)
	s.start(t, addr)
}

// Connect returns a client that is closed when the test ends.
func (s Server) Connect(t testing.TB) *registry.Registry {
	t.Helper()
	r, err := registry.Connect(t.Context(), []string{s.Addr()}, s.Keys, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	return r
}
