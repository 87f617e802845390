package registry

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A store that is put back together with the registry looks sound. Only the clients have seen what it has lost.
//
// The number of a revision cannot show that for long, since the cluster soon reaches it again. But no cluster is put back
// without starting its nodes again. So each start gets a random name, and ends the last start of the same node. A client's
// revision names a start, and one of its heartbeats. It is of a lost history if the registry lacks that start, or if its last
// heartbeat in the registry is an earlier one. It is also if it names a further revision, and the start was ended before that.

// ErrPutBack is the refusal of a client that has seen what the cluster has lost.
var ErrPutBack = actor.Errorf(actor.StateLost,
	"the cluster has been put back to a time before this client's last answer, so any actor may have lost work, "+
		"with no rise in its count of rollbacks. Check what you rely on, and then go on with the Torpor-Revision of this answer")

// The value of a start's key is one of these.
const (
	startIsLatest = "latest"
	// An endOfStart follows this, as JSON. If none does, the key's revision stands for the last heartbeat.
	startHasEnded = "ended"
)

// endOfStart has the revision of a start's last heartbeat, and that at which its node's next start found it so.
type endOfStart struct {
	Generation uint64
	LastBeat   int64
	Found      int64
}

func lastBeatKey(startKey string) string {
	return schema.LastBeatPrefix + startKey[len(schema.StartPrefix):]
}

// keptBeats bounds Revisions.beats. It is a judgement.
const keptBeats = 64

// rememberedStarts is more than the nodes of the largest cluster that has been tried.
const rememberedStarts = 4096

// Revisions gives one router's answers their actor.Revision, and checks those that clients send back.
type Revisions struct {
	r *Registry

	generation uint64
	startedAt  int64 // startedAt is a revision at which the registry had this start.
	// reached has, for starts of this generation, a revision up to which their heartbeats are known to be in this history.
	reached *lru.Cache[uint64, int64]

	mu sync.Mutex
	// start is this process's, or that of the node which it follows.
	start uint64
	// beats has the revisions of this start's heartbeats, from the latest that the catalog has.
	beats []int64
}

// BeginRevisions records this node's start.
//
// Preconditions: Join has succeeded, so the node's last start no longer has a lease.
func (r *Registry) BeginRevisions(ctx context.Context, node string) (*Revisions, error) {
	v := &Revisions{r: r, start: 1 + rand.N[uint64](math.MaxUint64)}
	v.reached, _ = lru.New[uint64, int64](rememberedStarts) // New fails only for a size below 1.
	pointer := schema.LastStartPrefix + node
	own := schema.StartKey(v.start)
	for {
		resp, err := r.Read(ctx, kv.Get(pointer), kv.Get(own), kv.GetCatalogState())
		if err != nil {
			return nil, err
		}
		v.generation = r.Catalog().StateIn(ctx, resp).Generation
		if kv.One(resp, 1) != nil {
			v.startedAt = kv.One(resp, 1).CreateRevision
			v.beats = []int64{v.startedAt}
			v.reached.Add(v.start, math.MaxInt64)
			r.session.Load().revisions.Store(v)
			return v, nil
		}
		last := kv.One(resp, 0)
		ops := kv.Do(kv.Put(pointer, []byte(own)), kv.Put(own, []byte(startIsLatest)), kv.Put(lastBeatKey(own), nil))
		if last != nil {
			ending, err := v.ending(ctx, string(last.Value))
			if err != nil {
				return nil, err
			}
			ops = append(ops, ending...)
		}
		if _, err := r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(pointer, last.GetModRevision())), Success: ops}); err != nil {
			return nil, err
		}
	}
}

// ending returns the writes that end the start of a key.
func (v *Revisions) ending(ctx context.Context, key string) ([]*pb.RequestOp, error) {
	resp, err := v.r.Read(ctx, kv.Get(lastBeatKey(key)))
	if err != nil {
		return nil, err
	}
	value := []byte(startHasEnded)
	if beat := kv.One(resp, 0); beat != nil {
		value = append(value, kv.EncodeJSON(endOfStart{v.generation, beat.ModRevision, resp.Header.Revision})...)
	}
	return kv.Do(kv.Put(key, value), kv.Del(lastBeatKey(key))), nil
}

// noteBeat is given the revision of each heartbeat. v may be nil.
func (v *Revisions) noteBeat(revision int64) {
	if v == nil {
		return
	}
	v.stored()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.beats = append(v.beats, revision)
	if len(v.beats) > keptBeats {
		v.beats = slices.Delete(v.beats, 1, 2)
	}
}

// stored returns the latest heartbeat that the catalog has passed, and its start, or zeros. It forgets those before it.
// further is where the catalog ends, if the start has had a heartbeat since.
func (v *Revisions) stored() (start uint64, beat, further int64) {
	logged := v.r.LastLogged()
	v.mu.Lock()
	defer v.mu.Unlock()
	for len(v.beats) > 1 && v.beats[1] <= logged {
		v.beats = v.beats[1:]
	}
	switch {
	case v.beats[0] > logged:
		return 0, 0, 0
	case len(v.beats) == 1:
		return v.start, v.beats[0], 0
	}
	return v.start, v.beats[0], logged
}

// Present returns the revision for an answer. It makes no call.
func (v *Revisions) Present() actor.Revision {
	// A registry may lose whatever the catalog lacks, and no harm is done. So only the rest is claimed.
	present := actor.Revision{Generation: v.generation, Number: v.r.SeenRevision()}
	present.Start, present.Stored, present.Further = v.stored()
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
	reached, _ := v.reached.Peek(seen.Start)
	claimed := max(seen.Stored, seen.Further)
	return seen.Start == 0 || seen.Generation == v.generation && reached > 0 && claimed <= min(reached, v.r.SeenRevision())
}

// Check returns ErrPutBack if the cluster has lost something that it had stored when a client was given seen.
func (v *Revisions) Check(ctx context.Context, seen actor.Revision) error {
	if v.Knows(seen) {
		return nil
	}
	key := schema.StartKey(seen.Start)
	resp, err := v.r.Read(ctx, kv.Get(key), kv.Get(lastBeatKey(key)))
	if err != nil {
		return err
	}
	start, beat := kv.One(resp, 0), kv.One(resp, 1)
	if start == nil || seen.Generation > v.generation {
		return ErrPutBack
	}
	end := endOfStart{v.generation, start.ModRevision, resp.Header.Revision}
	switch recorded, ended := bytes.CutPrefix(start.Value, []byte(startHasEnded)); {
	case ended && len(recorded) > 0:
		if err := json.Unmarshal(recorded, &end); err != nil {
			return err
		}
	case beat != nil && beat.ModRevision < v.startedAt:
		end.LastBeat = beat.ModRevision
	case !ended: // It has run beside this process, and so in the same history.
		end.LastBeat = math.MaxInt64
	}
	if seen.Generation != end.Generation {
		return nil // Revisions of two generations cannot be compared, and the rebuild has counted a rollback of every actor.
	}
	if end.Generation == v.generation {
		v.reached.Add(seen.Start, end.LastBeat)
	}
	if seen.Stored > end.LastBeat || max(seen.Stored, seen.Further) > end.Found {
		return ErrPutBack
	}
	return nil
}
