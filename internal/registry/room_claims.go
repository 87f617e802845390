package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

const roomClaimsPrefix = upkeepPrefix + "r/" // NAME → the claims of that node, while it has any

// RoomClaims is what one node's saves are waiting for in a full store. It means nothing once that node has lost its lease.
type RoomClaims struct {
	Holder actor.Holder
	Claims []actor.RoomClaim
}

// PutRoomClaims replaces a node's claims.
func (ns Nodes) PutRoomClaims(ctx context.Context, c RoomClaims) error {
	op := del(roomClaimsPrefix + c.Holder.Node)
	if len(c.Claims) > 0 {
		op = put(roomClaimsPrefix+c.Holder.Node, encodeJSON(c))
	}
	_, err := ns.r.txn(ctx, &pb.TxnRequest{Success: do(op)})
	return err
}

// WatchRoomClaims is Nodes.Watch for the nodes' claims.
func (ns Nodes) WatchRoomClaims(ctx context.Context, fn func([]RoomClaims)) error {
	return watch(ctx, ns.r, prefixed(roomClaimsPrefix), fn)
}
