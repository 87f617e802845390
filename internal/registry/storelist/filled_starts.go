package storelist

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// PutFilledStarts records that repair has replaced whatever copies the store servers lacked at these starts.
// That stays true, so a late copy of this write does no harm: it only has repair look again.
func (ss Stores) PutFilledStarts(ctx context.Context, starts actor.StoreStarts) error {
	_, err := ss.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.FilledStartsKey, kv.EncodeJSON(starts)))})
	return err
}

// FilledStarts returns what PutFilledStarts last recorded. It returns none if one of those servers is no longer listed,
// since that one may have come back on an old disk before it was retired.
func (ss Stores) FilledStarts(ctx context.Context) (actor.StoreStarts, error) {
	resp, err := ss.r.Read(ctx, kv.Get(schema.FilledStartsKey), kv.GetSpan(schema.Prefixed(schema.StorePrefix)))
	if err != nil || kv.One(resp, 0) == nil {
		return nil, err
	}
	starts, err := kv.DecodeJSON[actor.StoreStarts](kv.One(resp, 0))
	if err != nil {
		return nil, err
	}
	servers, err := kv.DecodeAll(kv.All(resp, 1), kv.DecodeJSON[actor.StoreServer])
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
