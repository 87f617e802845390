package server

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

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/support/handshakes"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// This file decides whether a member may start while another is missing. The missing one may be the only witness that could
// expose an old disk, so the store takes its place. The store's catalog says how far the log had come, and nothing is reported
// as saved before the catalog has it. That entry is in the logs of a majority. So if the disks of the members that are up
// are sound, one of their logs has it.
//
// A member reads the store itself, and also asks its clients to, since it may not know where the store is.
// What a running client has seen of the log can also show that a disk is old, but never that one is sound.

const (
	// askEvery limits how often a client is asked to read the store, so that a thousand nodes do not all do it.
	askEvery = 100 * time.Millisecond
	// rereadAfter is the pause after a read of the store has failed. Its servers may be starting too.
	rereadAfter = 250 * time.Millisecond
)

// learnIdentity notes which registry this is. A rebuild changes that.
func (m *Member) learnIdentity(ctx context.Context, s *etcdserver.EtcdServer) {
	found, err := s.KV().Range(ctx, []byte(logmark.IdentityKey), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return
	}
	h := fnv.New64a()
	h.Write([]byte(logmark.IdentityIn(found.KVs[0].Value)))
	id := h.Sum64()
	changed := m.identity.Swap(id) != id
	if changed && m.group != nil {
		if _, err := m.group.state.change(identityKey, func(uint64) uint64 { return id }); err != nil {
			m.cfg.Log.Warn("cannot note the registry's identity", "error", err)
		}
	}
}

// addLogPoint ends each answer with a point that is committed, and is past all that the answer rests on.
// It adds a name for this run of the server, by which a client can tell a restart from a broken connection.
func (m *Member) addLogPoint(s *etcdserver.EtcdServer, r *run) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		resp, err := handle(ctx, req)
		if m.identity.Load() == 0 {
			m.learnIdentity(ctx, s)
		}
		at := logmark.Point{Registry: m.identity.Load(), Term: s.Term(), Index: max(s.CommittedIndex(), s.AppliedIndex())}
		trailer := metadata.MD{logmark.Key: {at.String()}, logmark.ProcessKey: {r.process}, logmark.StartKey: {*r.latestStart.Load()}}
		if m.full.Load() {
			trailer.Set(logmark.FullKey, "true")
		}
		_ = grpc.SetTrailer(ctx, trailer) // It fails only if the client has gone.
		return resp, err
	}
}

// evidence is what the store and the clients say of how far the log had come.
// It is gathered before etcd starts, by a server on the clients' port that refuses every call.
type evidence struct {
	server *grpc.Server
	opened time.Time
	// question is random. A client that returns it has read the store since this member stopped.
	question string

	stopReading context.CancelFunc
	reader      sync.WaitGroup

	mu         sync.Mutex
	needed     bool                     // needed is set once the store's point is needed.
	askedAt    time.Time                // askedAt is when a client was last asked to read the store.
	stored     logmark.Point            // stored is the furthest point that the store has given. It is zero until the store is read.
	clientsSaw map[uint64]logmark.Point // clientsSaw has the furthest point that a client has seen, for each registry.
}

func (m *Member) gatherEvidence() (*evidence, error) {
	l, err := m.clientListener()
	if err != nil {
		return nil, err
	}
	h := &evidence{
		opened:      time.Now(),
		question:    rand.Text(),
		stopReading: func() {},
		clientsSaw:  map[uint64]logmark.Point{},
	}
	h.server = grpc.NewServer(grpc.Creds(handshakes.Bounded(credentials.NewTLS(m.cfg.Keys.TLS()))), grpc.ConnectionTimeout(time.Second),
		grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
			h.noteClient(call)
			return status.Errorf(codes.Unavailable, "%s is waiting for the other members", m.cfg.Name)
		}))
	go func() { _ = h.server.Serve(l) }() // It serves until close is called.
	return h, nil
}

func (h *evidence) close() {
	h.server.Stop()
	h.stopReading()
	h.reader.Wait()
}

// noteClient takes in what a client's call says, and may ask that client to read the store.
func (h *evidence) noteClient(call grpc.ServerStream) {
	md, _ := metadata.FromIncomingContext(call.Context())
	h.noteStore(logmark.AnswerIn(md, h.question))
	h.mu.Lock()
	defer h.mu.Unlock()
	p := logmark.In(md)
	h.clientsSaw[p.Registry] = h.clientsSaw[p.Registry].Then(p)
	if h.needed && h.stored.IsZero() && time.Since(h.askedAt) >= askEvery {
		h.askedAt = time.Now()
		call.SetTrailer(metadata.Pairs(logmark.QuestionKey, h.question))
	}
}

// noteStore takes in a point that was read from the store. It ignores the zero Point: to find
// no catalog proves nothing, since the reader may have an old list of store servers.
func (h *evidence) noteStore(p logmark.Point) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p.Compare(h.stored) > 0 {
		h.stored = p
	}
}

// hasStorePoint reports whether the store's point is known. The first call starts the search for it.
func (m *Member) hasStorePoint(ctx context.Context, h *evidence) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.needed && m.cfg.ReadStore != nil {
		ctx, h.stopReading = context.WithCancel(ctx)
		h.reader.Go(func() { m.readStore(ctx, h) })
	}
	h.needed = true
	return !h.stored.IsZero()
}

// readStore tries until it has the store's point, or ctx ends.
func (m *Member) readStore(ctx context.Context, h *evidence) {
	warned := time.Now()
	for {
		p, err := m.cfg.ReadStore(ctx)
		if err == nil && !p.IsZero() {
			h.noteStore(p)
			return
		}
		if wait.Sleep(ctx, rereadAfter) != nil {
			return
		}
		if err != nil && time.Since(warned) > 5*time.Second {
			warned = time.Now()
			m.cfg.Log.Warn("this registry member cannot read the store, but a node may", "error", err)
		}
	}
}

var (
	errTooFew       = errors.New("too few members have answered")
	errBehind       = errors.New("its log is behind, so the others must elect a leader first")
	errStoreNotRead = errors.New("a member is missing, and the store has not said how far the log had come: start the store, and a node")
	errLogsShort    = errors.New("the store or a node has seen more of the log than any member that is up has, so a disk is old: " +
		"start the missing member. If it is lost for good, start an empty one in its place, and run `torpor registry rebuild`")
)

// committed returns the points of the log that the store and the clients know of.
func (h *evidence) committed(logs []logState) []logmark.Point {
	h.mu.Lock()
	defer h.mu.Unlock()
	points := []logmark.Point{h.stored}
	// A disk may be too old to know which registry it belongs to, so each log is held to what clients have seen of all their registries.
	for _, log := range logs {
		points = append(points, h.clientsSaw[log.End.Registry])
	}
	return points
}

// shortLogs returns those of logs that lack one of the committed points, or something that another of them has committed.
func shortLogs(logs []logState, committed []logmark.Point) (short []logState) {
	for _, log := range logs {
		if !log.Stale {
			committed = append(committed, logmark.Point{Index: log.Committed})
		}
	}
	for _, log := range logs {
		if slices.ContainsFunc(committed, func(p logmark.Point) bool { return !log.End.Reaches(p) }) {
			short = append(short, log)
		}
	}
	return short
}

// checkLogs returns why this member may not start yet, or nil.
//
// Preconditions: t has the replies of a majority, and they do not show this member's disk to be old.
func (m *Member) checkLogs(ctx context.Context, h *evidence, t replies) error {
	g := m.group
	// checkWithoutAll returns why this member may not do without the missing ones. They, and the nodes that still run,
	// first get a moment to speak. After that, the store must have been read.
	checkWithoutAll := func() error {
		storeWasRead := m.hasStorePoint(ctx, h)
		if time.Since(h.opened) < waitForAll {
			return errTooFew
		}
		if !storeWasRead {
			return errStoreNotRead
		}
		return nil
	}
	var obstacle error
	if !g.complete(t) {
		obstacle = checkWithoutAll()
	}
	if obstacle == errTooFew {
		return obstacle
	}
	answered := func(name string) bool { return slices.Contains(t.heard, name) }
	needEnds := obstacle == nil
	others := g.otherLogs(ctx, answered, needEnds)
	if err := m.checkAcknowledged(ctx, others); err != nil {
		return err
	}
	if anyServes(others) {
		return nil // The others have a quorum without this member, and so they have every write.
	}
	if len(others)+1 < len(m.cfg.Peers) && obstacle == nil {
		obstacle = checkWithoutAll()
	}
	if obstacle != nil {
		return obstacle
	}
	if len(others)+1 <= len(m.cfg.Peers)/2 {
		return errTooFew
	}
	own, err := m.describeLog(ctx, true)
	if err != nil {
		return err
	}
	logs := append([]logState{own}, others...)
	if err := m.checkShortLogs(logs, h.committed(logs)); err != nil {
		return err
	}
	// This must be set before an absent member can hear of its absence: see wentOn.
	g.voting.Store(true)
	if err := g.recordAbsences(ctx, logs); err != nil {
		g.voting.Store(false)
		return err
	}
	return nil
}

// checkShortLogs keeps the logs that lack a committed entry from making a quorum by themselves. logs[0] is this member's.
func (m *Member) checkShortLogs(logs []logState, committed []logmark.Point) error {
	short := shortLogs(logs, committed)
	if len(short) == len(m.cfg.Peers) {
		// Waiting can bring nothing back. The members need only agree, and the nodes will refuse them until a rebuild.
		short = shortLogs(logs, nil)
	}
	switch {
	case !slices.Contains(short, logs[0]):
		return nil
	case len(short) == len(logs):
		return errLogsShort
	}
	// An old disk may be too recent for the counters to expose. So the last of the short logs waits for a leader.
	ahead := 0
	for _, log := range short {
		if !log.Stale && (log.Running || log.Name < m.cfg.Name) {
			ahead++
		}
	}
	if ahead >= len(m.cfg.Peers)/2 {
		return errBehind
	}
	return nil
}
