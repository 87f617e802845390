// Package member runs one member of the registry: an embedded etcd server.
package member

import (
	"context"
	"log/slog"

	"github.com/torpor-dev/torpor/internal/trust"
)

// Config describes a member. Addresses are HOST:PORT.
type Config struct {
	Name string
	Dir  string

	Listen string // for clients. The port may be 0 in a registry of one
	Addr   string // the same, as clients should dial it; by default, where it listens

	PeerListen string // for other members. A registry of one needs none
	PeerAddr   string // the same, as they should dial it; by default, Peers[Name]
	// Peers has the PeerAddr of every founder, this one too, by name. It is empty in a registry of one.
	Peers map[string]string

	Keys *trust.Keys
	Log  *slog.Logger
}

// Member is a running member.
type Member struct{}

// Start returns once the member serves, which takes a quorum. ctx bounds only that wait.
func Start(ctx context.Context, cfg Config) (*Member, error) { panic("skeleton") }

// Addr returns the HOST:PORT for clients.
func (m *Member) Addr() string { panic("skeleton") }

// Done is closed when the member has stopped, by Close or by a failure that Close then returns.
func (m *Member) Done() <-chan struct{} { panic("skeleton") }

// Close stops the member.
func (m *Member) Close() error { panic("skeleton") }
