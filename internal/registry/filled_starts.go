package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// PutFilledStarts records that repair has replaced whatever copies the store servers lacked at these starts.
// That stays true, so a late copy of this write does no harm: it only has repair look again.
func (ss Stores) PutFilledStarts(ctx context.Context, starts actor.StoreStarts) error {
	_, err := ss.r.txn(ctx, &pb.TxnRequest{Success: do(put(filledStartsKey, encodeJSON(starts)))})
	return err
}

// FilledStarts returns what PutFilledStarts last recorded. It returns none if one of those servers is no longer listed,
// since that one may have come back on an old disk before it was retired.
func (ss Stores) FilledStarts(ctx context.Context) (actor.StoreStarts, error) {
	resp, err := ss.r.read(ctx, get(filledStartsKey), getSpan(prefixed(storePrefix)))
	if err != nil || one(resp, 0) == nil {
		return nil, err
	}
	starts, err := decodeJSON[actor.StoreStarts](one(resp, 0))
	if err != nil {
		return nil, err
	}
	servers, err := decodeAll(all(resp, 1), decodeJSON[actor.StoreServer])
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, s := range servers {
		listed[s.Addr] = true
	}
	for addr := range starts {
		if !listed[addr] {
			return nil, nil
		}
	}
	return starts, nil
}
