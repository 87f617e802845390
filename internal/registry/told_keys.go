package registry

import (
	"context"
	"crypto/sha256"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Workspace.Callers is bounded, since every call reads it. So each API key that has been told of a rollback also has a row of its own.

func toldKeysOf(uid actor.UID) schema.Span {
	return schema.Prefixed(schema.ToldKeyPrefix + string(uid[:]))
}

func toldKeyOf(uid actor.UID, caller string) string {
	sum := sha256.Sum256([]byte(caller))
	return toldKeysOf(uid).From + string(sum[:16])
}

// NoteKeyTold records a caller's Told, unless the workspace is gone. A late copy may lower the count, which only has it told again.
func (ws Workspaces) NoteKeyTold(ctx context.Context, w Workspace, c Caller) error {
	_, err := ws.r.Write(ctx, schema.DeletionKey(w.ID), &pb.TxnRequest{
		Compare: kv.When(kv.Present(schema.UserKey(w.UID))),
		Success: kv.Do(kv.Put(toldKeyOf(w.UID, c.Key), kv.EncodeJSON(c.Told))),
	})
	return err
}

// KeyTold returns what NoteKeyTold has recorded for a Caller.Key, or zero.
func (ws Workspaces) KeyTold(ctx context.Context, w Workspace, key string) (uint64, error) {
	resp, err := ws.r.Read(ctx, kv.Get(toldKeyOf(w.UID, key)))
	if err != nil || kv.One(resp, 0) == nil {
		return 0, err
	}
	return kv.DecodeJSON[uint64](kv.One(resp, 0))
}
