package gc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
)

// These are judgements.
const (
	// proofLasts is how long the result of one check serves. It bounds the checks of a node that has much to delete.
	proofLasts = time.Second
	// proofTimeout bounds one check.
	proofTimeout = 30 * time.Second
)

// Proof shows that a registry is the store's present one. A deletion cannot be undone, and what is garbage to a
// registry that is old or superseded may be a live head in the present one. It is safe for concurrent use.
type Proof struct {
	// Check reads the store, and returns nil only if the registry has all that the store's catalog has.
	Check func(context.Context) error

	// freeOfBackups is a revision whose garbage no backup needs.
	freeOfBackups atomic.Int64

	mu   sync.Mutex // mu is held during a check, so that those who wait share it.
	mark int64      // mark is how far the catalog had come before the latest check began.
	at   time.Time  // at is when that check ended.
	err  error
}

// awaitFinal returns nil once what reg said at a revision is final: the store's catalog has that revision,
// and a check that began afterwards has passed. A revision of 0 means the registry's revision now.
// The proof is nil only in tests that have no catalog in their store. The error may be registry.ErrInUse.
func awaitFinal(ctx context.Context, reg *registry.Registry, proof *Proof, revision int64) error {
	if err := checkNoBackup(ctx, reg, proof, revision); err != nil {
		return err
	}
	if err := reg.AwaitCatalog(ctx, revision, true); err != nil {
		return err
	}
	if revision == 0 {
		revision = reg.CatalogMark()
	}
	if proof != nil {
		if err := proof.cover(ctx, reg, revision); err != nil {
			return fmt.Errorf("show that this registry is the store's present one: %w", err)
		}
	}
	return reg.WhyReplaced()
}

// cover returns the result of a recent check that began after the catalog had reached revision.
func (p *Proof) cover(ctx context.Context, reg *registry.Registry, revision int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.at) < proofLasts && (p.err != nil || p.mark >= revision) {
		return p.err
	}
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	p.mark = reg.CatalogMark()
	p.err = p.Check(ctx)
	p.at = time.Now()
	return p.err
}
