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

// Prefix begins the key of every heartbeat.
const Prefix = "h/"

const (
	prefix, prefixEnd = Prefix, "h0"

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
	revision    int64 // of the last beat
	length, ttl time.Duration
}

// inherited is how much of a silence counts with a member that has just been elected. A node may have died with the old leader,
// and its actors should not wait for the election and then for a whole lease. But a live node could not beat meanwhile
// either, so it keeps four fifths of its time, and all of it after an outage, when the registry is the likelier culprit.
func (s silence) inherited() time.Duration {
	if s.length > s.ttl/2 {
		return 0
	}
	return min(s.length, s.ttl/5)
}

// Expire ends overdue leases while leads says so, until ctx ends. Otherwise it only listens.
func Expire(ctx context.Context, s Server, leads func() bool) {
	tick := time.NewTicker(scanEvery)
	defer tick.Stop()
	var silences map[string]silence
	for last, led := time.Now(), false; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-tick.C:
		}
		step := min(time.Since(last), maxStep)
		leading := leads()
		if leading && !led {
			for key, quiet := range silences {
				quiet.length = quiet.inherited()
				silences[key] = quiet
			}
		}
		last, led = time.Now(), leading
		silences = scan(ctx, s, silences, step, leading)
	}
}

func scan(ctx context.Context, s Server, before map[string]silence, step time.Duration, leading bool) map[string]silence {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	// The leader's read needs a quorum, as a beat does. Without one, silence means nothing.
	beats, err := s.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(prefixEnd), Serializable: !leading})
	if err != nil {
		return before
	}
	now := make(map[string]silence, len(beats.Kvs))
	for _, beat := range beats.Kvs {
		ms, _ := strconv.ParseInt(string(beat.Value), 10, 64)
		key, quiet := string(beat.Key[len(prefix):]), silence{revision: beat.ModRevision, ttl: time.Duration(ms) * time.Millisecond}
		if was := before[key]; was.revision == beat.ModRevision {
			quiet.length = was.length + step
		}
		now[key] = quiet
		if leading && quiet.length >= quiet.ttl {
			unchanged := &pb.Compare{Key: beat.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: beat.ModRevision}}
			_, _ = s.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: End(key)}) // or at the next scan
		}
	}
	return now
}
