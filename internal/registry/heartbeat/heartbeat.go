// Package heartbeat gives an etcd key a lease: the key lives while its heartbeat is rewritten.
//
// etcd's own leases end by an unconditional revocation. A leader that has been
// frozen finds them all overdue when it thaws, and its successor obeys. Here a
// lease ends by a compare-and-swap on the heartbeat, which a stale verdict loses.
package heartbeat

import (
	"context"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	prefix, prefixEnd = "h/", "h0"

	scanEvery = 100 * time.Millisecond
	// maxStep is the most that one scan adds to a silence. Time in which the leader itself stood still is nobody's fault.
	maxStep = 5 * scanEvery
	// scanTimeout is long because a scan that fails counts for nothing. On a slow disk, no lease would ever end.
	scanTimeout = 20 * time.Second
)

// Beat keeps key alive for ttl.
func Beat(key string, ttl time.Duration) *pb.RequestOp {
	put := &pb.PutRequest{Key: []byte(prefix + key), Value: strconv.AppendInt(nil, ttl.Milliseconds(), 10)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

// End deletes key and its heartbeat.
func End(key string) []*pb.RequestOp {
	del := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
	}
	return []*pb.RequestOp{del(key), del(prefix + key)}
}

// Server is a member of the registry.
type Server interface {
	Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)
	Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)
}

type silence struct {
	revision int64 // of the last beat
	length   time.Duration
}

// Expire ends overdue leases while leads says so, until ctx ends. A new leader gives each lease its whole time again.
func Expire(ctx context.Context, s Server, leads func() bool) {
	tick := time.NewTicker(scanEvery)
	defer tick.Stop()
	var silences map[string]silence
	for last := time.Now(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-tick.C:
		}
		step := min(time.Since(last), maxStep)
		if last = time.Now(); leads() {
			silences = scan(ctx, s, silences, step)
		} else {
			silences = nil
		}
	}
}

func scan(ctx context.Context, s Server, before map[string]silence, step time.Duration) map[string]silence {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	// The read needs a quorum, as a beat does. Without one, silence means nothing.
	beats, err := s.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd)})
	if err != nil {
		return before
	}
	now := make(map[string]silence, len(beats.Kvs))
	for _, beat := range beats.Kvs {
		key, quiet := string(beat.Key[len(prefix):]), silence{revision: beat.ModRevision}
		if was := before[key]; was.revision == beat.ModRevision {
			quiet.length = was.length + step
		}
		now[key] = quiet
		if ms, _ := strconv.ParseInt(string(beat.Value), 10, 64); quiet.length.Milliseconds() >= ms {
			unchanged := &pb.Compare{Key: beat.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: beat.ModRevision}}
			_, _ = s.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: End(key)}) // or at the next scan
		}
	}
	return now
}
