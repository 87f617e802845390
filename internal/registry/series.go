package registry

import (
	"cmp"
	"context"
	"crypto/rand"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A client's attempt at a call can be late, as a copy of a transaction can. Unlike that copy, it would read the registry afresh,
// and so no condition on its target could stop it. Its writes are conditional on its actor.Series instead.

// errSeriesEnded is Unconfirmed, since an earlier write of the same attempt may have been applied.
var errSeriesEnded = actor.Errorf(actor.Unconfirmed, "the call's series has ended, or its token: it is safe to make the same call again")

type contextSeries struct{}

// InSeries returns a context in which actors are created, and secrets, templates and timers are deleted, only while series lasts.
func InSeries(ctx context.Context, series actor.Series) context.Context {
	return context.WithValue(ctx, contextSeries{}, series)
}

// SeriesOf returns what was given to InSeries, or the zero value.
func SeriesOf(ctx context.Context) actor.Series {
	series, _ := ctx.Value(contextSeries{}).(actor.Series)
	return series
}

// Series has the calls for callers' series of requests.
type Series struct{ r *Registry }

// Series returns the calls for series.
func (r *Registry) Series() Series { return Series{r} }

// Current returns the name of a caller's current series.
func (sr Series) Current(ctx context.Context, caller string) (string, error) {
	resp, err := sr.r.Read(ctx, kv.Get(schema.CallerKey(caller)))
	if err != nil {
		return "", err
	}
	return cmp.Or(string(kv.One(resp, 0).GetValue()), actor.FirstSeries), nil
}

// Check returns nil if series is current. If it has ended, the error is Unconfirmed.
func (sr Series) Check(ctx context.Context, series actor.Series) error {
	if series == (actor.Series{}) {
		return nil
	}
	current, err := sr.Current(ctx, series.Caller)
	if err == nil && current != series.Name {
		return errSeriesEnded
	}
	return err
}

// End ends series, unless it has ended already.
func (sr Series) End(ctx context.Context, series actor.Series) error {
	key := schema.CallerKey(series.Caller)
	_, err := sr.r.Write(ctx, key, &pb.TxnRequest{Compare: kv.When(isCurrent(series)), Success: kv.Do(kv.Put(key, []byte(rand.Text())))})
	return err
}

func isCurrent(series actor.Series) *pb.Compare {
	if series.Name == actor.FirstSeries {
		return kv.Absent(schema.CallerKey(series.Caller))
	}
	return kv.ValueIs(schema.CallerKey(series.Caller), series.Name)
}

// writeForCall is write, but it does nothing and returns an error if the series of ctx has ended, or its token's life or tenant.
func (r *Registry) writeForCall(ctx context.Context, batchKey string, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	return ifCurrent(ctx, t, func(t *pb.TxnRequest) (*pb.TxnResponse, error) { return r.Write(ctx, batchKey, t) })
}

// txnForCall is to txn as writeForCall is to write.
func (r *Registry) txnForCall(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	return ifCurrent(ctx, t, func(t *pb.TxnRequest) (*pb.TxnResponse, error) { return r.Txn(ctx, t) })
}

func ifCurrent(ctx context.Context, t *pb.TxnRequest, send func(*pb.TxnRequest) (*pb.TxnResponse, error)) (*pb.TxnResponse, error) {
	conditions := whileTenantLasts(ctx)
	if series := SeriesOf(ctx); series != (actor.Series{}) {
		conditions = append(conditions, isCurrent(series))
	}
	if g, ok := tokenOfOneActor(ctx); ok {
		conditions = append(conditions, kv.ValueIs(lifeKeyOf(g), g.Life))
	}
	if len(conditions) == 0 {
		return send(t)
	}
	resp, err := send(&pb.TxnRequest{Compare: conditions, Success: kv.Do(kv.Nested(t))})
	if err != nil {
		return nil, err
	}
	if !resp.Succeeded {
		return nil, errSeriesEnded
	}
	return kv.InnerOf(resp), nil
}
