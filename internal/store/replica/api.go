// Package replica keeps three copies of each pack on the cluster's store servers.
package replica

import (
	"context"
	"log/slog"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/trust"
)

// Store is a store.Counter.
type Store struct{}

// New returns a store with no servers yet. machine is where this process runs.
func New(keys *trust.Keys, machine string, log *slog.Logger) *Store { panic("skeleton") }

// SetServers replaces the list of servers.
func (s *Store) SetServers(servers []actor.StoreServer) { panic("skeleton") }

// Machines returns where owner's packs prefer to be, the most preferred first.
func (s *Store) Machines(owner actor.UID) []string { panic("skeleton") }

// Close closes the connections.
func (s *Store) Close() { panic("skeleton") }

func (s *Store) Put(ctx context.Context, id actor.PackID, data []byte) error { panic("skeleton") }
func (s *Store) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	panic("skeleton")
}
func (s *Store) Delete(ctx context.Context, id actor.PackID) (bool, error) { panic("skeleton") }
func (s *Store) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error) {
	panic("skeleton")
}
