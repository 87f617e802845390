package member

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

const (
	readmitPath    = "/torpor/readmit"
	readmitTimeout = 3 * time.Second
	// patience is how long a member waits for all the others before a majority will do.
	patience = 1500 * time.Millisecond
)

var errRejoin = errors.New("it must join afresh")

// settle decides whether this member carries on, founds the registry or joins it afresh, and sets cfg for that.
func (m *Member) settle(ctx context.Context, cfg *config.ServerConfig) error {
	p := m.peers
	mark, err := p.marks.get(m.cfg.Name)
	if err != nil {
		return err
	}
	hasLog := wal.Exist(cfg.WALDir())
	t, err := m.inquire(ctx, mark, hasLog)
	if err != nil {
		return err
	}
	old, err := p.marks.get(condemned)
	if err != nil {
		return err
	}
	if old == 0 && t.highest <= mark && (hasLog || mark == 0) {
		return nil
	}

	m.cfg.Log.Warn("this registry member's disk is empty or old, so it will join afresh", "mark", mark, "witnessed", t.highest)
	if err := p.condemn(); err != nil {
		return err
	}
	members, err := p.askToRejoin(ctx)
	if err != nil {
		return err
	}
	// A quorum of the others has just agreed to that, so this copy is not the last.
	if err := os.RemoveAll(m.dataDir()); err != nil {
		return err
	}
	if err := m.lock.Sync(); err != nil {
		return err
	}
	if _, err := p.marks.raise(m.cfg.Name, max(t.highest, p.tell(ctx, 0).highest, 1)); err != nil {
		return err
	}
	cfg.NewCluster, cfg.InitialPeerURLsMap = false, types.URLsMap{}
	for _, member := range members {
		name := member.ID.String()
		if slices.Equal(member.PeerURLs, cfg.PeerURLs.StringSlice()) {
			name = cfg.Name
		}
		if cfg.InitialPeerURLsMap[name], err = types.NewURLs(member.PeerURLs); err != nil {
			return err
		}
	}
	_, err = p.marks.change(condemned, func(uint64) uint64 { return 0 })
	return err
}

// inquire returns once this disk is known to be old, or there is no objection to its member's start.
func (m *Member) inquire(ctx context.Context, mark uint64, hasLog bool) (testimony, error) {
	h, err := m.openHearing()
	if err != nil {
		return testimony{}, err
	}
	defer h.close()
	var next time.Time
	var logged string
	return m.peers.tellUntil(ctx, 0, func(t testimony) bool {
		if time.Now().Before(next) {
			return false
		}
		began := time.Now()
		objection := m.weigh(ctx, h, t, mark, hasLog)
		next = time.Now().Add(min(4*time.Since(began), logTimeout)) // reading a log takes a while
		if objection != nil && objection != errTooFew && objection.Error() != logged {
			logged = objection.Error()
			m.cfg.Log.Warn("this registry member cannot start yet", "reason", objection)
		}
		return objection == nil
	})
}

// weigh returns why the inquiry must go on, or nil.
func (m *Member) weigh(ctx context.Context, h *hearing, t testimony, mark uint64, hasLog bool) error {
	p := m.peers
	for _, a := range t.absences {
		if err := m.compare(ctx, a); err != nil {
			return err
		}
	}
	old, err := p.marks.get(condemned)
	switch {
	case err != nil:
		return err
	case len(t.absences) > 0: // the next round has them dropped
		return errTooFew
	case t.highest > mark:
		return nil
	case !p.majority(t):
		return errTooFew
	case old != 0:
		return nil
	case hasLog:
		return m.object(ctx, h, t)
	case p.complete(t): // only all the others together can say that a member with no log has never had one
		return nil
	}
	return errTooFew
}

func (p *peers) askToRejoin(ctx context.Context) (members []*membership.Member, err error) {
	for warned := time.Now(); sleep(ctx, 100*time.Millisecond); {
		for name, addr := range p.cfg.Peers {
			if name == p.cfg.Name {
				continue
			}
			if err = p.call(ctx, addr, readmitPath, readmitTimeout, p.cfg.PeerAddr, &members); err == nil {
				return members, nil
			}
		}
		if time.Since(warned) > 5*time.Second {
			warned = time.Now()
			p.cfg.Log.Warn("waiting for a quorum of the other members; if they are lost too, empty every member's folder, "+
				"start them, and run `torpor registry rebuild`", "error", err)
		}
	}
	return nil, ctx.Err()
}

// readmit removes the member at addr, and adds it with a new id and no vote. It returns all the members.
func (p *peers) readmit(ctx context.Context, addr string) ([]*membership.Member, error) {
	s := p.etcd.Load()
	if s == nil || s.Leader() != s.MemberID() {
		return nil, errors.New("this member is not the leader")
	}
	for _, member := range s.Cluster().Members() {
		if slices.Equal(member.PeerURLs, urls(addr).StringSlice()) {
			if _, err := s.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return nil, err
			}
		}
	}
	now := time.Now()
	return s.AddMember(ctx, *membership.NewMemberAsLearner("", urls(addr), now.Format(time.RFC3339Nano), &now))
}

// promote gets s its vote, which the leader gives once it has caught up.
func (m *Member) promote(ctx context.Context, s *etcdserver.EtcdServer) error {
	for self := s.Cluster().Member(s.MemberID()); self == nil || self.IsLearner; self = s.Cluster().Member(s.MemberID()) {
		try, cancel := context.WithTimeout(ctx, readmitTimeout)
		_, _ = s.PromoteMember(try, uint64(s.MemberID())) // the list of members says whether it worked
		cancel()
		if !sleep(ctx, 50*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

// logIsShort is called just before raft ends the process. The disk has
// gone back by less than the marks could show. The next start will rejoin.
func (m *Member) logIsShort() {
	if m.peers != nil && m.peers.condemn() == nil {
		m.cfg.Log.Error("this registry member's disk is old: start it again, and it will join afresh")
	}
}
