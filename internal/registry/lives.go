package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A token for one actor cannot name that actor's uid, since it may be made before the actor is. It names a life instead.
// A life is a random text that an id gets with its first such token, and that the deletion of an actor of that id removes.
// So the tokens end in the same transaction as their actor, and nothing is left of them that would have to be kept for good.

// olderTokensNoted is the value that Agree has once NoteOlderTokens has finished.
const olderTokensNoted = "older-tokens-noted"

// LifeOf returns the life of the actor that has an id now, or else of the next. It begins that life if need be.
func (ts Tokens) LifeOf(ctx context.Context, id actor.ID) (string, error) {
	for {
		life, begin, err := ts.findLife(ctx, id)
		if err != nil || begin == nil {
			return life, err
		}
		if err := ts.r.CheckRoom(); err != nil {
			return "", err
		}
		if _, err := ts.r.Write(ctx, schema.DeletionKey(id), begin); err != nil {
			return "", err
		}
	}
}

// LifeIfBegun is LifeOf, but writes nothing. If the life has not begun, it returns one that no later call may return.
func (ts Tokens) LifeIfBegun(ctx context.Context, id actor.ID) (string, error) {
	life, _, err := ts.findLife(ctx, id)
	return life, err
}

// findLife returns an id's life. If it has none, it returns a new one, and the transaction that begins that.
func (ts Tokens) findLife(ctx context.Context, id actor.ID) (life string, begin *pb.TxnRequest, _ error) {
	key := schema.LifeKey(id)
	tombstone := schema.DeletionKey(id)
	resp, err := ts.r.Read(ctx, kv.Get(key), kv.Get(tombstone), kv.Get(schema.OlderLifeKey(id)), kv.Get(schema.RecordKey(id)))
	if err != nil {
		return "", nil, err
	}
	if begun := kv.One(resp, 0); begun != nil {
		return string(begun.Value), nil, nil
	}
	// A token or an actor from an older release may name its secrets with no life.
	isOlder := kv.One(resp, 2) != nil
	if row := kv.One(resp, 3); row != nil {
		rec, err := decodeRecord(row)
		if err != nil {
			return "", nil, err
		}
		isOlder = isOlder || rec.Born == 0
	}
	life = token.NewLife()
	if isOlder {
		life = token.NewFirstLife()
	}
	// Without the tombstone, a late copy could bring back a life that has ended.
	unborn := kv.When(kv.Absent(key), kv.Unchanged(tombstone, kv.One(resp, 1).GetModRevision()))
	return life, &pb.TxnRequest{Compare: unborn, Success: kv.Do(kv.Put(key, []byte(life)))}, nil
}

// lifeKeyOf returns the key that has g.Life as its value for as long as g holds.
func lifeKeyOf(g token.Grant) string {
	if g.Life == "" {
		return schema.OlderLifeKey(actor.ID(g.Name))
	}
	return schema.LifeKey(actor.ID(g.Name))
}

// ActorOf returns the actor that a token for one actor is for, if that exists yet. The error is Unauthenticated once it has been deleted.
func (ts Tokens) ActorOf(ctx context.Context, g token.Grant) (_ actor.UID, exists bool, _ error) {
	id := actor.ID(g.Name)
	resp, err := ts.r.Read(ctx, kv.Get(lifeKeyOf(g)), kv.Get(schema.RecordKey(id)))
	if err != nil {
		return actor.UID{}, false, err
	}
	if life := kv.One(resp, 0); life == nil || string(life.Value) != g.Life {
		return actor.UID{}, false, actor.Errorf(actor.Unauthenticated, "the token has ended, since actor %q has been deleted", id)
	}
	if kv.One(resp, 1) == nil {
		return actor.UID{}, false, nil
	}
	rec, err := decodeRecord(kv.One(resp, 1))
	return rec.UID, true, err
}

// endLife returns the writes that end the tokens for one actor, and keep a snapshot of its name from the tokens of the next.
func endLife(id actor.ID) []*pb.RequestOp {
	outlive := &pb.TxnRequest{
		Compare: kv.When(kv.Present(schema.TemplatePrefix + string(id))),
		Success: kv.Do(kv.Put(schema.OutlivedKey(string(id)), nil)),
	}
	return kv.Do(kv.Del(schema.LifeKey(id)), kv.Del(schema.OlderLifeKey(id)), kv.Nested(outlive))
}

type contextToken struct{}

// ForToken returns the context for a call that has g. If g is for one actor, the call creates actors and deletes templates only
// while that actor's life lasts, and cannot use or delete the snapshot of an earlier one.
// Only an admin can use another owner's private template.
func ForToken(ctx context.Context, g token.Grant) context.Context {
	return context.WithValue(ctx, contextToken{}, g)
}

// ForTokenOf returns ctx, with the token that call has from ForToken.
func ForTokenOf(ctx, call context.Context) context.Context {
	return context.WithValue(ctx, contextToken{}, call.Value(contextToken{}))
}

// tokenOfOneActor returns what was given to ForToken, if that was for one actor.
func tokenOfOneActor(ctx context.Context) (token.Grant, bool) {
	g, ok := ctx.Value(contextToken{}).(token.Grant)
	return g, ok && (g.ForOneLife || g.Life != "")
}

// isAdmins reports whether a call is an admin's, or Torpor's own.
func isAdmins(ctx context.Context) bool {
	g, ok := ctx.Value(contextToken{}).(token.Grant)
	return !ok || g.Admin()
}

// checkSnapshot refuses a token for one actor the snapshot of its name, if that was made of or for an earlier actor of the id.
func (r *Registry) checkSnapshot(ctx context.Context, t actor.Template) error {
	g, ok := tokenOfOneActor(ctx)
	if !ok || !t.Snapshot {
		return nil
	}
	uid, _, err := r.Tokens().ActorOf(ctx, g)
	if err != nil {
		return err
	}
	resp, err := r.Read(ctx, kv.Get(schema.OutlivedKey(t.Name)))
	if err != nil {
		return err
	}
	ofAnEarlierActor := string(t.Of) == g.Name && t.Origin.Source != uid // An older release left no mark at a deletion.
	if kv.One(resp, 0) != nil || ofAnEarlierActor {
		return actor.Errorf(actor.Forbidden, "snapshot %q belongs to an earlier actor of that id: use an admin's token, or a prefix's", t.Name)
	}
	return nil
}

// NoteOlderTokens gives a life to the tokens and secrets that are from before they had one. It does that once for the cluster,
// and must have returned before this node serves a client.
func (ts Tokens) NoteOlderTokens(ctx context.Context) error {
	if err := ts.r.Secrets().noteOlder(ctx); err != nil {
		return err
	}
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
				ops = append(ops, kv.Put(schema.OlderLifeKey(id), nil))
			}
		}
		// Once another node has finished, it may have deleted some of these actors.
		if _, err := ts.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Absent(schema.AgreedPrefix + olderTokensNoted)),
			Success: kv.Folded(ops),
		}); err != nil {
			return err
		}
	}
	_, err := ts.r.Agree(ctx, olderTokensNoted, "yes")
	return err
}
