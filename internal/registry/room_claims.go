package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// RoomClaims is what one node's saves are waiting for in a full store. It means nothing once that node has lost its lease.
type RoomClaims struct {
	Holder actor.Holder
	Claims []actor.RoomClaim
}

// PutRoomClaims replaces a node's claims.
func (ns Nodes) PutRoomClaims(ctx context.Context, c RoomClaims) error {
	op := kv.Del(schema.RoomClaimsPrefix + c.Holder.Node)
	if len(c.Claims) > 0 {
		op = kv.Put(schema.RoomClaimsPrefix+c.Holder.Node, kv.EncodeJSON(c))
	}
	_, err := ns.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(op)})
	return err
}

// WatchRoomClaims is Nodes.Watch for the nodes' claims.
func (ns Nodes) WatchRoomClaims(ctx context.Context, fn func([]RoomClaims)) error {
	return kv.Watch(ctx, ns.r.Client, schema.Prefixed(schema.RoomClaimsPrefix), fn)
}
