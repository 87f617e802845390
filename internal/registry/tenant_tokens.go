package registry

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

// maxTenantTokens is how many tokens that have not expired a tenant may have, so that it cannot fill the registry. It is a judgement.
const maxTenantTokens = 100_000

// unexpiredTokensOf returns the part of a tenant's index that has the tokens which have not expired.
func unexpiredTokensOf(tenantID string) span {
	index := prefixed(tenantTokenPrefix + tenantID)
	return span{index.from + token.ExpiryHorizon(time.Now()), index.to}
}

// indexForTenant returns the writes that add a token to its tenant's index, if it has a tenant.
func (ts Tokens) indexForTenant(ctx context.Context, g token.Grant) ([]*pb.RequestOp, error) {
	if g.TenantID == "" {
		return nil, nil
	}
	if !isAdmins(ctx) {
		resp, err := ts.r.run(ctx, countOf(unexpiredTokensOf(g.TenantID)))
		if err != nil {
			return nil, err
		}
		if counted(resp, 0) >= maxTenantTokens {
			return nil, actor.Errorf(actor.OverQuota,
				"tenant %q has made %d tokens that have not expired: give tokens a ttl", g.Tenant, maxTenantTokens)
		}
	}
	index := tenantTokenPrefix + g.TenantID
	return do(delSpan(span{index, index + token.ForgetHorizon(time.Now())}), put(index+g.ID(), nil)), nil
}

// ListOfTenant looks at up to limit of a tenant's tokens, and returns those that have not been revoked by their own ids.
// next is where to go on, or is empty at the end.
func (ts Tokens) ListOfTenant(ctx context.Context, tenantID, after string, limit int) (tokens []Token, next string, err error) {
	index := tenantTokenPrefix + tenantID
	rest := unexpiredTokensOf(tenantID)
	rest.from = max(rest.from, rest.beyond(index+after).from)
	kvs, more, err := ts.r.page(ctx, rest, limit)
	if err != nil {
		return nil, "", err
	}
	var keys []string
	for _, kv := range kvs {
		id := string(kv.Key[len(index):])
		keys = append(keys, tokenPrefix+id)
		if more {
			next = id
		}
	}
	if kvs, err = ts.r.readKeys(ctx, keys); err != nil {
		return nil, "", err
	}
	tokens, err = decodeAll(kvs, decodeJSON[Token])
	return tokens, next, err
}

// CheckMadeFrom refuses a token that is neither g nor made from it. It accepts any token of g's tenant that has been revoked.
func (ts Tokens) CheckMadeFrom(ctx context.Context, g token.Grant, id string) error {
	resp, err := ts.r.read(ctx, get(tenantTokenPrefix+g.TenantID+id), get(tokenPrefix+id))
	if err != nil {
		return err
	}
	isOurs := one(resp, 0) != nil
	if stored := one(resp, 1); stored != nil {
		t, err := decodeJSON[Token](stored)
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
		return countOf(prefixed(secretPrefix + kind + actor.Tenant{Name: g.Tenant}.Prefix()))
	}
	resp, err := ss.r.run(ctx, ofOwners("prefix:"), ofOwners(actor.ActorOwnerPrefix))
	if err == nil && counted(resp, 0)+counted(resp, 1) >= maxTenantSecrets {
		return actor.Errorf(actor.OverQuota, "tenant %q has %d secrets, which is the limit: delete one first", g.Tenant, maxTenantSecrets)
	}
	return err
}
