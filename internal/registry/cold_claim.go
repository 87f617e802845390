package registry

import (
	"context"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func homeKey(prefix string, home uint64) string { return prefix + strconv.FormatUint(home, 10) }

// ColdClaims implements cold.Ledger.
type ColdClaims struct{ r *Registry }

// ColdClaims returns the calls that say which nodes may delete from the cold tier.
func (r *Registry) ColdClaims() ColdClaims { return ColdClaims{r} }

// Standing returns the cluster's claim, or zero if it has none, and whether a home is admitted.
func (c ColdClaims) Standing(ctx context.Context, home uint64) (claim uint64, admitted bool, _ error) {
	resp, err := c.r.Read(ctx, kv.Get(schema.ColdClaimKey), kv.Get(homeKey(schema.AdmittedHomePrefix, home)))
	if err != nil || kv.One(resp, 0) == nil {
		return 0, false, err
	}
	claim, err = kv.DecodeJSON[uint64](kv.One(resp, 0))
	return claim, kv.One(resp, 1) != nil, err
}

// Found gives the cluster a claim and its first home, unless it has a claim.
func (c ColdClaims) Found(ctx context.Context, claim, home uint64) error {
	_, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Absent(schema.ColdClaimKey)),
		Success: kv.Do(kv.Put(schema.ColdClaimKey, kv.EncodeJSON(claim)), kv.Put(homeKey(schema.AdmittedHomePrefix, home), kv.EncodeJSON(home))),
	})
	return err
}

// Replace gives the cluster another claim.
func (c ColdClaims) Replace(ctx context.Context, claim uint64) error {
	_, err := c.r.Run(ctx, kv.Put(schema.ColdClaimKey, kv.EncodeJSON(claim)))
	return err
}

// Ask adds a home to those that wait to be admitted.
func (c ColdClaims) Ask(ctx context.Context, home uint64) error {
	_, err := c.r.Txn(ctx, kv.SetIfAbsent(homeKey(schema.WaitingHomePrefix, home), string(kv.EncodeJSON(home))))
	return err
}

// Succeed admits a home in place of its former number, if that is admitted. It reports whether the home is admitted now.
func (c ColdClaims) Succeed(ctx context.Context, former, home uint64) (admitted bool, _ error) {
	old, key := homeKey(schema.AdmittedHomePrefix, former), homeKey(schema.AdmittedHomePrefix, home)
	resp, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.ValueIs(old, string(kv.EncodeJSON(former)))),
		Success: kv.Do(kv.Del(old), kv.Put(key, kv.EncodeJSON(home))),
		Failure: kv.Do(kv.Get(key)),
	})
	return err == nil && (resp.Succeeded || kv.One(resp, 0) != nil), err
}

// AdmitAll admits every home that waits.
func (c ColdClaims) AdmitAll(ctx context.Context) error {
	resp, err := c.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.WaitingHomePrefix)))
	if err != nil {
		return err
	}
	homes, err := kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[uint64])
	for _, home := range homes {
		_, err := c.r.Run(ctx, kv.Del(homeKey(schema.WaitingHomePrefix, home)),
			kv.Put(homeKey(schema.AdmittedHomePrefix, home), kv.EncodeJSON(home)))
		if err != nil {
			return err
		}
	}
	return err
}

// LastBeat returns the cluster's latest beat, once no rebuild can forget it. It is zero before the first.
func (c ColdClaims) LastBeat(ctx context.Context) (actor.ColdBeat, error) {
	resp, err := c.r.Read(ctx, kv.Get(schema.ColdBeatKey))
	if err != nil || kv.One(resp, 0) == nil {
		return actor.ColdBeat{}, err
	}
	if err := c.r.AwaitRecorded(ctx, kv.One(resp, 0).ModRevision); err != nil {
		return actor.ColdBeat{}, err
	}
	return kv.DecodeJSON[actor.ColdBeat](kv.One(resp, 0))
}

// Advance replaces the latest beat if that is still from, and then returns LastBeat.
func (c ColdClaims) Advance(ctx context.Context, from, to actor.ColdBeat) (actor.ColdBeat, error) {
	isLatest := kv.ValueIs(schema.ColdBeatKey, string(kv.EncodeJSON(from)))
	if from == (actor.ColdBeat{}) {
		isLatest = kv.Absent(schema.ColdBeatKey)
	}
	if _, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(isLatest),
		Success: kv.Do(kv.Put(schema.ColdBeatKey, kv.EncodeJSON(to))),
	}); err != nil {
		return actor.ColdBeat{}, err
	}
	return c.LastBeat(ctx)
}
