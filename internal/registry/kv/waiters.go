package kv

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The callers of AwaitCatalog must not cost the registry more when the mark is late, or they would make it later still.
// So a wait is one claim, one call that a member holds until the mark has risen, and one read. A watch would send
// every mark to every node. journal/fleet-collapse.md has what polling did.

const (
	// A hold ends after leastHold, so that a waiter hears of trouble, and gets past a frozen member. In a large cluster
	// it lasts holdPerNode for each node, so all the waiters together ask again at most a thousand times a second.
	leastHold   = 100 * time.Millisecond
	holdPerNode = time.Millisecond
)

// SetNodeCount tells the client how many nodes have a lease, so that it waits for the mark at a pace that suits the cluster.
func (r *Client) SetNodeCount(n int) { r.nodeCount.Store(int64(n)) }

// NodeCount returns what SetNodeCount was last given, or zero.
func (r *Client) NodeCount() int { return int(r.nodeCount.Load()) }

// holdLimit returns the longest that one hold may last.
func (r *Client) holdLimit() time.Duration {
	return max(leastHold, holdPerNode*time.Duration(r.NodeCount()))
}

// addWaiter has the client work towards revision until remove is called.
func (t *markTracker) addWaiter(revision int64) (remove func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiters) == 0 {
		t.waitingSince = time.Now()
	}
	t.waiters[revision]++
	for _, demand := range []chan struct{}{t.toClaim, t.toRead} {
		select {
		case demand <- struct{}{}:
		default:
		}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.waiters[revision]--
		if t.waiters[revision] == 0 {
			delete(t.waiters, revision)
		}
	}
}

// unmet returns the lowest and the highest revision that waiters need, or zeros if they need none.
func (t *markTracker) unmet() (lowest, highest int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	needed := slices.DeleteFunc(slices.Collect(maps.Keys(t.waiters)), func(revision int64) bool { return revision <= t.reached })
	if len(needed) == 0 {
		return 0, 0
	}
	return slices.Min(needed), slices.Max(needed)
}

type withClaimKey struct{}

// WithClaim returns a context whose batched writes make a claim in their own transaction. It is for a write that will be
// waited for. That saves a round of the registry's log, and the segment is put while the caller does its other work.
func WithClaim(ctx context.Context) context.Context {
	return context.WithValue(ctx, withClaimKey{}, true)
}

func wantsClaim(ctx context.Context) bool { return ctx.Value(withClaimKey{}) != nil }

func (t *markTracker) hasCatalog() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.exists
}

func (t *markTracker) noteClaim(revision int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.claimed = max(t.claimed, revision)
}

func (t *markTracker) latestClaim() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.claimed
}

// claimForWaiters has the writer put a segment at once for all who are in AwaitCatalog. A claim that fails is made again.
func (r *Client) claimForWaiters(ctx context.Context) {
	for ctx.Err() == nil {
		if _, highest := r.mark.unmet(); highest <= r.mark.latestClaim() {
			select {
			case <-ctx.Done():
			case <-r.mark.toClaim:
			}
			continue
		}
		claim, err := r.Catalog().ClaimNumber(ctx)
		if err != nil {
			wait.Sleep(ctx, RetryAfter)
		}
		r.mark.noteClaim(claim.Revision)
	}
}

// readForWaiters reads the mark whenever it may have reached one of those who are in AwaitCatalog.
func (r *Client) readForWaiters(ctx context.Context) {
	for ctx.Err() == nil {
		lowest, _ := r.mark.unmet()
		if lowest == 0 {
			select {
			case <-ctx.Done():
			case <-r.mark.toRead:
			}
			continue
		}
		began := time.Now()
		limit := r.holdLimit()
		held := r.pool.holdForMark(ctx, lowest, limit)
		if !held {
			limit = RetryAfter // The read goes on to the next member, and the next hold follows it there.
		}
		_, _ = r.Catalog().State(ctx) // The read itself updates the tracker.

		// The hold may have ended early to no purpose, as it does for a mark that waits for Vouch.
		changed := r.mark.nextChange()
		if still, _ := r.mark.unmet(); still == lowest {
			select {
			case <-ctx.Done():
			case <-changed:
			case <-time.After(limit - time.Since(began)):
			}
		}
	}
}

// holdForMark waits until one member has seen the mark reach revision, or for limit. That is only a hint, which nothing
// is believed on. It returns false if the member has failed the call.
func (p *Pool) holdForMark(ctx context.Context, revision int64, limit time.Duration) bool {
	members := p.Members()
	if len(members) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	holding := metadata.AppendToOutgoingContext(ctx, logmark.HoldKey, strconv.FormatInt(revision, 10))
	_, err := pb.NewKVClient(members[0]).Range(holding, &pb.RangeRequest{Key: []byte(schema.MarkKey), Serializable: true})
	return err == nil || ctx.Err() != nil
}
