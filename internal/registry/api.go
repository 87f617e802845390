// Package registry keeps actors' records, templates and the cluster's members in etcd.
package registry

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/trust"
)

// ErrAlive means that a step's Gone holder has a lease.
var ErrAlive = errors.New("the holder is alive")

// Registry is a client. Reads are linearizable unless they say otherwise. Each call goes round dead and
// frozen members, and keeps trying until ctx ends. Errors that a user should see are *actor.Error.
type Registry struct{}

// Connect needs one member's HOST:PORT, and learns the others, remembering them in dir if that is not empty.
func Connect(ctx context.Context, addrs []string, keys *trust.Keys, dir string, log *slog.Logger) (*Registry, error) {
	panic("skeleton")
}
func (r *Registry) Close() error { panic("skeleton") }

// Create registers an actor. An unknown template is NotFound; an actor that exists with another template is Conflict.
func (r *Registry) Create(ctx context.Context, id actor.ID, template string) (rec actor.Record, created bool, err error) {
	panic("skeleton")
}

// Get returns a record, and whether its holder has a lease, at one revision.
func (r *Registry) Get(ctx context.Context, id actor.ID) (rec actor.Record, alive bool, err error) {
	panic("skeleton")
}

// List returns up to limit records whose ids follow after, and whether there are more.
func (r *Registry) List(ctx context.Context, after actor.ID, limit int) (recs []actor.Record, more bool, err error) {
	panic("skeleton")
}

// Delete removes an actor and its ids, leaves its Garbage, and returns its last record.
func (r *Registry) Delete(ctx context.Context, id actor.ID) (actor.Record, error) { panic("skeleton") }

// Apply settles a step: it repeats it until it is known to have happened or never to happen, and waits
// while s.Alive has no lease. It returns the record with its new revision. The error is actor.ErrFenced if the
// record has moved on (perhaps after the step happened), ErrAlive, or ctx's, which leaves the step in doubt.
func (r *Registry) Apply(ctx context.Context, s lease.Step) (actor.Record, []actor.Entry, error) {
	panic("skeleton")
}

// Confirm returns nil once a read that began after the call shows rec's uid and fence, and its holder's lease.
// It waits while that lease is missing. Concurrent calls share reads. The error is actor.ErrFenced or ctx's.
func (r *Registry) Confirm(ctx context.Context, rec actor.Record) error { panic("skeleton") }

// Join announces a node, displaces an earlier boot of the same name, and keeps its lease alive.
// If the lease runs out, the same Holder takes a new one.
func (r *Registry) Join(ctx context.Context, n actor.Node, ttl time.Duration) (*Session, error) {
	panic("skeleton")
}

// Session is a node's lease.
type Session struct{}

// Lapsed returns when the session last found its lease gone; now, if it has none yet; or the zero time.
func (s *Session) Lapsed() time.Time { panic("skeleton") }

// Leave revokes the lease.
func (s *Session) Leave(ctx context.Context) error { panic("skeleton") }

// WatchNodes calls fn with all live nodes, sorted by name: once before it returns, and then
// after each change until ctx ends. It does not go quiet behind a frozen member.
func (r *Registry) WatchNodes(ctx context.Context, fn func([]actor.Node)) error { panic("skeleton") }

// WatchStores is WatchNodes for the store's servers, which stay listed while they are down.
func (r *Registry) WatchStores(ctx context.Context, fn func([]actor.StoreServer)) error {
	panic("skeleton")
}
func (r *Registry) PutStore(ctx context.Context, s actor.StoreServer) error { panic("skeleton") }
func (r *Registry) RemoveStore(ctx context.Context, name string) error      { panic("skeleton") }

// Agree sets a cluster-wide value if it has none, and returns the value that it has.
func (r *Registry) Agree(ctx context.Context, key, proposal string) (string, error) {
	panic("skeleton")
}

// BeginTemplate returns the uid of a template that by is about to build. Its packs are safe from the
// collector until CommitTemplate, AbortTemplate or the end of by's lease. A name in use is Conflict.
func (r *Registry) BeginTemplate(ctx context.Context, name string, by actor.Holder) (actor.UID, error) {
	panic("skeleton")
}

// CommitTemplate publishes it, and leaves dropped for the collector. It is Conflict if the name has been taken or the build given up.
func (r *Registry) CommitTemplate(ctx context.Context, t actor.Template, dropped []actor.PackID) error {
	panic("skeleton")
}

// AbortTemplate leaves Garbage for all the packs of an unpublished template, which are of fence 1.
func (r *Registry) AbortTemplate(ctx context.Context, uid actor.UID) error { panic("skeleton") }

// TemplateOf returns an actor's template, from a cache that cannot confuse it with an older one of the same name.
func (r *Registry) TemplateOf(ctx context.Context, rec actor.Record) (actor.Template, error) {
	panic("skeleton")
}
func (r *Registry) Templates(ctx context.Context) ([]actor.Template, error) { panic("skeleton") }

// DeleteTemplate is Conflict if an actor uses it.
func (r *Registry) DeleteTemplate(ctx context.Context, name string) error { panic("skeleton") }
