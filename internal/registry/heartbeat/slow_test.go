package heartbeat

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// slowDisk is a registry with one dead node, in which every call takes seconds.
type slowDisk struct{ ended context.CancelFunc }

func (slowDisk) wait(ctx context.Context) error {
	select {
	case <-time.After(3 * time.Second):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slowDisk) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	beat := &mvccpb.KeyValue{Key: []byte(Prefix + "dead"), Value: []byte("5000"), ModRevision: 7}
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{beat}}, s.wait(ctx)
}

func (s slowDisk) Txn(ctx context.Context, _ *pb.TxnRequest) (*pb.TxnResponse, error) {
	err := s.wait(ctx)
	if err == nil {
		s.ended()
	}
	return new(pb.TxnResponse), err
}

func TestASlowRegistryStillEndsALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, ended := context.WithTimeout(t.Context(), time.Minute)
		defer ended()
		Expire(ctx, slowDisk{ended}, func() bool { return true })
		if ctx.Err() != context.Canceled {
			t.Error("a dead node kept its lease for a minute")
		}
	})
}
