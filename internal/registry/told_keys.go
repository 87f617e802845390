package registry

import (
	"context"
	"crypto/sha256"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Workspace.Callers is bounded, since every call reads it. So each API key that has been told of a rollback also has a row of its own.

func toldKeysOf(uid actor.UID) span { return prefixed(toldKeyPrefix + string(uid[:])) }

func toldKeyOf(uid actor.UID, caller string) string {
	sum := sha256.Sum256([]byte(caller))
	return toldKeysOf(uid).from + string(sum[:16])
}

// NoteKeyTold records a caller's Told, unless the workspace is gone. A late copy may lower the count, which only has it told again.
func (ws Workspaces) NoteKeyTold(ctx context.Context, w Workspace, c Caller) error {
	_, err := ws.r.write(ctx, deletionKey(w.ID), &pb.TxnRequest{
		Compare: when(present(userKey(w.UID))),
		Success: do(put(toldKeyOf(w.UID, c.Key), encodeJSON(c.Told))),
	})
	return err
}

// KeyTold returns what NoteKeyTold has recorded for a Caller.Key, or zero.
func (ws Workspaces) KeyTold(ctx context.Context, w Workspace, key string) (uint64, error) {
	resp, err := ws.r.read(ctx, get(toldKeyOf(w.UID, key)))
	if err != nil || one(resp, 0) == nil {
		return 0, err
	}
	return decodeJSON[uint64](one(resp, 0))
}
