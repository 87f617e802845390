package member

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/registry/seen"
)

// While a member is missing, so may be the only one that could expose an old disk. Then the store is the witness.
// Its catalog says how far the log had come, and nothing is reported as saved before the catalog has it. That entry
// is in the logs of a majority, so if our disks are sound, it is in ours or in that of a member that we can reach.
//
// A member reads the store itself, and also asks its clients to, since it may not know where the store is.
// What a running client has seen of the log is further evidence against a disk, but can never vouch for one.

const (
	// askEvery limits how often a client is asked to read the store, so that a thousand nodes do not all do it.
	askEvery = 100 * time.Millisecond
	// rereadAfter is the pause after a read of the store has failed. Its servers may be starting too.
	rereadAfter = 250 * time.Millisecond
)

// identity is set, in place of a member's name, to the seen.Point.Registry of this disk.
const identity = "\x00identity"

// learnIdentity notes which registry this is. A rebuild changes that.
func (m *Member) learnIdentity(ctx context.Context, s *etcdserver.EtcdServer) {
	found, err := s.KV().Range(ctx, []byte(seen.IdentityKey), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return
	}
	h := fnv.New64a()
	h.Write(found.KVs[0].Value)
	if id := h.Sum64(); m.identity.Swap(id) != id && m.peers != nil {
		if _, err := m.peers.marks.change(identity, func(uint64) uint64 { return id }); err != nil {
			m.cfg.Log.Warn("cannot note the registry's identity", "error", err)
		}
	}
}

// stamp ends each answer with a point that is committed, and is past all that the answer rests on.
func (m *Member) stamp(s *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		resp, err := handle(ctx, req)
		if m.identity.Load() == 0 {
			m.learnIdentity(ctx, s)
		}
		at := seen.Point{Registry: m.identity.Load(), Term: s.Term(), Index: max(s.CommittedIndex(), s.AppliedIndex())}
		_ = grpc.SetTrailer(ctx, metadata.MD{seen.Key: {at.String()}}) // the client has gone
		return resp, err
	}
}

// hearing turns clients away, and gathers evidence of how far the log had come.
type hearing struct {
	server *grpc.Server
	opened time.Time
	// question is random. A client that returns it has read the store since this member stopped.
	question string

	stopReading context.CancelFunc
	reader      sync.WaitGroup

	mu      sync.Mutex
	needed  bool                  // the store's word is needed
	askedAt time.Time             // when a client was last asked for it
	stored  seen.Point            // the furthest that the store has said; zero until it has been heard
	claims  map[uint64]seen.Point // the furthest that a client has seen, by registry
}

func (m *Member) openHearing() (*hearing, error) {
	l, err := m.clientListener()
	if err != nil {
		return nil, err
	}
	h := &hearing{opened: time.Now(), question: rand.Text(), stopReading: func() {}, claims: map[uint64]seen.Point{}}
	h.server = grpc.NewServer(grpc.Creds(credentials.NewTLS(m.cfg.Keys.TLS())), grpc.ConnectionTimeout(time.Second),
		grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
			h.hearClient(call)
			return status.Errorf(codes.Unavailable, "%s is waiting for the other members", m.cfg.Name)
		}))
	go func() { _ = h.server.Serve(l) }() // until close
	return h, nil
}

func (h *hearing) close() {
	h.server.Stop()
	h.stopReading()
	h.reader.Wait()
}

func (h *hearing) hearClient(call grpc.ServerStream) {
	md, _ := metadata.FromIncomingContext(call.Context())
	h.hearStore(seen.AnswerIn(md, h.question))
	h.mu.Lock()
	defer h.mu.Unlock()
	p := seen.In(md)
	h.claims[p.Registry] = h.claims[p.Registry].Then(p)
	if h.needed && h.stored.IsZero() && time.Since(h.askedAt) >= askEvery {
		h.askedAt = time.Now()
		call.SetTrailer(metadata.Pairs(seen.QuestionKey, h.question))
	}
}

// hearStore ignores the zero Point. A store with no catalog says nothing, since the reader may have an old list of servers.
func (h *hearing) hearStore(p seen.Point) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.Compare(h.stored) > 0 {
		h.stored = p
	}
}

// heardStore reports whether the store's word has come. The first call starts to seek it.
func (m *Member) heardStore(ctx context.Context, h *hearing) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.needed && m.cfg.ReadStore != nil {
		ctx, h.stopReading = context.WithCancel(ctx)
		h.reader.Go(func() { m.readStore(ctx, h) })
	}
	h.needed = true
	return !h.stored.IsZero()
}

// readStore tries until it has the store's word, or ctx ends.
func (m *Member) readStore(ctx context.Context, h *hearing) {
	warned := time.Now()
	for {
		p, err := m.cfg.ReadStore(ctx)
		if err == nil && !p.IsZero() {
			h.hearStore(p)
			return
		}
		if !sleep(ctx, rereadAfter) {
			return
		}
		if err != nil && time.Since(warned) > 5*time.Second {
			warned = time.Now()
			m.cfg.Log.Warn("this registry member cannot read the store, but a node may", "error", err)
		}
	}
}

var (
	errTooFew  = errors.New("too few members have answered")
	errBehind  = errors.New("its log is behind, so the others must elect a leader first")
	errUnheard = errors.New("a member is missing, and the store has not said how far the log had come: start the store, and a node")
	errMissed  = errors.New("the store or a node has seen more of the log than any member that is up has, so a disk is old: " +
		"start the missing member. If it is lost for good, start an empty one in its place, and run `torpor registry rebuild`")
)

// committed returns the points of the log that the store and the clients know of.
func (h *hearing) committed(logs []logState) []seen.Point {
	h.mu.Lock()
	defer h.mu.Unlock()
	points := []seen.Point{h.stored}
	// A disk may be too old to know which registry it belongs to, so each log is held to the claims about every other.
	for _, log := range logs {
		points = append(points, h.claims[log.End.Registry])
	}
	return points
}

// shortLogs returns those of logs that lack one of the committed points, or something that another of them has committed.
func shortLogs(logs []logState, committed []seen.Point) (short []logState) {
	for _, log := range logs {
		if !log.Condemned {
			committed = append(committed, seen.Point{Index: log.Committed})
		}
	}
	for _, log := range logs {
		if slices.ContainsFunc(committed, func(p seen.Point) bool { return !log.End.Reaches(p) }) {
			short = append(short, log)
		}
	}
	return short
}

// object returns why this member may not start yet, or nil.
//
// Preconditions: a majority has given t, and it does not expose this member.
func (m *Member) object(ctx context.Context, h *hearing, t testimony) error {
	p := m.peers
	// The members that are missing, and the nodes that still run, get a moment to speak.
	mayDoWithout := func() error {
		heard := m.heardStore(ctx, h)
		if time.Since(h.opened) < patience {
			return errTooFew
		} else if !heard {
			return errUnheard
		}
		return nil
	}
	var objection error
	if !p.complete(t) {
		objection = mayDoWithout()
	}
	if objection == errTooFew {
		return objection
	}
	others := p.otherLogs(ctx, func(name string) bool { return slices.Contains(t.heard, name) }, objection == nil)
	if slices.ContainsFunc(others, func(log logState) bool { return log.Serving }) {
		return nil // they have a quorum without us, and so every write
	}
	if len(others)+1 < len(m.cfg.Peers) && objection == nil {
		objection = mayDoWithout()
	}
	if objection != nil {
		return objection
	}
	if len(others)+1 <= len(m.cfg.Peers)/2 {
		return errTooFew
	}
	own, err := m.describeLog(ctx, true)
	if err != nil {
		return err
	}
	logs := append([]logState{own}, others...)
	if err := m.objectToShortLogs(logs, h.committed(logs)); err != nil {
		return err
	}
	p.voting.Store(true) // before an absent member can hear of its absence: see wentOn
	if err := p.recordAbsences(ctx, logs); err != nil {
		p.voting.Store(false)
		return err
	}
	return nil
}

// objectToShortLogs keeps the logs that lack a committed entry from making a quorum by themselves. logs[0] is this member's.
func (m *Member) objectToShortLogs(logs []logState, committed []seen.Point) error {
	short := shortLogs(logs, committed)
	if len(short) == len(m.cfg.Peers) {
		// Waiting can bring nothing back. The members need only agree, and the nodes will refuse them until a rebuild.
		short = shortLogs(logs, nil)
	}
	switch {
	case !slices.Contains(short, logs[0]):
		return nil
	case len(short) == len(logs):
		return errMissed
	}
	// An old disk may be too young for the marks to expose. So the last of the short logs waits for a leader.
	ahead := 0
	for _, log := range short {
		if !log.Condemned && (log.Running || log.Name < m.cfg.Name) {
			ahead++
		}
	}
	if ahead >= len(m.cfg.Peers)/2 {
		return errBehind
	}
	return nil
}
