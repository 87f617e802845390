package member

import (
	"context"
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

// While a member is missing, so may be the only one that could expose an old disk. Then the clients
// are the witnesses. Each write that they were told of is in the logs of a majority, so if our
// disks are sound, it is in ours or in that of a member that we can reach.

// identity is set, in place of a member's name, to the seen.Point.Registry of this disk.
const identity = "\x00identity"

// learnIdentity notes which registry this is. A restore changes that.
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

// hearing turns clients away, and notes what they have seen.
type hearing struct {
	*grpc.Server

	mu     sync.Mutex
	opened time.Time             // by the first client
	claims map[uint64]seen.Point // the furthest, by registry
}

func (m *Member) hearClients() (*hearing, error) {
	l, err := m.clientListener()
	if err != nil {
		return nil, err
	}
	h := &hearing{claims: map[uint64]seen.Point{}}
	h.Server = grpc.NewServer(grpc.Creds(credentials.NewTLS(m.cfg.Keys.TLS())), grpc.ConnectionTimeout(time.Second),
		grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
			md, _ := metadata.FromIncomingContext(call.Context())
			h.mu.Lock()
			defer h.mu.Unlock()
			if h.opened.IsZero() {
				h.opened = time.Now()
			}
			p := seen.In(md)
			h.claims[p.Registry] = h.claims[p.Registry].Then(p)
			return status.Errorf(codes.Unavailable, "%s is waiting for the other members", m.cfg.Name)
		}))
	go func() { _ = h.Serve(l) }() // until Stop
	return h, nil
}

var (
	errBehind  = errors.New("its log is behind, so the others must elect a leader first")
	errUnheard = errors.New("a member is missing, and no node has called to say how far the log had come")
	errMissed  = errors.New("a node has seen more of the log than any member that is up has, so a disk is old: start the missing member")
)

// logs returns the state of this member's log, and then of each other that answers.
func (m *Member) logs(ctx context.Context, ends bool) (logs []logState, serving bool, err error) {
	own, err := m.describeLog(ctx, ends)
	logs = append(logs, own)
	var mu sync.Mutex
	m.peers.others(func(addr string) {
		var theirs logState
		if m.peers.call(ctx, addr, logPath, logTimeout, ends, &theirs) == nil {
			mu.Lock()
			defer mu.Unlock()
			logs, serving = append(logs, theirs), serving || theirs.Serving
		}
	})
	return logs, serving, err
}

// short returns those of logs that lack something which a client has seen.
func (h *hearing) short(logs []logState) []logState {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(logs), func(log logState) bool {
		// A disk may be too old to know which registry it belongs to.
		return !slices.ContainsFunc(logs, func(of logState) bool { return !log.End.Reaches(h.claims[of.End.Registry]) })
	})
}

// object returns why this member may not start yet, or nil. complete says that the missing members are back.
func (m *Member) object(ctx context.Context, h *hearing, complete bool) error {
	h.mu.Lock()
	heard := complete || !h.opened.IsZero() && time.Since(h.opened) > patience
	h.mu.Unlock()
	logs, serving, err := m.logs(ctx, heard)
	short := h.short(logs)
	switch {
	case err != nil || serving: // they have a quorum without us, and so every write
		return err
	case !heard:
		return errUnheard
	case !slices.Contains(short, logs[0]):
		return nil
	case len(short) == len(m.cfg.Peers): // nothing is left to protect. The nodes will refuse them all
		return nil
	case len(short) == len(logs):
		return errMissed
	}
	// An old disk may be too young for the marks to expose, even once its witness is back. So
	// the short logs must not make a quorum by themselves: the last of them waits for a leader.
	ahead := 0
	for _, log := range short {
		if !log.Condemned && (log.Running || log.Name < m.cfg.Name) {
			ahead++
		}
	}
	if ahead >= len(m.cfg.Peers)/2 || complete && len(logs) < len(m.cfg.Peers) {
		return errBehind
	}
	return nil
}
