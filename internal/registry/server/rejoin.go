package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	readmitPath    = "/torpor/readmit"
	readmitTimeout = 3 * time.Second
	// waitForAll is how long a member waits for all the others before a majority will do.
	waitForAll = 1500 * time.Millisecond
)

var errRejoin = errors.New("it must join afresh")

// prepareStart decides whether this member carries on, founds the registry or joins it afresh, and sets cfg for that.
func (m *Member) prepareStart(ctx context.Context, cfg *config.ServerConfig) error {
	if err := m.showAwaitsReadmission(false); err != nil {
		return err
	}
	g := m.group
	counter, err := g.state.get(m.cfg.Name)
	if err != nil {
		return err
	}
	hasLog := wal.Exist(cfg.WALDir())
	t, err := m.awaitStartCheck(ctx, counter, hasLog)
	if err != nil {
		return err
	}
	stale, err := g.state.get(staleKey)
	if err != nil {
		return err
	}
	neverStarted := counter == 0
	sound := stale == 0 && t.highest <= counter && !g.outvoted(t)
	if sound && hasLog {
		cfg.InitialClusterToken = clusterToken(t.ownFounding)
		return nil
	}
	if sound && neverStarted {
		founding, err := g.found(t)
		cfg.InitialClusterToken = clusterToken(founding)
		return err
	}
	m.cfg.Log.Warn("this registry member's disk is empty or old, so it will join afresh", "mark", counter, "witnessed", t.highest)
	return m.rejoin(ctx, cfg, t.highest)
}

// rejoin has the others admit this member under a new id, deletes etcd's data, and sets cfg for joining.
// witnessed is the highest counter that the witnesses have for it.
func (m *Member) rejoin(ctx context.Context, cfg *config.ServerConfig, witnessed uint64) error {
	g := m.group
	if err := g.markStale(); err != nil {
		return err
	}
	if err := m.showAwaitsReadmission(true); err != nil {
		return err
	}
	members, err := g.askToRejoin(ctx)
	if err = errors.Join(err, m.showAwaitsReadmission(false)); err != nil {
		return err
	}
	// A quorum of the others has just agreed to that, so this copy is not the last.
	if err := errors.Join(os.RemoveAll(m.dataDir()), m.emptyAnchor()); err != nil {
		return err
	}
	if err := m.lock.Sync(); err != nil { // This syncs the folder, and so the deletion.
		return err
	}
	// A quorum of the others has answered a moment ago, and this member gets no vote without one, so it can wait for them.
	t, err := g.tellUntil(ctx, 0, func(t replies) bool { return t.replied() > len(g.cfg.Peers)/2 })
	if err != nil {
		return err
	}
	if err := errors.Join(g.adoptFounding(t), g.learnSettled(ctx)); err != nil {
		return err
	}
	// The counter must catch up with every witness, or the new data would look old too.
	witnessed = max(witnessed, g.tell(ctx, 0).highest, 1)
	if _, err := g.state.raise(m.cfg.Name, witnessed); err != nil {
		return err
	}
	cfg.NewCluster = false
	cfg.InitialPeerURLsMap = types.URLsMap{}
	for _, member := range members {
		name := member.ID.String()
		if slices.Equal(member.PeerURLs, cfg.PeerURLs.StringSlice()) {
			name = cfg.Name
		}
		if cfg.InitialPeerURLsMap[name], err = types.NewURLs(member.PeerURLs); err != nil {
			return err
		}
	}
	_, err = g.state.change(staleKey, func(uint64) uint64 { return 0 })
	return err
}

// awaitStartCheck returns once this disk is known to be old, or nothing stands in the way of its member's start.
func (m *Member) awaitStartCheck(ctx context.Context, counter uint64, hasLog bool) (replies, error) {
	h, err := m.gatherEvidence()
	if err != nil {
		return replies{}, err
	}
	defer h.close()
	var next time.Time
	var logged string
	return m.group.tellUntil(ctx, 0, func(t replies) bool {
		if time.Now().Before(next) {
			return false
		}
		began := time.Now()
		obstacle := m.checkStart(ctx, h, t, counter, hasLog)
		next = time.Now().Add(min(4*time.Since(began), logTimeout)) // Reading a log takes a while, so do it less often.
		if obstacle != nil && obstacle != errTooFew && obstacle.Error() != logged {
			logged = obstacle.Error()
			m.cfg.Log.Warn("this registry member cannot start yet", "reason", obstacle)
		}
		return obstacle == nil
	})
}

// checkStart returns why this member must go on waiting. It returns nil if the member can start, or must join afresh.
func (m *Member) checkStart(ctx context.Context, h *evidence, t replies, counter uint64, hasLog bool) error {
	g := m.group
	for _, a := range t.absences {
		if err := m.compare(ctx, a); err != nil {
			return err
		}
	}
	stale, err := g.state.get(staleKey)
	switch {
	case err != nil:
		return err
	case len(t.absences) > 0: // The next round has them dropped.
		return errTooFew
	case t.highest > counter, g.outvoted(t):
		return nil
	case !g.majority(t):
		return errTooFew
	case stale != 0:
		return nil
	case hasLog:
		return m.checkLogs(ctx, h, t)
	case g.complete(t): // Only all the others together can say that a member with no log has never had one.
		return nil
	}
	return errTooFew
}

// askToRejoin asks each other member in turn to call readmit, until the leader does.
func (g *group) askToRejoin(ctx context.Context) (members []*membership.Member, err error) {
	warned := time.Now()
	for wait.Sleep(ctx, 100*time.Millisecond) == nil {
		for name, addr := range g.cfg.Peers {
			if name == g.cfg.Name {
				continue
			}
			if err = g.call(ctx, addr, readmitPath, readmitTimeout, applicant{g.cfg.PeerAddr, g.seed}, &members); err == nil {
				return members, nil
			}
		}
		if time.Since(warned) > 5*time.Second {
			warned = time.Now()
			g.cfg.Log.Warn("waiting for a quorum of the other members; if they are lost too, empty every member's folder, "+
				"start them, and run `torpor registry rebuild`", "error", err)
		}
	}
	return nil, ctx.Err()
}

// applicant is a process that asks to be readmitted.
type applicant struct {
	Addr string
	Seed uint64
}

// readmit removes the applicant's member, and adds it with a new id and no vote. It returns all the members.
func (g *group) readmit(ctx context.Context, a applicant) ([]*membership.Member, error) {
	s := g.etcd.Load()
	if s == nil || s.Leader() != s.MemberID() {
		return nil, errors.New("this member is not the leader")
	}
	// A machine that was given up may return after another has taken its address. The two would remove each other for ever.
	var there witnessReply
	if err := g.call(ctx, a.Addr, witnessPath, witnessTimeout, announcement{Name: g.cfg.Name}, &there); err != nil {
		return nil, err
	}
	if there.Seed != a.Seed {
		return nil, fmt.Errorf("another process has the address %s, so stop this one", a.Addr)
	}
	for _, member := range s.Cluster().Members() {
		if slices.Equal(member.PeerURLs, urls(a.Addr).StringSlice()) {
			if _, err := s.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return nil, err
			}
		}
	}
	now := time.Now()
	return s.AddMember(ctx, *membership.NewMemberAsLearner("", urls(a.Addr), now.Format(time.RFC3339Nano), &now))
}

// promote gets s its vote, which the leader gives once s has caught up.
func (m *Member) promote(ctx context.Context, s *etcdserver.EtcdServer) error {
	for {
		self := s.Cluster().Member(s.MemberID())
		if self != nil && !self.IsLearner {
			return nil
		}
		try, cancel := context.WithTimeout(ctx, readmitTimeout)
		_, _ = s.PromoteMember(try, uint64(s.MemberID())) // The list of members says whether it worked.
		cancel()
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return err
		}
	}
}

// logIsShort is called just before raft ends the process. The disk has gone back by less than the
// counters could show, and the leader did not say so before the start. The next start will rejoin.
func (m *Member) logIsShort() {
	if m.group != nil && m.group.markStale() == nil {
		m.cfg.Log.Error("this registry member's disk is old: start it again, and it will join afresh")
	}
}

// rowIsDamaged is called just before etcd ends the process, which it does before it has used or sent the row.
func (m *Member) rowIsDamaged() {
	if m.group == nil {
		m.cfg.Log.Error("the registry's database is damaged: move its folder aside and start again, and it is rebuilt from the store",
			"folder", m.cfg.Dir)
	} else if m.group.markStale() == nil {
		m.cfg.Log.Error("this registry member's database is damaged: start it again, and it will join afresh")
	}
}
