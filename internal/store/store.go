// Package store keeps packs: immutable runs of bytes, of about 4 MiB at most.
package store

import (
	"context"
	"errors"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrNotFound means that every place that could hold the pack says that it does not.
var ErrNotFound = errors.New("pack not found")

// Store is safe for concurrent use.
type Store interface {
	// Put returns nil only when every copy is synced to disk. After an error,
	// the pack may or may not exist. It does not keep data.
	Put(ctx context.Context, id actor.PackID, data []byte) error

	// Read returns n bytes of a pack from off, or all of it if n < 0, from a copy
	// that check accepts. check may run concurrently, on different copies.
	// The error wraps actor.ErrDamaged if all copies were reached and refused,
	// and is ErrNotFound if there is none. Any other error may pass.
	Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error)

	// Delete removes every copy, and reports whether there was one.
	Delete(ctx context.Context, id actor.PackID) (found bool, err error)
}
