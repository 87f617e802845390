package registry

import (
	"context"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// The first two bytes of a uid put its actor in one of so many lots.
	lots = 1 << 16
	// The first firstLots of them say how many more can be afforded.
	firstLots = lots >> 10
	// No write waits for a count of much more than keysAtOnce.
	keysAtOnce = 2048
)

// Count returns how many actors there are, and counts about most of them at most. If there are
// more, it is an estimate: uids are random, so those in the first lots are a fair sample.
// To count them all, etcd would walk millions of keys under the lock that every write needs.
func (r *Registry) Count(ctx context.Context, most int64) (n int64, exact bool, err error) {
	owners := getSpan(prefixed(ownerPrefix))
	owners.GetRequestRange().KeysOnly = true
	resp, err := r.read(ctx, owners)
	if err != nil {
		return 0, false, err
	}
	templates := make([]actor.UID, len(all(resp, 0)))
	for i, kv := range all(resp, 0) {
		copy(templates[i][:], kv.Key[len(ownerPrefix):])
	}
	first, err := r.countLots(ctx, templates, 0, firstLots)
	if err != nil {
		return 0, false, err
	}
	fit := func(keys int64) int { // so many lots hold no more than keys
		some := lots
		for some > firstLots && first*int64(some/firstLots) > keys {
			some /= 2
		}
		return some
	}
	sample := fit(most)
	for from, step := 0, min(sample, fit(keysAtOnce)); from < sample; from += step {
		counted, err := r.countLots(ctx, templates, from, from+step)
		if err != nil {
			return 0, false, err
		}
		n += counted
	}
	return n * int64(lots/sample), sample == lots, nil
}

// countLots counts the users of templates in the lots from from up to, but not including, to.
func (r *Registry) countLots(ctx context.Context, templates []actor.UID, from, to int) (n int64, err error) {
	lot := func(n int) string { return string(binary.BigEndian.AppendUint16(nil, uint16(n))) }
	for some := range slices.Chunk(templates, maxBatch) {
		ops := make([]*pb.RequestOp, len(some))
		for i, uid := range some {
			s := usersOf(uid)
			if to < lots {
				s.to = s.from + lot(to)
			}
			s.from += lot(from)
			ops[i] = getSpan(s)
			ops[i].GetRequestRange().CountOnly = true
		}
		resp, err := r.run(ctx, ops...) // not in a batch, where a wake's read would wait for it
		if err != nil {
			return 0, err
		}
		for _, counted := range resp.Responses {
			n += counted.GetResponseRange().GetCount()
		}
	}
	return n, nil
}
