package registry

import (
	"cmp"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// maxSecrets is how many secrets an owner may have, so that no token can fill the registry with them. It is a judgement.
const maxSecrets = 1000

// Secrets has the calls that store encrypted secrets. It implements vault.Registry.
type Secrets struct{ r *Registry }

// Secrets returns the calls for secrets.
func (r *Registry) Secrets() Secrets { return Secrets{r} }

func noSecret(owner, name string) error {
	owner, _ = actor.SplitOwner(owner)
	return actor.Errorf(actor.NotFound, "there is no secret %q of the owner %q: make it with torpor secret set", name, owner)
}

// Get returns a secret as it is now.
func (ss Secrets) Get(ctx context.Context, owner, name string) (actor.StoredSecret, error) {
	resp, err := ss.r.Read(ctx, kv.Get(schema.SecretKey(owner, name)))
	if err != nil {
		return actor.StoredSecret{}, err
	}
	if kv.One(resp, 0) == nil {
		return actor.StoredSecret{}, noSecret(owner, name)
	}
	return kv.DecodeJSON[actor.StoredSecret](kv.One(resp, 0))
}

// Change stores what change makes of a secret, whose Version is zero if it is new. change may be called several times.
func (ss Secrets) Change(ctx context.Context, owner, name string, change func(*actor.StoredSecret) error) (actor.StoredSecret, error) {
	key := schema.SecretKey(owner, name)
	guard := schema.SecretsChangedKey(owner)
	count := kv.GetSpan(schema.SecretsOf(owner))
	count.GetRequestRange().CountOnly = true

	var secret actor.StoredSecret
	for {
		resp, err := ss.r.Run(ctx, kv.Get(key), kv.Get(guard), count)
		if err != nil {
			return secret, err
		}
		stored := kv.One(resp, 0)
		secret = actor.StoredSecret{Secret: actor.Secret{Owner: owner, Name: name}}
		if stored != nil {
			secret, err = kv.DecodeJSON[actor.StoredSecret](stored)
		} else if resp.Responses[2].GetResponseRange().Count >= maxSecrets {
			err = actor.Errorf(actor.Conflict, "the owner %q has %d secrets, which is the limit: delete one first", owner, maxSecrets)
		} else {
			err = cmp.Or(ss.r.CheckRoom(), ss.checkTenantHasRoom(ctx))
		}
		if err != nil {
			return secret, err
		}
		if err := change(&secret); err != nil {
			return secret, ss.r.AwaitOutcome(ctx, err)
		}
		write := kv.Nested(&pb.TxnRequest{Compare: whileTenantLasts(ctx), Success: kv.Do(kv.Put(key, kv.EncodeJSON(secret)))})
		revision, err := ss.r.WriteGuarded(ctx, guard, kv.One(resp, 1).GetModRevision(), write)
		if err == nil {
			err = ss.r.Tenants().checkCaller(ctx)
		}
		if err != nil {
			return secret, err
		}
		if revision != 0 {
			return secret, ss.r.AwaitRecorded(ctx, revision)
		}
	}
}

// Delete removes a secret.
func (ss Secrets) Delete(ctx context.Context, owner, name string) error {
	key := schema.SecretKey(owner, name)
	resp, err := ss.r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	stored := kv.One(resp, 0)
	if stored != nil {
		// The condition keeps a late copy from deleting a newer secret of the same name. If it fails, this one is gone already.
		sameSecret := &pb.Compare{
			Key:         []byte(key),
			Target:      pb.Compare_CREATE,
			TargetUnion: &pb.Compare_CreateRevision{CreateRevision: stored.CreateRevision},
		}
		deletion := &pb.TxnRequest{Compare: kv.When(sameSecret), Success: kv.Do(kv.Del(key), kv.Put(schema.SecretsChangedKey(owner), nil))}
		if _, err := ss.r.txnForCall(ctx, deletion); err != nil {
			return err
		}
	}
	// A repeated call waits too, since the first may have failed before the catalog had the deletion.
	if err := ss.r.AwaitRecorded(ctx, 0); err != nil {
		return err
	}
	if stored == nil {
		return noSecret(owner, name)
	}
	return nil
}

// List returns up to limit of an owner's secrets, whose names follow after.
func (ss Secrets) List(ctx context.Context, owner, after string, limit int) (secrets []actor.StoredSecret, more bool, err error) {
	kvs, more, err := ss.r.Page(ctx, schema.SecretsOf(owner).Beyond(schema.SecretKey(owner, after)), limit)
	if err != nil {
		return nil, false, err
	}
	secrets, err = kv.DecodeAll(kvs, kv.DecodeJSON[actor.StoredSecret])
	return secrets, more, err
}
