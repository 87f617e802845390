package registry

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// maxTenantTokens is how many tokens that have not expired a tenant may have, so that it cannot fill the registry. It is a judgement.
const maxTenantTokens = 100_000

// unexpiredTokensOf returns the part of a tenant's index that has the tokens which have not expired.
func unexpiredTokensOf(tenantID string) schema.Span {
	index := schema.Prefixed(schema.TenantTokenPrefix + tenantID)
	return schema.Span{From: index.From + token.ExpiryHorizon(time.Now()), To: index.To}
}

// indexForTenant returns the writes that add a token to its tenant's index, if it has a tenant.
func (ts Tokens) indexForTenant(ctx context.Context, g token.Grant) ([]*pb.RequestOp, error) {
	if g.TenantID == "" {
		return nil, nil
	}
	if !isAdmins(ctx) {
		resp, err := ts.r.Run(ctx, countOf(unexpiredTokensOf(g.TenantID)))
		if err != nil {
			return nil, err
		}
		if counted(resp, 0) >= maxTenantTokens {
			return nil, actor.Errorf(actor.OverQuota,
				"tenant %q has made %d tokens that have not expired: give tokens a ttl", g.Tenant, maxTenantTokens)
		}
	}
	index := schema.TenantTokenPrefix + g.TenantID
	return kv.Do(kv.DelSpan(schema.Span{From: index, To: index + token.ForgetHorizon(time.Now())}), kv.Put(index+g.ID(), nil)), nil
}

// ListOfTenant looks at up to limit of a tenant's tokens, and returns those that have not been revoked by their own ids.
// next is where to go on, or is empty at the end.
func (ts Tokens) ListOfTenant(ctx context.Context, tenantID, after string, limit int) (tokens []Token, next string, err error) {
	index := schema.TenantTokenPrefix + tenantID
	rest := unexpiredTokensOf(tenantID)
	rest.From = max(rest.From, rest.Beyond(index+after).From)
	kvs, more, err := ts.r.Page(ctx, rest, limit)
	if err != nil {
		return nil, "", err
	}
	var keys []string
	for _, row := range kvs {
		id := string(row.Key[len(index):])
		keys = append(keys, schema.TokenPrefix+id)
		if more {
			next = id
		}
	}
	if kvs, err = ts.r.readKeys(ctx, keys); err != nil {
		return nil, "", err
	}
	tokens, err = kv.DecodeAll(kvs, kv.DecodeJSON[Token])
	return tokens, next, err
}

// CheckMadeFrom refuses a token that is neither g nor made from it. It accepts any token of g's tenant that has been revoked.
func (ts Tokens) CheckMadeFrom(ctx context.Context, g token.Grant, id string) error {
	resp, err := ts.r.Read(ctx, kv.Get(schema.TenantTokenPrefix+g.TenantID+id), kv.Get(schema.TokenPrefix+id))
	if err != nil {
		return err
	}
	isOurs := kv.One(resp, 0) != nil
	if stored := kv.One(resp, 1); stored != nil {
		t, err := kv.DecodeJSON[Token](stored)
		if err != nil {
			return err
		}
		isOurs = t.Grant.DescendsFrom(g)
	}
	if !isOurs {
		return actor.Errorf(actor.NotFound, "this token has made none with the id %.40q: see torpor token list", id)
	}
	return nil
}

// maxTenantSecrets bounds the secrets of all of a tenant's tokens together, since it can make tokens itself. It is a judgement.
const maxTenantSecrets = 10_000

// checkTenantHasRoom refuses a new secret to a token whose tenant has too many.
func (ss Secrets) checkTenantHasRoom(ctx context.Context) error {
	g, _ := ctx.Value(contextToken{}).(token.Grant)
	if g.Tenant == "" {
		return nil
	}
	ofOwners := func(kind string) *pb.RequestOp {
		return countOf(schema.Prefixed(schema.SecretPrefix + kind + actor.Tenant{Name: g.Tenant}.Prefix()))
	}
	resp, err := ss.r.Run(ctx, ofOwners("prefix:"), ofOwners(actor.ActorOwnerPrefix))
	if err == nil && counted(resp, 0)+counted(resp, 1) >= maxTenantSecrets {
		return actor.Errorf(actor.OverQuota, "tenant %q has %d secrets, which is the limit: delete one first", g.Tenant, maxTenantSecrets)
	}
	return err
}
