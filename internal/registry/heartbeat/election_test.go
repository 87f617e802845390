package heartbeat

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// silent is a registry with one node, of a lease of 5 s, that does not beat.
type silent struct{ ended context.CancelFunc }

func (silent) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte(Prefix + "n"), Value: []byte("5000"), ModRevision: 7}}}, nil
}

func (s silent) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.ended()
	return new(pb.TxnResponse), nil
}

func TestAnElectionCountsAgainstALeaseAndAnOutageDoesNot(t *testing.T) {
	const ms = time.Millisecond
	for leaderless, want := range map[time.Duration]time.Duration{
		500 * ms: 5000 * ms, 2000 * ms: 6000 * ms, 3000 * ms: 8000 * ms, time.Minute: time.Minute + 5000*ms,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, ended := context.WithTimeout(t.Context(), time.Hour)
			defer ended()
			began := time.Now()
			Expire(ctx, silent{ended}, func() bool { return time.Since(began) > leaderless })
			if got := time.Since(began); got < want || got > want+scanEvery {
				t.Errorf("with no leader for %v, the lease ended after %v, want %v", leaderless, got, want)
			}
		})
	}
}
