package registry

import (
	"context"
	"math"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A store that is put back together with the registry looks sound. Only the clients have seen what it has lost.
//
// The number of a revision cannot show that for long, since the cluster soon reaches it again. But no cluster is put back
// without starting its nodes again. So each start gets a random name, and ends the last start of the same node. A client's
// revision names a start. It is of a lost history if the registry lacks that start, or if the start ended before that revision.

// ErrPutBack is the refusal of a client that has seen what the cluster has lost.
var ErrPutBack = actor.Errorf(actor.StateLost,
	"the cluster has been put back to a time before this client's last answer, so any actor may have lost work, "+
		"with no rise in its count of rollbacks. Check what you rely on, and then go on with the Torpor-Revision of this answer")

// The value of a start's key is one of these.
const (
	startIsLatest = "latest"
	startHasEnded = "ended" // The key's revision says when.
)

// rememberedStarts is more than the nodes of the largest cluster that has been tried.
const rememberedStarts = 4096

// Revisions gives one router's answers their actor.Revision, and checks those that clients send back.
type Revisions struct {
	r       *Registry
	session *Session

	generation uint64
	start      uint64
	startedAt  int64 // startedAt is a revision at which the registry had this start.
	// latest has the starts that were their nodes' latest when they were read.
	latest *lru.Cache[uint64, struct{}]
}

// BeginRevisions records this node's start.
//
// Preconditions: Join has succeeded, so the node's last start no longer has a lease.
func (r *Registry) BeginRevisions(ctx context.Context, node string) (*Revisions, error) {
	v := &Revisions{r: r, session: r.session.Load(), start: 1 + rand.N[uint64](math.MaxUint64)}
	v.latest, _ = lru.New[uint64, struct{}](rememberedStarts) // New fails only for a size below 1.
	pointer := lastStartPrefix + node
	own := startKey(v.start)
	for {
		resp, err := r.read(ctx, get(pointer), get(own), getCatalogState())
		if err != nil {
			return nil, err
		}
		if one(resp, 1) != nil {
			v.startedAt = one(resp, 1).CreateRevision
			v.generation = r.Catalog().stateIn(ctx, resp).Generation
			v.latest.Add(v.start, struct{}{})
			return v, nil
		}
		last := one(resp, 0)
		ops := do(put(pointer, []byte(own)), put(own, []byte(startIsLatest)))
		if last != nil {
			ops = append(ops, put(string(last.Value), []byte(startHasEnded)))
		}
		if _, err := r.txn(ctx, &pb.TxnRequest{Compare: when(unchanged(pointer, last.GetModRevision())), Success: ops}); err != nil {
			return nil, err
		}
	}
}

// Present returns the revision for an answer. It makes no call.
func (v *Revisions) Present() actor.Revision {
	present := actor.Revision{Generation: v.generation, Number: v.r.highestRevision.Load()}
	// A registry may lose whatever the catalog lacks, and no harm is done. So only the rest is claimed.
	if stored := v.r.mark.lastLogged(); stored >= v.startedAt {
		present.Start = v.start
		// A process that another has displaced may go on as a router. It must claim nothing beyond the end of its start.
		present.Stored = min(stored, v.session.lastBeatAt.Load())
	}
	return present
}

// BeforeEveryActor is the revision of an empty registry.
const BeforeEveryActor = 1

// CreatedUpTo returns the latest revision at which an actor can have been created, if it existed when a client had seen this.
func (v *Revisions) CreatedUpTo(seen actor.Revision) int64 {
	if seen.Generation != v.generation {
		return BeforeEveryActor
	}
	return max(seen.Number, BeforeEveryActor)
}

// Knows reports whether Check would surely return nil. It makes no call.
func (v *Revisions) Knows(seen actor.Revision) bool {
	return seen.Start == 0 || seen.Generation == v.generation && v.latest.Contains(seen.Start) && seen.Stored <= v.r.highestRevision.Load()
}

// Check returns ErrPutBack if the cluster has lost something that it had stored when a client was given seen.
func (v *Revisions) Check(ctx context.Context, seen actor.Revision) error {
	if v.Knows(seen) {
		return nil
	}
	resp, err := v.r.read(ctx, get(startKey(seen.Start)))
	if err != nil {
		return err
	}
	start := one(resp, 0)
	if start == nil || seen.Generation > v.generation {
		return ErrPutBack
	}
	if seen.Generation < v.generation {
		return nil // Revisions of two generations cannot be compared, and the rebuild has counted a rollback of every actor.
	}
	end := start.ModRevision
	if string(start.Value) == startIsLatest {
		v.latest.Add(seen.Start, struct{}{})
		end = resp.Header.Revision
	}
	if seen.Stored > end {
		return ErrPutBack
	}
	return nil
}

// noteRevision raises highestRevision.
func (r *Registry) noteRevision(revision int64) {
	for old := r.highestRevision.Load(); old < revision; old = r.highestRevision.Load() {
		r.highestRevision.CompareAndSwap(old, revision)
	}
}

// lastLogged returns where the catalog's last segment ended, as of the highest mark that has been seen.
func (t *markTracker) lastLogged() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.logged
}
