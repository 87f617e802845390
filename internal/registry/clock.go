package registry

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Clock is the cluster's service clock. It counts only time in which the cluster served, and no
// machine's wall clock has a part in that count. Package timer advances it.
type Clock struct {
	// Now never falls.
	Now time.Duration
	// Proposed is the count of the node that wrote last. Now follows it only as far as another node has counted too.
	Proposed   time.Duration
	ProposedBy string
}

// ServiceClock has the calls that read and advance the cluster's Clock.
type ServiceClock struct{ r *Registry }

// ServiceClock returns the calls for the service clock.
func (r *Registry) ServiceClock() ServiceClock { return ServiceClock{r} }

func decodeClock(row *mvccpb.KeyValue) (Clock, error) {
	if row == nil {
		return Clock{}, nil
	}
	return kv.DecodeJSON[Clock](row)
}

// Now reads the service clock.
func (c ServiceClock) Now(ctx context.Context) (time.Duration, error) {
	resp, err := c.r.Read(ctx, kv.Get(schema.ClockKey))
	if err != nil {
		return 0, err
	}
	clock, err := decodeClock(kv.One(resp, 0))
	return clock.Now, err
}

// Advance stores what advance makes of the service clock. advance may be called several times, and may be given its own result.
func (c ServiceClock) Advance(ctx context.Context, advance func(Clock) Clock) error {
	reads := kv.Do(kv.Get(schema.ClockKey))
	resp, err := c.r.Read(ctx, reads...)
	if err != nil {
		return err
	}
	for {
		stored := kv.One(resp, 0)
		clock, err := decodeClock(stored)
		if err != nil {
			return err
		}
		value := kv.EncodeJSON(advance(clock))
		if bytes.Equal(value, stored.GetValue()) {
			return nil
		}
		resp, err = c.r.Write(ctx, schema.ClockKey, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.ClockKey, stored.GetModRevision())),
			Success: kv.Do(kv.Put(schema.ClockKey, value)),
			Failure: reads,
		})
		if err != nil || resp.Succeeded {
			return err
		}
	}
}
