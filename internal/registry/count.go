package registry

import (
	"context"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

const (
	// The first two bytes of a uid, which are random, put its actor in one of this many buckets.
	uidBuckets = 1 << 16
	// pilotBuckets are counted first. Their count says how many more can be afforded.
	pilotBuckets = uidBuckets >> 10
	// keysAtOnce is about the most that one transaction counts, since writes wait for it.
	keysAtOnce = 2048
)

// Count returns how many actors there are. If there are more than about most, it counts
// a sample of that size, and returns an estimate. Uids are random, so the first buckets are a fair sample.
// To count them all, etcd would walk millions of keys under the lock that every write needs.
func (as Actors) Count(ctx context.Context, most int64) (n int64, exact bool, err error) {
	owners := kv.GetSpan(schema.Prefixed(schema.OwnerPrefix))
	owners.GetRequestRange().KeysOnly = true
	resp, err := as.r.Read(ctx, owners, kv.GetSpan(schema.Prefixed(schema.LeftFamilyPrefix)))
	if err != nil {
		return 0, false, err
	}
	var templates []actor.UID
	for _, row := range slices.Concat(kv.All(resp, 0), kv.All(resp, 1)) {
		templates = append(templates, actor.UID(row.Key[len(row.Key)-len(actor.UID{}):]))
	}
	pilot, err := as.countBuckets(ctx, templates, 0, pilotBuckets)
	if err != nil {
		return 0, false, err
	}
	// bucketsHolding estimates how many buckets hold no more than a number of keys.
	bucketsHolding := func(keys int64) int {
		buckets := uidBuckets
		for buckets > pilotBuckets && pilot*int64(buckets/pilotBuckets) > keys {
			buckets /= 2
		}
		return buckets
	}
	sample := bucketsHolding(most)
	step := min(sample, bucketsHolding(keysAtOnce))
	for from := 0; from < sample; from += step {
		counted, err := as.countBuckets(ctx, templates, from, from+step)
		if err != nil {
			return 0, false, err
		}
		n += counted
	}
	return n * int64(uidBuckets/sample), sample == uidBuckets, nil
}

// countBuckets counts the users of templates in the buckets from from up to, but not including, to.
func (as Actors) countBuckets(ctx context.Context, templates []actor.UID, from, to int) (n int64, err error) {
	bucketKey := func(n int) string { return string(binary.BigEndian.AppendUint16(nil, uint16(n))) }
	for some := range slices.Chunk(templates, kv.MaxBatch) {
		ops := make([]*pb.RequestOp, len(some))
		for i, uid := range some {
			s := schema.UsersOf(uid)
			if to < uidBuckets {
				s.To = s.From + bucketKey(to)
			}
			s.From += bucketKey(from)
			ops[i] = kv.GetSpan(s)
			ops[i].GetRequestRange().CountOnly = true
		}
		resp, err := as.r.Run(ctx, ops...) // In a batch, a wake's read would have to wait for this.
		if err != nil {
			return 0, err
		}
		for _, counted := range resp.Responses {
			n += counted.GetResponseRange().GetCount()
		}
	}
	return n, nil
}
