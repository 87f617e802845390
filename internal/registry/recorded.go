package registry

import (
	"context"
	"errors"
	"fmt"
)

// AwaitRecorded is the last step of a change that a client has asked for, such as a creation, a deletion or a
// revocation. It returns once the store's catalog has the change, so that the change outlives this registry.
// A revision of 0 means the registry's revision now. That is for a repeated call, which finds its change already made.
//
// While the store refuses writes, the change counts as made once the registry has it. Otherwise nobody
// could delete an actor to make room, or revoke a token during an outage of the store.
func (r *Registry) AwaitRecorded(ctx context.Context, revision int64) error {
	err := r.AwaitCatalog(ctx, revision, true)
	if err == nil || errors.Is(err, ErrCatalogStuck) {
		return nil
	}
	return fmt.Errorf("wait for the store to record the change: %w", err)
}
