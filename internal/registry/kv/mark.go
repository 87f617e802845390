package kv

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// ErrCatalogStuck means that the store has been refusing the catalog's writes.
var ErrCatalogStuck = errors.New("the store is not accepting the catalog")

const (
	// stuckAfter is how long trouble must last to count. That gives a node that can reach the store the time to take over.
	stuckAfter = 1500 * time.Millisecond
)

// markTracker is what one client has seen of the catalog's mark, and who waits for it.
type markTracker struct {
	// toClaim and toRead have a token when a waiter has come that claimForWaiters or readForWaiters may not have seen.
	toClaim, toRead chan struct{}

	mu       sync.Mutex
	revision int64         // revision is the highest revision at which the mark was read.
	exists   bool          // exists is set once the registry has had a mark.
	reached  int64         // reached is the highest mark that was read, and is not held.
	logged   int64         // logged is the Logged of that mark.
	claim    uint64        // claim is the Claim of that mark.
	roseAt   time.Time     // roseAt is when reached last rose.
	changed  chan struct{} // changed is closed and replaced when reached rises, and at each read during trouble.

	held heldMarks

	trouble      string // trouble is why the store refuses the catalog, or empty.
	troubleSince time.Time

	waiters      map[int64]int // waiters counts the callers that wait for each revision.
	waitingSince time.Time     // waitingSince is when the first of them came, after a time with none.
	claimed      int64         // claimed is the revision of the latest claim that was made for them.
}

func newMarkTracker() *markTracker {
	t := &markTracker{
		toClaim: make(chan struct{}, 1),
		toRead:  make(chan struct{}, 1),
		changed: make(chan struct{}),
		waiters: map[int64]int{},
	}
	t.held.arrived = make(chan struct{}, 1)
	return t
}

// noteKey takes in the mark's key as it was at revision. row is nil if there was none.
func (t *markTracker) noteKey(row *mvccpb.KeyValue, revision int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteLocked(row != nil, DecodeMark(row.GetValue()), revision)
}

func (t *markTracker) noteState(s CatalogState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteLocked(s.Generation != 0, s.Mark, s.Revision)
	if s.Reached < t.reached { // A later answer has overtaken this one, so its trouble is over.
		return
	}
	if t.trouble == "" {
		t.troubleSince = time.Now()
	}
	t.trouble = s.Trouble
	if s.Trouble != "" {
		t.wakeLocked()
	}
}

func (t *markTracker) noteLocked(exists bool, m Mark, revision int64) {
	t.revision = max(t.revision, revision)
	t.exists = t.exists || exists
	if m.Reached > t.reached && !t.held.keepsBack(m) {
		t.reached = m.Reached
		t.logged = m.Logged
		t.claim = m.Claim
		t.roseAt = time.Now()
		t.trouble = ""
		t.wakeLocked()
	}
}

func (t *markTracker) wakeLocked() {
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *markTracker) latestRevision() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.revision
}

// highest returns the highest mark that has been seen, or zero.
func (t *markTracker) highest() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.reached
}

// CatalogMark returns the highest revision that this client has seen the store's catalog reach. It makes no call.
// Get, Confirm and Apply keep it fresh: each reads the mark at its own revision.
//
// A registry has no catalog until a node has started on it. Until then, this is the highest revision that the client has seen.
// It is zero once the registry has been replaced, because the revisions of two registries cannot be compared.
func (r *Client) CatalogMark() int64 {
	if r.isReplaced() {
		return 0
	}
	t := r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.exists {
		return t.revision
	}
	return t.reached
}

// CatalogTrouble returns ErrCatalogStuck, with its cause, if the store has been refusing the catalog. It makes no call.
func (r *Client) CatalogTrouble() error {
	t := r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.trouble == "" || time.Since(t.troubleSince) < stuckAfter {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrCatalogStuck, t.trouble)
}

// SeenClaim returns the Claim of the highest mark that this client has seen, or zero. It makes no call.
func (c Catalog) SeenClaim() uint64 {
	t := c.r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.claim
}

// MarkAge returns how long ago this client last saw the mark rise, or zero if it never has. A healthy writer raises it every second.
func (c Catalog) MarkAge() time.Duration {
	t := c.r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roseAt.IsZero() {
		return 0
	}
	return time.Since(t.roseAt)
}

// AwaitedFor returns for how long, without a break, some caller has been in AwaitCatalog.
func (c Catalog) AwaitedFor() time.Duration {
	t := c.r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiters) == 0 {
		return 0
	}
	return time.Since(t.waitingSince)
}

// AwaitCatalog returns once the catalog has everything up to revision; 0 means the registry's revision now.
// Concurrent calls share their claims and reads. It goes on waiting while the store refuses writes, until ctx ends.
// With giveUp it then returns ErrCatalogStuck, with the cause. A registry that has no catalog has nothing to wait for.
func (r *Client) AwaitCatalog(ctx context.Context, revision int64, giveUp bool) error {
	if revision == 0 || r.mark.latestRevision() < revision {
		s, err := r.Catalog().State(ctx)
		if err != nil {
			return err
		}
		if revision == 0 {
			revision = s.Revision
		}
	}
	if r.CatalogMark() >= revision {
		return nil
	}
	removeWaiter := r.mark.addWaiter(revision)
	defer removeWaiter()
	for {
		changed := r.mark.nextChange()
		if r.CatalogMark() >= revision {
			return nil
		}
		trouble := r.CatalogTrouble()
		if giveUp && trouble != nil {
			return trouble
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for the store's catalog: %w", errors.Join(ctx.Err(), trouble))
		case <-r.replaced.Done():
			return ErrReplaced
		case <-r.life.Done():
			return errClosed
		}
	}
}

func (t *markTracker) nextChange() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.changed
}
