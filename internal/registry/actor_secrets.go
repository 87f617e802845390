package registry

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// olderSecretsNoted is the value that Agree has once noteOlder has finished.
const olderSecretsNoted = "older-secrets-noted"

// ofActors returns a page of the secrets whose owners are actors. next is where to go on, or is empty at the end.
func (ss Secrets) ofActors(ctx context.Context, after string, limit int) (page []actor.StoredSecret, next string, err error) {
	const prefix = schema.SecretPrefix + actor.ActorOwnerPrefix
	kvs, more, err := ss.r.Page(ctx, schema.Prefixed(prefix).Beyond(prefix+after), limit)
	if err != nil {
		return nil, "", err
	}
	if more {
		next = string(kvs[len(kvs)-1].Key[len(prefix):])
	}
	page, err = kv.DecodeAll(kvs, kv.DecodeJSON[actor.StoredSecret])
	return page, next, err
}

func actorOfSecret(s actor.StoredSecret) actor.ID {
	return actor.ID(strings.TrimPrefix(s.Shown().Owner, actor.ActorOwnerPrefix))
}

// OfDeletedActors looks at up to limit secrets, and returns those whose actors have been deleted. next is as in ofActors.
func (ss Secrets) OfDeletedActors(ctx context.Context, after string, limit int) (secrets []actor.Secret, next string, err error) {
	page, next, err := ss.ofActors(ctx, after, limit)
	secrets = []actor.Secret{}
	for _, s := range page {
		id := actorOfSecret(s)
		life, err := ss.r.Tokens().LifeIfBegun(ctx, id)
		if err != nil {
			return nil, "", err
		}
		if s.Owner != vault.OwnerOf(token.Grant{Scope: token.ScopeActor, Name: string(id), Life: life}) {
			secrets = append(secrets, s.Shown())
		}
	}
	return secrets, next, err
}

// noteOlder begins a first life for each id that has secrets from an older release, so that its next deletion parts it from them.
func (ss Secrets) noteOlder(ctx context.Context) error {
	if done, err := ss.r.Agreed(ctx, olderSecretsNoted); err != nil || done != "" {
		return err
	}
	for after := ""; ; {
		page, next, err := ss.ofActors(ctx, after, keysPerLoad)
		if err != nil {
			return err
		}
		ids := map[actor.ID]bool{} // One transaction must not put a key twice.
		var ops []*pb.RequestOp
		for _, s := range page {
			if id := actorOfSecret(s); s.Shown().Life == actor.FirstLife && !ids[id] {
				ids[id] = true
				ops = append(ops, kv.Nested(kv.SetIfAbsent(schema.LifeKey(id), token.NewFirstLife())))
			}
		}
		// Once another node has finished, it may have deleted some of these actors.
		if _, err := ss.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Absent(schema.AgreedPrefix + olderSecretsNoted)),
			Success: kv.Folded(ops),
		}); err != nil {
			return err
		}
		if next == "" {
			_, err := ss.r.Agree(ctx, olderSecretsNoted, "yes")
			return err
		}
		after = next
	}
}
