package registry

import (
	"context"
	"crypto/rand"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

// A token for one actor cannot name that actor's uid, since it may be made before the actor is. It names a life instead.
// A life is a random text that an id gets with its first such token, and that the deletion of an actor of that id removes.
// So the tokens end in the same transaction as their actor, and nothing is left of them that would have to be kept for good.

// olderTokensNoted is the value that Agree has once NoteOlderTokens has finished.
const olderTokensNoted = "older-tokens-noted"

// LifeOf returns the life for a new token of an id: that of its actor, or of the next that it will have.
func (ts Tokens) LifeOf(ctx context.Context, id actor.ID) (string, error) {
	key := lifeKey(id)
	tombstone := deletionKey(id)
	for {
		resp, err := ts.r.read(ctx, get(key), get(tombstone))
		if err != nil {
			return "", err
		}
		if life := one(resp, 0); life != nil {
			return string(life.Value), nil
		}
		if err := ts.r.CheckRoom(); err != nil {
			return "", err
		}
		// Without the tombstone, a late copy could bring back a life that has ended.
		unborn := when(absent(key), unchanged(tombstone, one(resp, 1).GetModRevision()))
		if _, err := ts.r.write(ctx, tombstone, &pb.TxnRequest{Compare: unborn, Success: do(put(key, []byte(rand.Text())))}); err != nil {
			return "", err
		}
	}
}

// ActorOf returns the actor that a token for one actor is for, if that exists yet. The error is Unauthenticated once it has been deleted.
func (ts Tokens) ActorOf(ctx context.Context, g token.Grant) (_ actor.UID, exists bool, _ error) {
	id := actor.ID(g.Name)
	key := lifeKey(id)
	if g.Life == "" {
		key = olderLifeKey(id)
	}
	resp, err := ts.r.read(ctx, get(key), get(recordKey(id)))
	if err != nil {
		return actor.UID{}, false, err
	}
	if life := one(resp, 0); life == nil || string(life.Value) != g.Life {
		return actor.UID{}, false, actor.Errorf(actor.Unauthenticated, "the token has ended, since actor %q has been deleted", id)
	}
	if one(resp, 1) == nil {
		return actor.UID{}, false, nil
	}
	rec, err := decodeRecord(one(resp, 1))
	return rec.UID, true, err
}

// endLife returns the writes that end the tokens for one actor.
func endLife(id actor.ID) []*pb.RequestOp { return do(del(lifeKey(id)), del(olderLifeKey(id))) }

// NoteOlderTokens gives a life to the tokens that were issued before tokens had one. It does that once for the cluster,
// and must have returned before this node serves a client.
func (ts Tokens) NoteOlderTokens(ctx context.Context) error {
	if done, err := ts.r.Agreed(ctx, olderTokensNoted); err != nil || done != "" {
		return err
	}
	for after, more := "", true; more; {
		var page []Token
		var err error
		if page, more, err = ts.List(ctx, after, keysPerLoad); err != nil {
			return err
		}
		ids := map[actor.ID]bool{} // One transaction must not put a key twice.
		var ops []*pb.RequestOp
		for _, t := range page {
			after = t.Grant.ID()
			if id := actor.ID(t.Grant.Name); t.Grant.Scope == token.ScopeActor && t.Grant.Life == "" && !ids[id] {
				ids[id] = true
				ops = append(ops, put(olderLifeKey(id), nil))
			}
		}
		// Once another node has finished, it may have deleted some of these actors.
		if _, err := ts.r.txn(ctx, &pb.TxnRequest{Compare: when(absent(agreedPrefix + olderTokensNoted)), Success: folded(ops)}); err != nil {
			return err
		}
	}
	_, err := ts.r.Agree(ctx, olderTokensNoted, "yes")
	return err
}
