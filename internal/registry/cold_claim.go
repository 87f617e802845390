package registry

import (
	"context"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// These keys tell a cluster from a copy of its disks. storage/cold/claim.go has the argument.
const (
	coldClaimKey       = coldPrefix + "claim"     // → the number of the cluster's claim
	coldBeatKey        = coldPrefix + "beat"      // → actor.ColdBeat
	admittedHomePrefix = coldPrefix + "admitted/" // a home → its number
	waitingHomePrefix  = coldPrefix + "waiting/"  // a home → its number
)

func homeKey(prefix string, home uint64) string { return prefix + strconv.FormatUint(home, 10) }

// ColdClaims implements cold.Ledger.
type ColdClaims struct{ r *Registry }

// ColdClaims returns the calls that say which nodes may delete from the cold tier.
func (r *Registry) ColdClaims() ColdClaims { return ColdClaims{r} }

// Standing returns the cluster's claim, or zero if it has none, and whether a home is admitted.
func (c ColdClaims) Standing(ctx context.Context, home uint64) (claim uint64, admitted bool, _ error) {
	resp, err := c.r.read(ctx, get(coldClaimKey), get(homeKey(admittedHomePrefix, home)))
	if err != nil || one(resp, 0) == nil {
		return 0, false, err
	}
	claim, err = decodeJSON[uint64](one(resp, 0))
	return claim, one(resp, 1) != nil, err
}

// Found gives the cluster a claim and its first home, unless it has a claim.
func (c ColdClaims) Found(ctx context.Context, claim, home uint64) error {
	_, err := c.r.txn(ctx, &pb.TxnRequest{
		Compare: when(absent(coldClaimKey)),
		Success: do(put(coldClaimKey, encodeJSON(claim)), put(homeKey(admittedHomePrefix, home), encodeJSON(home))),
	})
	return err
}

// Replace gives the cluster another claim.
func (c ColdClaims) Replace(ctx context.Context, claim uint64) error {
	_, err := c.r.run(ctx, put(coldClaimKey, encodeJSON(claim)))
	return err
}

// Ask adds a home to those that wait to be admitted.
func (c ColdClaims) Ask(ctx context.Context, home uint64) error {
	_, err := c.r.txn(ctx, setIfAbsent(homeKey(waitingHomePrefix, home), string(encodeJSON(home))))
	return err
}

// Succeed admits a home in place of its former number, if that is admitted. It reports whether the home is admitted now.
func (c ColdClaims) Succeed(ctx context.Context, former, home uint64) (admitted bool, _ error) {
	old, key := homeKey(admittedHomePrefix, former), homeKey(admittedHomePrefix, home)
	resp, err := c.r.txn(ctx, &pb.TxnRequest{
		Compare: when(valueIs(old, string(encodeJSON(former)))),
		Success: do(del(old), put(key, encodeJSON(home))),
		Failure: do(get(key)),
	})
	return err == nil && (resp.Succeeded || one(resp, 0) != nil), err
}

// AdmitAll admits every home that waits.
func (c ColdClaims) AdmitAll(ctx context.Context) error {
	resp, err := c.r.read(ctx, getSpan(prefixed(waitingHomePrefix)))
	if err != nil {
		return err
	}
	homes, err := decodeAll(all(resp, 0), decodeJSON[uint64])
	for _, home := range homes {
		_, err := c.r.run(ctx, del(homeKey(waitingHomePrefix, home)), put(homeKey(admittedHomePrefix, home), encodeJSON(home)))
		if err != nil {
			return err
		}
	}
	return err
}

// LastBeat returns the cluster's latest beat, once no rebuild can forget it. It is zero before the first.
func (c ColdClaims) LastBeat(ctx context.Context) (actor.ColdBeat, error) {
	resp, err := c.r.read(ctx, get(coldBeatKey))
	if err != nil || one(resp, 0) == nil {
		return actor.ColdBeat{}, err
	}
	if err := c.r.AwaitRecorded(ctx, one(resp, 0).ModRevision); err != nil {
		return actor.ColdBeat{}, err
	}
	return decodeJSON[actor.ColdBeat](one(resp, 0))
}

// Advance replaces the latest beat if that is still from, and then returns LastBeat.
func (c ColdClaims) Advance(ctx context.Context, from, to actor.ColdBeat) (actor.ColdBeat, error) {
	isLatest := valueIs(coldBeatKey, string(encodeJSON(from)))
	if from == (actor.ColdBeat{}) {
		isLatest = absent(coldBeatKey)
	}
	if _, err := c.r.txn(ctx, &pb.TxnRequest{Compare: when(isLatest), Success: do(put(coldBeatKey, encodeJSON(to)))}); err != nil {
		return actor.ColdBeat{}, err
	}
	return c.LastBeat(ctx)
}
