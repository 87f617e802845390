package registry

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/token"
)

// Token is the note that a token was issued. The token itself is stored nowhere.
type Token struct {
	Grant   token.Grant
	Note    string
	Created time.Time
}

// Identity names the cluster. A registry that is rebuilt from the store keeps it, and one that starts afresh has a new one.
func (r *Registry) Identity() string { return r.cluster }

// Tokens has the calls that list and revoke bearer tokens. It implements token.Registry.
type Tokens struct{ r *Registry }

// Tokens returns the calls for bearer tokens.
func (r *Registry) Tokens() Tokens { return Tokens{r} }

// Identity names the cluster whose tokens these are.
func (ts Tokens) Identity() string { return ts.r.Identity() }

// forgetExpired rides on each change to the tokens, so that neither list grows with the cluster's age.
func forgetExpired(prefix string) *pb.RequestOp {
	return delSpan(span{prefix, prefix + token.ForgetHorizon(time.Now())})
}

// Put notes a token, so that it can be listed and revoked.
func (ts Tokens) Put(ctx context.Context, t Token) error {
	id := t.Grant.ID()
	resp, err := ts.r.txn(ctx, &pb.TxnRequest{
		Compare: when(absent(tokenPrefix+id), absent(revokedPrefix+id)),
		Success: do(forgetExpired(tokenPrefix), forgetExpired(revokedPrefix), put(tokenPrefix+id, encodeJSON(t))),
	})
	if err != nil {
		return err
	}
	return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
}

// List returns up to limit of them whose ids follow after. Some may have expired, or descend from one that is revoked.
func (ts Tokens) List(ctx context.Context, after string, limit int) (tokens []Token, more bool, err error) {
	kvs, more, err := ts.r.page(ctx, prefixed(tokenPrefix).beyond(tokenPrefix+after), limit)
	if err != nil {
		return nil, false, err
	}
	tokens, err = decodeAll(kvs, decodeJSON[Token])
	return tokens, more, err
}

// Revoke succeeds too if the token has been revoked before.
func (ts Tokens) Revoke(ctx context.Context, id string) error {
	resp, err := ts.r.txn(ctx, &pb.TxnRequest{
		Compare: when(present(tokenPrefix + id)),
		Success: do(del(tokenPrefix+id), put(revokedPrefix+id, nil), put(revokedChangedKey, nil)),
		Failure: do(get(revokedPrefix + id)),
	})
	if err != nil {
		return err
	}
	if !resp.Succeeded && one(resp, 0) == nil {
		return actor.Errorf(actor.NotFound, "there is no token with the id %.40q: see torpor token list", id)
	}
	return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
}

// Revoked implements token.Registry. If there is no news, it reads one key.
func (ts Tokens) Revoked(ctx context.Context, after int64) (ids []string, upTo int64, err error) {
	resp, err := ts.r.read(ctx, get(revokedChangedKey))
	if err != nil {
		return nil, 0, err
	}
	if upTo = one(resp, 0).GetModRevision(); upTo <= after {
		return nil, after, nil
	}
	var kvs []*mvccpb.KeyValue
	if after > 0 {
		news := getSpan(prefixed(revokedPrefix))
		news.GetRequestRange().MinModRevision = after + 1
		if resp, err = ts.r.run(ctx, news); err != nil {
			return nil, 0, err
		}
		kvs = all(resp, 0)
	}
	for s, more := prefixed(revokedPrefix), after == 0; more; {
		var page []*mvccpb.KeyValue
		if page, more, err = ts.r.page(ctx, s, 5000); err != nil {
			return nil, 0, err
		}
		if kvs = append(kvs, page...); more {
			s = s.beyond(string(page[len(page)-1].Key))
		}
	}
	for _, kv := range kvs {
		ids = append(ids, strings.TrimPrefix(string(kv.Key), revokedPrefix))
	}
	return ids, upTo, nil
}
