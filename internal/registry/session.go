package registry

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/actor"
)

var errDisplaced = errors.New("another process has joined under this node's name: stop one of them")

// Session is a node's lease. To everyone else, a node has a lease while its key exists.
type Session struct {
	r    *Registry
	node actor.Node
	ttl  time.Duration

	missing chan struct{} // tells keep to take a new lease now
	stop    context.CancelFunc
	done    chan struct{}

	mu     sync.Mutex
	lease  int64
	since  int64 // the revision at which the key was put; 0 while it is missing
	lapsed time.Time
}

// Join announces a node, displaces an earlier boot of the same name, and keeps its lease alive.
// If the lease runs out, the same Holder takes a new one. ctx bounds only the call.
// ttl is rounded up to whole seconds.
func (r *Registry) Join(ctx context.Context, n actor.Node, ttl time.Duration) (*Session, error) {
	s := &Session{r: r, node: n, ttl: max(ttl, time.Second), missing: make(chan struct{}, 1), done: make(chan struct{})}
	if err := s.take(ctx, true); err != nil {
		return nil, fmt.Errorf("join the cluster as %s: %w", n.Node, err)
	}
	ctx, s.stop = context.WithCancel(r.life)
	r.session.Store(s)
	r.wg.Go(func() { s.keep(ctx) })
	return s, nil
}

// take puts the node's key under a new lease. Only the first may displace
// another boot, or a stalled process would push out its successor on waking.
func (s *Session) take(ctx context.Context, displace bool) error {
	key, boots := nodeKey(s.node.Holder), bootsOf(s.node.Node)
	lower, higher := span{boots.from, key}, boots.beyond(key)
	for {
		grant, err := call(ctx, s.r.pool, func(ctx context.Context, c *grpc.ClientConn) (*pb.LeaseGrantResponse, error) {
			return pb.NewLeaseClient(c).LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(math.Ceil(s.ttl.Seconds()))})
		})
		if err != nil {
			return err
		}
		announce := put(key, encodeJSON(s.node))
		announce.GetRequestPut().Lease = grant.ID
		txn := &pb.TxnRequest{Success: do(announce, delSpan(lower), delSpan(higher))}
		if !displace {
			txn.Compare = when(empty(lower), empty(higher))
		}
		resp, err := s.r.txn(ctx, txn)
		switch {
		case status.Code(err) == codes.NotFound: // the lease has run out already
			continue
		case err != nil:
			return err
		case !resp.Succeeded:
			return errDisplaced
		}
		s.mu.Lock()
		s.lease, s.since = grant.ID, resp.Header.Revision
		if !s.lapsed.IsZero() {
			s.lapsed = time.Now()
		}
		s.mu.Unlock()
		return nil
	}
}

func (s *Session) keep(ctx context.Context) {
	defer close(s.done)
	tick := time.NewTicker(s.ttl / 8)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-s.missing:
		}
		if s.renew(ctx) || ctx.Err() != nil {
			continue
		}
		if err := s.take(ctx, false); err == nil {
			s.r.log.Warn("this node's lease ran out, and it has taken a new one")
		} else if ctx.Err() == nil {
			s.r.log.Error("this node has no lease", "error", err)
			sleep(ctx, s.ttl/2)
		}
	}
}

// renew extends the lease. It returns false if the node needs a new one.
func (s *Session) renew(ctx context.Context) bool {
	s.mu.Lock()
	id, since := s.lease, s.since
	s.mu.Unlock()
	if since == 0 {
		return false
	}
	renewed, err := call(ctx, s.r.pool, func(ctx context.Context, c *grpc.ClientConn) (*pb.LeaseKeepAliveResponse, error) {
		stream, err := pb.NewLeaseClient(c).LeaseKeepAlive(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv has the reason for a failure
		_ = stream.CloseSend()
		return stream.Recv()
	})
	if err == nil && renewed.TTL > 0 {
		// The lease can outlive the key: another boot may have displaced it. A slow answer must not delay the next renewal.
		brief, cancel := context.WithTimeout(ctx, s.ttl/8)
		defer cancel()
		resp, err := s.r.read(brief, get(nodeKey(s.node.Holder)))
		if err != nil || one(resp, 0).GetLease() == id {
			return true
		}
	}
	s.missingAt(since)
	return false
}

// missingAt notes that the node's key was absent at revision.
func (s *Session) missingAt(revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since != 0 && revision >= s.since {
		s.since, s.lapsed = 0, time.Now()
		select {
		case s.missing <- struct{}{}:
		default:
		}
	}
}

// Lapsed returns when the session last found its lease gone; now, if it has none yet; or the zero time.
func (s *Session) Lapsed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == 0 {
		return time.Now()
	}
	return s.lapsed
}

// Leave revokes the lease.
func (s *Session) Leave(ctx context.Context) error {
	s.stop()
	<-s.done
	s.mu.Lock()
	id := s.lease
	s.since = 0
	s.mu.Unlock()
	_, err := call(ctx, s.r.pool, func(ctx context.Context, c *grpc.ClientConn) (*pb.LeaseRevokeResponse, error) {
		return pb.NewLeaseClient(c).LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: id})
	})
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}
