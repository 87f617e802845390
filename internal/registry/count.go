package registry

import (
	"context"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// firstShift is the share of the actors, as a power of two, that says how large a share can be afforded.
const firstShift = 10

// Count returns how many actors there are, and counts about most of them at most. If there are
// more, it is an estimate: uids are random, so those that begin with some zero bits are a fair sample.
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
	if n, err = r.countShare(ctx, templates, firstShift); err != nil {
		return 0, false, err
	}
	shift := 0
	for shift < firstShift && n<<firstShift>>shift > most {
		shift++
	}
	n, err = r.countShare(ctx, templates, shift)
	return n << shift, shift == 0, err
}

// countShare counts the users of templates whose uids begin with shift zero bits.
func (r *Registry) countShare(ctx context.Context, templates []actor.UID, shift int) (n int64, err error) {
	for some := range slices.Chunk(templates, maxBatch) {
		ops := make([]*pb.RequestOp, len(some))
		for i, uid := range some {
			s := usersOf(uid)
			if shift > 0 {
				s.to = s.from + string(binary.BigEndian.AppendUint16(nil, 1<<(16-shift)))
			}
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
