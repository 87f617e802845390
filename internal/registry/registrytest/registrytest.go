// Package registrytest gives tests a real registry of one.
package registrytest

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
)

// Server is a member that stops when the test ends.
type Server struct {
	*server.Member
	Keys *trust.Keys
}

// Start starts an empty registry.
func Start(t testing.TB) Server {
	t.Helper()
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	m, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := m.Close(); err != nil {
			t.Error(err)
		}
	})
	return Server{m, keys}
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
