package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Restored describes the latest restore that a cluster has come from. It is zero if there was none, or none since format 9.
type Restored struct {
	// Name is unique to that restore. Names sort by their times.
	Name string
	// Held is set until an operator releases the cluster. Nothing tells a drill from a recovery, and a drill must not act
	// for the original. So no timer fires meanwhile, and no webhook is called.
	Held bool `json:",omitempty"`
}

// Key returns the key that says so in a restored cluster's catalog.
func (r Restored) Key() kv.Change { return kv.Change{Key: schema.RestoreKey, Value: kv.EncodeJSON(r)} }

// Restored returns the restore that the cluster has come from.
func (r *Registry) Restored(ctx context.Context) (Restored, error) {
	resp, err := r.Read(ctx, kv.Get(schema.RestoreKey))
	if err != nil || kv.One(resp, 0) == nil {
		return Restored{}, err
	}
	return kv.DecodeJSON[Restored](kv.One(resp, 0))
}

// Release ends Restored.Held for good, and reports whether it was set.
func (r *Registry) Release(ctx context.Context) (wasHeld bool, _ error) {
	restored, err := r.Restored(ctx)
	if err == nil && restored.Held {
		_, err = r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.RestoreKey, kv.EncodeJSON(Restored{Name: restored.Name})))})
	}
	if err != nil {
		return false, err
	}
	return restored.Held, r.AwaitRecorded(ctx, 0)
}
