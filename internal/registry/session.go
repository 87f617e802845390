package registry

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/heartbeat"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// beatsPerLease is how many heartbeats a node sends in the time of one lease, so that several may be lost. It is a judgement.
const beatsPerLease = 6

// leastRecovery is the least time for which a session is recovering after it has had no lease. It is a judgement.
const leastRecovery = 2 * time.Second

var errDisplaced = errors.New("another process has joined under this node's name: stop one of them")

var errBuildRetired = errors.New("is retired: install a newer Torpor here")

// Session is a node's lease. A node has a lease while its key exists.
type Session struct {
	// Lapses counts the times that the session found its lease gone.
	Lapses atomic.Int64

	r    *Registry
	node actor.Node // node is what was last announced. Once Join has returned, only keep changes it.
	ttl  time.Duration

	revisions atomic.Pointer[Revisions] // revisions is nil until the node has recorded its start.

	draining atomic.Bool
	stopping atomic.Bool
	wake     chan struct{} // wake tells keep to take a new lease, or to announce a change, now.
	stop     context.CancelFunc
	done     chan struct{} // done is closed when keep has returned.

	mu      sync.Mutex
	since   int64     // since is a revision at which the latest lease existed, or 0 once that is known to be gone.
	lapsed  time.Time // lapsed is the last moment at which the session may have had no lease.
	renewed time.Time
	// beatsToRecover is how many more heartbeats must be answered before Recovering may report false.
	beatsToRecover int
}

// Nodes has the calls for the list of nodes, and for their leases.
type Nodes struct{ r *Registry }

// Nodes returns the calls for nodes.
func (r *Registry) Nodes() Nodes { return Nodes{r} }

// Join announces a node, displaces an earlier boot of the same name, and keeps its lease alive.
// If the lease runs out, the same Holder takes a new one. ctx bounds only the call.
func (ns Nodes) Join(ctx context.Context, n actor.Node, ttl time.Duration) (*Session, error) {
	s := &Session{
		r:    ns.r,
		node: n,
		ttl:  max(ttl, 100*time.Millisecond),
		wake: make(chan struct{}, 1),
		done: make(chan struct{}),
	}
	s.draining.Store(n.Draining)
	if err := s.take(ctx, true); err != nil {
		return nil, fmt.Errorf("join the cluster as %s: %w", n.Node, err)
	}
	ctx, s.stop = context.WithCancel(ns.r.Life())
	ns.r.session.Store(s)
	ns.r.Go(func() { s.keep(ctx) })
	return s, nil
}

// NoteStart makes a lasting change that means nothing, so that the catalog gets a segment before the node joins.
func (ns Nodes) NoteStart(ctx context.Context, node string) error {
	_, err := ns.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.JoinedPrefix+node, nil))})
	return err
}

// take takes a lease, by writing the node's key. Only the first take may displace another
// boot, or a stalled process would push out its successor on waking.
func (s *Session) take(ctx context.Context, displace bool) error {
	resp, err := s.r.Read(ctx, s.takeReads()...)
	for err == nil && kv.One(resp, 0) == nil {
		if !displace && len(kv.All(resp, 1)) > 0 {
			return errDisplaced
		}
		if kv.One(resp, 4) != nil { // A retirement knows only of the nodes that have leases.
			return fmt.Errorf("this node's newest sandbox build, %s, %w", s.node.Build, errBuildRetired)
		}
		if _, err := kv.FormatIn(kv.One(resp, 5)); err != nil { // So does an upgrade.
			return err
		}
		if _, err = s.r.Txn(ctx, s.takeTxn(resp, displace)); err == nil {
			resp, err = s.r.Read(ctx, s.takeReads()...)
		}
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.renewed = time.Now()
	s.since = resp.Header.Revision
	if !s.lapsed.IsZero() {
		s.lapsed = time.Now()
		s.beatsToRecover = beatsPerLease
	}
	return nil
}

// takeReads returns the reads that come before takeTxn.
func (s *Session) takeReads() []*pb.RequestOp {
	name := s.node.Node
	return kv.Do(kv.Get(schema.NodeKey(s.node.Holder)), kv.GetSpan(schema.BootsOf(name)), kv.Get(schema.JoinedPrefix+name),
		kv.Get(schema.RejoinedPrefix+name),
		kv.Get(schema.RetiredPrefix+s.node.Build), kv.Get(schema.FormatKey))
}

// takeTxn returns the transaction that takes a lease, unless a boot of this node has joined or left since the reads.
// Only the first take writes a lasting key. A later one may go to an old registry, where that could hide a lost write.
func (s *Session) takeTxn(reads *pb.TxnResponse, isFirst bool) *pb.TxnRequest {
	key := schema.NodeKey(s.node.Holder)
	boots := schema.BootsOf(s.node.Node)
	beats := schema.Prefixed(heartbeat.Prefix + boots.From)
	joined := schema.JoinedPrefix + s.node.Node
	rejoined := schema.RejoinedPrefix + s.node.Node
	guard := rejoined
	if isFirst {
		guard = joined
	}
	return &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(joined, kv.One(reads, 2).GetModRevision()), kv.Unchanged(rejoined, kv.One(reads, 3).GetModRevision()),
			kv.Absent(schema.RetiredPrefix+s.node.Build), kv.Unchanged(schema.FormatKey, kv.One(reads, 5).GetModRevision())),
		Success: append(expectation(s.node),
			kv.Put(guard, nil),
			kv.Put(key, kv.EncodeJSON(s.node)),
			heartbeat.Beat(key, s.ttl),
			// These delete the keys of the node's other boots. A heartbeat that stayed would keep their unsaved actors: see Steps.Reap.
			kv.DelSpan(schema.Span{From: boots.From, To: key}),
			kv.DelSpan(boots.Beyond(key)),
			kv.DelSpan(schema.Span{From: beats.From, To: heartbeat.Prefix + key}),
			kv.DelSpan(beats.Beyond(heartbeat.Prefix+key)),
		),
	}
}

// keep sends heartbeats until ctx ends, and takes a new lease whenever the last one has run out.
func (s *Session) keep(ctx context.Context) {
	defer close(s.done)
	// Nothing here waits for a check, so that the lease does not depend on the store. It does no harm in an old registry.
	ctx = kv.EvenInDoubt(ctx)
	key := schema.NodeKey(s.node.Holder)
	var toldLengths []byte
	tick := time.NewTicker(s.ttl / beatsPerLease)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-s.wake:
		}
		beat := &pb.TxnRequest{Compare: kv.When(kv.Present(key)), Success: kv.Do(heartbeat.Beat(key, s.ttl))}
		lengths := s.r.NodeLogs().ownLengths()
		if lengths != nil && !bytes.Equal(lengths, toldLengths) {
			beat.Success = append(beat.Success, kv.Put(schema.LogLengthsKey(s.node.Holder), lengths))
		}
		v := s.revisions.Load()
		if v != nil {
			beat.Success = append(beat.Success, kv.Put(lastBeatKey(schema.StartKey(v.start)), nil))
		}
		// The heartbeat is not sent in a batch, where it would queue behind the node's other work.
		resp, err := s.r.Txn(ctx, beat)
		if err == nil && !resp.Succeeded {
			s.missingAt(resp.Header.Revision)
		} else if err == nil {
			toldLengths = lengths
			s.noteBeat()
			v.noteBeat(resp.Header.Revision)
		}
		if s.hasLease() && err == nil {
			s.announce(ctx)
			continue
		}
		if err = s.take(ctx, false); err == nil {
			s.r.Logger().Warn("this node's lease ran out, and it has taken a new one")
		} else if errors.Is(err, errBuildRetired) || errors.Is(err, actor.ErrTooNew) {
			s.r.Disown(err)
			return
		} else if ctx.Err() == nil {
			s.r.Logger().Error("this node has no lease", "error", err)
			wait.Sleep(ctx, s.ttl/2)
		}
	}
}

// SetDraining has the routers told, soon, whether the node takes new actors.
func (s *Session) SetDraining(on bool) {
	s.draining.Store(on)
	s.wakeKeep()
}

// SetStopping has the other nodes told, soon, that this one has begun to stop.
func (s *Session) SetStopping() {
	s.stopping.Store(true)
	s.wakeKeep()
}

func (s *Session) wakeKeep() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// announce rewrites the node's key if it is out of date, in such a way that a late copy cannot undo a later change.
func (s *Session) announce(ctx context.Context) {
	key := schema.NodeKey(s.node.Holder)
	wanted := s.node
	wanted.Draining, wanted.Stopping = s.draining.Load(), s.stopping.Load()
	if wanted == s.node {
		return
	}
	// After an error, or if the lease is gone, the next heartbeat tries again.
	resp, err := s.r.Read(ctx, kv.Get(key))
	for err == nil && kv.One(resp, 0) != nil {
		resp, err = s.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(key, kv.One(resp, 0).ModRevision)),
			Success: append(expectation(wanted), kv.Put(key, kv.EncodeJSON(wanted))),
			Failure: kv.Do(kv.Get(key)),
		})
		if resp.GetSucceeded() {
			s.node.Draining, s.node.Stopping = wanted.Draining, wanted.Stopping
			return
		}
	}
}

func (s *Session) hasLease() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since != 0
}

// missingAt notes that the node's key was absent at revision.
func (s *Session) missingAt(revision int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since != 0 && revision >= s.since {
		s.since = 0
		s.lapsed = time.Now()
		s.Lapses.Add(1)
		s.wakeKeep()
	}
}

// Lapsed returns the last moment at which the session was without a lease. That is now if
// it has yet to take a new one, and the zero time if it has never found its lease gone.
func (s *Session) Lapsed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.since == 0 {
		return time.Now()
	}
	return s.lapsed
}

// Recovering reports whether the session has lately lost its lease, or has come close to that. Whatever caused that may have
// ended the leases of other nodes too, and those get a lease's time to return. That time is counted in this session's
// heartbeats, so it stands still while the registry or this process does.
func (s *Session) Recovering() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since == 0 || s.beatsToRecover > 0 || s.overdueLocked() || time.Since(s.lapsed) < leastRecovery
}

// Unheard reports whether the session has no lease, or has had no answer to its last two heartbeats.
func (s *Session) Unheard() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since == 0 || time.Since(s.renewed) > s.ttl*5/(2*beatsPerLease)
}

// overdueLocked reports whether the lease has gone unrenewed for so long that the same stall may have ended another node's.
func (s *Session) overdueLocked() bool { return time.Since(s.renewed) > s.ttl*2/3 }

// noteBeat notes that a heartbeat has renewed the lease. A late one does not prolong
// a recovery, or no node would ever be given up while the registry is slow.
func (s *Session) noteBeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.beatsToRecover > 0 {
		s.beatsToRecover--
	} else if s.overdueLocked() {
		s.beatsToRecover = beatsPerLease
	}
	s.renewed = time.Now()
}

// Age returns how long ago the lease was last taken or renewed.
func (s *Session) Age() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.renewed)
}

// ExpireLeases ends every node's lease at once, as a drill, and returns how many there were.
func (ns Nodes) ExpireLeases(ctx context.Context) (int, error) {
	nodes := schema.Prefixed(schema.NodePrefix)
	resp, err := ns.r.Read(ctx, kv.GetSpan(nodes))
	if err != nil {
		return 0, err
	}
	// A late copy of this must spare the leases that the nodes take next.
	old := kv.Modified(nodes.From, pb.Compare_LESS, resp.Header.Revision+1)
	old.RangeEnd = []byte(nodes.To)
	_, err = ns.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(old), Success: kv.Do(kv.DelSpan(nodes))})
	return len(kv.All(resp, 0)), err
}

// EndLease ends the lease of a node whose process has died. If the node lives after all, it takes a new one.
func (ns Nodes) EndLease(ctx context.Context, h actor.Holder) error {
	key := schema.NodeKey(h)
	resp, err := ns.r.Read(ctx, kv.Get(key))
	if err != nil || kv.One(resp, 0) == nil {
		return err
	}
	// A late copy of this must spare that new lease, which has the same key.
	_, err = ns.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, kv.One(resp, 0).ModRevision)), Success: heartbeat.End(key)})
	return err
}

// HasLease reports whether some boot of a node has a lease.
func (ns Nodes) HasLease(ctx context.Context, node string) (bool, error) {
	resp, err := ns.r.Read(ctx, kv.GetSpan(schema.BootsOf(node)))
	return err == nil && len(kv.All(resp, 0)) > 0, err
}

// Leave revokes the lease.
func (s *Session) Leave(ctx context.Context) error {
	s.stop()
	<-s.done
	s.missingAt(math.MaxInt64)
	// Writing the node's joined key keeps a late copy of take from bringing the lease back.
	ops := append(heartbeat.End(schema.NodeKey(s.node.Holder)), kv.Put(schema.JoinedPrefix+s.node.Node, nil))
	if s.stopping.Load() {
		ops = append(ops, noteStopped(s.node))
	}
	_, err := s.r.Txn(ctx, &pb.TxnRequest{Success: ops})
	return err
}

// Count returns how many nodes had a lease when Nodes.Watch last heard. It is zero if nothing watches them.
func (ns Nodes) Count() int { return ns.r.NodeCount() }

// Watch calls fn with all live nodes, sorted by name: once before it returns, and then
// after changes until ctx ends. It does not go quiet behind a frozen member.
func (ns Nodes) Watch(ctx context.Context, fn func([]actor.Node)) error {
	return kv.Watch(ctx, ns.r.Client, schema.Prefixed(schema.NodePrefix), func(nodes []actor.Node) {
		ns.r.SetNodeCount(len(nodes))
		fn(nodes)
	})
}
