package registry

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A router that is no node's has no heartbeats for its revisions to name. So it names those of a node, which it reads.

// followEvery is how often it reads them. It is a judgement.
const followEvery = 500 * time.Millisecond

// FollowRevisions is BeginRevisions for a process that has no lease. It writes nothing. The caller must run Follow.
func (r *Registry) FollowRevisions(ctx context.Context) (*Revisions, error) {
	resp, err := r.Read(ctx, kv.GetCatalogState())
	if err != nil {
		return nil, err
	}
	v := &Revisions{r: r, generation: r.Catalog().StateIn(ctx, resp).Generation, startedAt: resp.Header.Revision + 1}
	v.beats = []int64{math.MaxInt64}                        // The catalog never passes this one.
	v.reached, _ = lru.New[uint64, int64](rememberedStarts) // New fails only for a size below 1.
	return v, v.followLatest(ctx)
}

// Follow reads one node's heartbeats until ctx ends. It goes on to another's when they have stopped for a lease.
func (v *Revisions) Follow(ctx context.Context, lease time.Duration) {
	var last int64
	heard := time.Now()
	for wait.Sleep(ctx, followEvery) == nil {
		resp, err := v.r.Read(ctx, kv.Get(lastBeatKey(schema.StartKey(v.followed()))), kv.GetCatalogState())
		if err != nil {
			continue
		}
		v.r.Catalog().StateIn(ctx, resp) // This notes how far the catalog has come.
		switch beat := kv.One(resp, 0); {
		case beat != nil && beat.ModRevision != last:
			last = beat.ModRevision
			heard = time.Now()
			v.noteBeat(last)
		case beat == nil || time.Since(heard) > lease:
			_ = v.followLatest(ctx) // If this fails, the next round tries again.
		}
	}
}

func (v *Revisions) followed() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.start
}

// followLatest turns to the start that has had the latest heartbeat.
func (v *Revisions) followLatest(ctx context.Context) error {
	resp, err := v.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.LastBeatPrefix)))
	if err != nil {
		return err
	}
	var latest *mvccpb.KeyValue
	for _, beat := range kv.All(resp, 0) {
		if beat.ModRevision > latest.GetModRevision() {
			latest = beat
		}
	}
	if latest == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if start := binary.BigEndian.Uint64(latest.Key[len(schema.LastBeatPrefix):]); start != v.start {
		v.start = start
		v.beats = []int64{latest.CreateRevision}
	}
	return nil
}
