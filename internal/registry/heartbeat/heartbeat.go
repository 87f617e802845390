// Package heartbeat gives an etcd key a lease: the key lives while its heartbeat is rewritten.
//
// etcd's own leases end by an unconditional revocation. A leader that has been frozen finds them
// all overdue when it thaws, and its successor carries out the revocations. Here a lease ends by a
// compare-and-swap on the heartbeat, which fails if there has been a beat since the leader looked.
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
	// prefixEnd is the first key after all that begin with Prefix.
	prefixEnd = "h0"

	// scanEvery is how often each member reads all the heartbeats. It is a judgement.
	scanEvery = 100 * time.Millisecond
	// maxStep is the most that one scan adds to a silence. Time in which the leader itself stood still counts against no node.
	maxStep = 5 * scanEvery
	// scanTimeout is long because a scan that fails counts for nothing. With a short one, on a slow disk, no lease would ever end.
	scanTimeout = 20 * time.Second
)

// Beat returns the operation that keeps key alive for ttl.
func Beat(key string, ttl time.Duration) *pb.RequestOp {
	put := &pb.PutRequest{Key: []byte(Prefix + key), Value: strconv.AppendInt(nil, ttl.Milliseconds(), 10)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

// End returns the operations that delete key and its heartbeat.
func End(key string) []*pb.RequestOp {
	del := func(key string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
	}
	return []*pb.RequestOp{del(key), del(Prefix + key)}
}

// Server is a member of the registry.
type Server interface {
	Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)
	Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)
}

// silence is how long one key has gone without a beat.
type silence struct {
	revision int64 // revision is that of the last beat.
	length   time.Duration
	ttl      time.Duration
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

// Expire ends overdue leases while leads says that this member is the leader, until ctx ends. Otherwise it only measures silences.
func Expire(ctx context.Context, s Server, leads func() bool) {
	tick := time.NewTicker(scanEvery)
	defer tick.Stop()
	var silences map[string]silence
	lastScan := time.Now()
	wasLeading := false
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-tick.C:
		}
		step := min(time.Since(lastScan), maxStep)
		leading := leads()
		if leading && !wasLeading {
			for key, quiet := range silences {
				quiet.length = quiet.inherited()
				silences[key] = quiet
			}
		}
		lastScan = time.Now()
		wasLeading = leading
		silences = scan(ctx, s, silences, step, leading)
	}
}

// scan adds step to the silence of each key that has had no beat since before. If leading is set, it ends the overdue leases.
func scan(ctx context.Context, s Server, before map[string]silence, step time.Duration, leading bool) map[string]silence {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	// The leader's read needs a quorum, as a beat does. Without one, silence means nothing.
	beats, err := s.Range(ctx, &pb.RangeRequest{Key: []byte(Prefix), RangeEnd: []byte(prefixEnd), Serializable: !leading})
	if err != nil {
		return before
	}
	now := make(map[string]silence, len(beats.Kvs))
	for _, beat := range beats.Kvs {
		ms, _ := strconv.ParseInt(string(beat.Value), 10, 64)
		key := string(beat.Key[len(Prefix):])
		quiet := silence{revision: beat.ModRevision, ttl: time.Duration(ms) * time.Millisecond}
		if was := before[key]; was.revision == beat.ModRevision {
			quiet.length = was.length + step
		}
		now[key] = quiet
		if leading && quiet.length >= quiet.ttl {
			unchanged := &pb.Compare{Key: beat.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: beat.ModRevision}}
			_, _ = s.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: End(key)}) // The next scan tries again.
		}
	}
	return now
}
