package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The store is a moment behind the log. So members that start while another is absent may have forgotten the
// last writes, and nobody can tell until the absent one returns. By then they have put other entries in those places.
// Raft cannot mend that: it never looks again at what a member has committed.
//
// So before they vote, they each record an absence, which says where the best of their logs ended. While a member
// has an absence on record, it exchanges no raft messages with the absent one, and ignores it as a witness.
// The absent member hears of the absence when it next calls. It stops, if it is running, and compares its own log:
//
//   - If their log had all that it has committed, it carries on. That is always so if their disks were sound.
//   - If not, and they have since elected a leader, their log stands. It reports what was lost, and joins afresh.
//   - If not, and they have neither elected one nor are about to, its own log stands, and as a witness it exposes the old disk.
//
// Then it tells them to drop the absence. Every member remembers which absences have been settled in this way, and passes that
// on to one that joins afresh. Otherwise an old disk could bring an absence back, and condemn a log that began long after it.
const (
	absencePath = "/torpor/absence"
	returnPath  = "/torpor/return"
	settledPath = "/torpor/settled"
)

var (
	errAbsent    = errors.New("the other members have started without it, so it must compare its log with theirs")
	errUndecided = errors.New("the other members have started without writes that it has, and it must hear whether they went on")
)

// absence records that members were about to vote without another.
type absence struct {
	ID   string
	Name string        // Name is that of the absent member.
	End  logmark.Point // End is the end of the best log that the others had.
}

// absences are those that this member has on record. They are also in marks.db.
type absences struct {
	mu     sync.Mutex
	byID   map[string]absence
	server *etcdserver.EtcdServer // server is the one whose raft messages are held back, or nil.
}

func (g *group) loadAbsences() error {
	g.absences.byID = map[string]absence{}
	stored, err := g.state.all(absencesBucket)
	for id, value := range stored {
		var a absence
		if err := json.Unmarshal(value, &a); err != nil {
			return fmt.Errorf("read marks.db: %w", err)
		}
		g.absences.byID[id] = a
	}
	return err
}

// absencesOf returns those of one member.
func (g *group) absencesOf(name string) []absence {
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	return g.absencesOfLocked(name)
}

func (g *group) absencesOfLocked(name string) (found []absence) {
	for _, a := range g.absences.byID {
		if a.Name == name {
			found = append(found, a)
		}
	}
	return found
}

// recordAbsences has each of the members present record the absence of each of the others.
//
// Preconditions: present[0] is this member's log.
func (g *group) recordAbsences(ctx context.Context, present []logState) error {
	best := slices.MaxFunc(present, func(a, b logState) int { return a.End.Compare(b.End) }).End
	for name := range g.cfg.Peers {
		if slices.ContainsFunc(present, func(log logState) bool { return log.Name == name }) {
			continue
		}
		a := absence{ID: rand.Text(), Name: name, End: best}
		for _, other := range present[1:] {
			if err := g.call(ctx, g.cfg.Peers[other.Name], absencePath, logTimeout, a, new(struct{})); err != nil {
				return fmt.Errorf("record the absence of %s: %w", name, err)
			}
		}
		if _, err := g.recordAbsence(ctx, a); err != nil {
			return fmt.Errorf("record the absence of %s: %w", name, err)
		}
		g.cfg.Log.Warn("this registry member is starting without another", "absent", name, "term", best.Term, "index", best.Index)
	}
	return nil
}

// recordAbsence stores an absence, and blocks the absent member's raft messages.
func (g *group) recordAbsence(_ context.Context, a absence) (struct{}, error) {
	// With a leader, the log may have grown since the caller read it.
	if s := g.etcd.Load(); s != nil && s.Leader() != 0 {
		return struct{}{}, errors.New("this member has a leader")
	}
	value, err := json.Marshal(a)
	if err != nil {
		return struct{}{}, err
	}
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	if err := g.state.put(absencesBucket, a.ID, value); err != nil {
		return struct{}{}, err
	}
	g.absences.byID[a.ID] = a
	g.blockAbsentLocked()
	return struct{}{}, nil
}

// dropAbsence is called by the member that was absent, once it has compared its log.
func (g *group) dropAbsence(_ context.Context, a absence) (struct{}, error) {
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	if err := g.state.put(comparedBucket, a.ID, nil); err != nil {
		return struct{}{}, err
	}
	if err := g.state.remove(absencesBucket, a.ID); err != nil {
		return struct{}{}, err
	}
	delete(g.absences.byID, a.ID)
	if len(g.absencesOfLocked(a.Name)) == 0 {
		for _, id := range g.idsLocked(a.Name) {
			g.absences.server.MendPeer(id)
		}
	}
	return struct{}{}, nil
}

// settled returns the IDs of the absences with which their members have compared their logs.
func (g *group) settled(context.Context, struct{}) ([]string, error) {
	compared, err := g.state.all(comparedBucket)
	return slices.Collect(maps.Keys(compared)), err
}

// learnSettled takes in the settled absences that the other members know of. It asks until a majority has answered.
func (g *group) learnSettled(ctx context.Context) error {
	var mu sync.Mutex
	known := map[string][]string{}
	for {
		g.others(func(name, addr string) {
			var ids []string
			if g.call(ctx, addr, settledPath, logTimeout, struct{}{}, &ids) == nil {
				mu.Lock()
				defer mu.Unlock()
				known[name] = ids
			}
		})
		if len(known) > len(g.cfg.Peers)/2 {
			break
		}
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	for _, id := range slices.Concat(slices.Collect(maps.Values(known))...) {
		if g.state.has(comparedBucket, id) {
			continue
		}
		if err := g.state.put(comparedBucket, id, nil); err != nil {
			return err
		}
	}
	return nil
}

// blockAbsent stops s from sending raft messages to absent members, and from reading their streams.
// It must be repeated, because etcd forgets this when it is sent a snapshot.
func (g *group) blockAbsent(s *etcdserver.EtcdServer) {
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	g.absences.server = s
	g.blockAbsentLocked()
}

func (g *group) blockAbsentLocked() {
	for _, a := range g.absences.byID {
		for _, id := range g.idsLocked(a.Name) {
			g.absences.server.CutPeer(id)
		}
	}
}

// isAbsent reports whether a raft id, as etcd writes it in a request, is that of an absent member.
func (g *group) isAbsent(sender string) bool {
	g.absences.mu.Lock()
	defer g.absences.mu.Unlock()
	for _, a := range g.absences.byID {
		if slices.ContainsFunc(g.idsLocked(a.Name), func(id types.ID) bool { return id.String() == sender }) {
			return true
		}
	}
	return false
}

// idsLocked returns the raft id of a member, unless it has none or there is no server.
func (g *group) idsLocked(name string) (ids []types.ID) {
	if g.absences.server == nil {
		return nil
	}
	for _, member := range g.absences.server.Cluster().Members() {
		if slices.Equal(member.PeerURLs, urls(g.cfg.Peers[name]).StringSlice()) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// uncompared returns those of this member's absences with which it has yet to compare its log.
// It asks their holder, at addr, to drop the rest.
func (g *group) uncompared(ctx context.Context, addr string, held []absence) (left []absence) {
	for _, a := range held {
		if g.state.has(comparedBucket, a.ID) {
			_ = g.call(ctx, addr, returnPath, witnessTimeout, a, new(struct{})) // If this fails, the next reply names it again.
		} else {
			left = append(left, a)
		}
	}
	return left
}

// compare decides whether this member's log or the others' stands. It marks this member's data as stale if theirs does.
//
// Preconditions: this member's server is not running.
func (m *Member) compare(ctx context.Context, a absence) error {
	g := m.group
	own, err := m.describeLog(ctx, true)
	if err != nil {
		return err
	}
	// The log's record of what is committed is not synced, so the database may be ahead of it.
	applied, err := m.appliedIndex()
	if err != nil {
		return err
	}
	// Entries of a later term than theirs could be mistaken for those of their next leader.
	diverged := max(own.Committed, applied) > a.End.Index || own.End.Term > a.End.Term
	if diverged && !own.Stale {
		wentOn, err := m.wentOn(ctx, a)
		if err != nil {
			return err
		}
		if !wentOn {
			return g.state.put(comparedBucket, a.ID, nil)
		}
		if err := m.giveUpLog(a, own); err != nil {
			return err
		}
	}
	// Whatever their disks had forgotten, their log is now the true one, so this member forgets their counters.
	if err := g.forgetCounters(); err != nil {
		return err
	}
	return g.state.put(comparedBucket, a.ID, nil)
}

// wentOn reports whether the others have elected a leader since an absence. The error is errUndecided if they may yet.
func (m *Member) wentOn(ctx context.Context, a absence) (bool, error) {
	everyone := func(string) bool { return true }
	// The members are not asked at one instant. The second round sees what those did that stopped during the first.
	for range 2 {
		logs := m.group.otherLogs(ctx, everyone, true)
		voters := 0
		for _, log := range logs {
			if log.Serving || log.End.Term > a.End.Term {
				return true, nil
			}
			if log.Running {
				voters++
			}
		}
		if len(logs) < len(m.cfg.Peers)-1 || voters > len(m.cfg.Peers)/2 {
			return false, errUndecided
		}
	}
	return false, nil
}

// giveUpLog marks the data as stale, and keeps the keys that its lost entries wrote, for reportLost.
func (m *Member) giveUpLog(a absence, own logState) error {
	keys, err := m.keysWrittenAfter(a.End)
	if err != nil {
		return err
	}
	value, err := json.Marshal(keys)
	if err != nil {
		return err
	}
	if err := m.group.state.put(lostBucket, a.ID, value); err != nil {
		return err
	}
	m.cfg.Log.Error("the other members went on without the end of this one's log, so one of them had an old disk. "+
		"Writes that had not reached the store may be lost", "their_index", a.End.Index, "own_index", own.End.Index)
	return m.group.markStale()
}

// keepReportingLost passes on what giveUpLog has kept, once the member serves again. It returns when that is done.
func (m *Member) keepReportingLost(ctx context.Context) {
	for {
		err := m.reportLost(ctx)
		if err == nil || wait.Sleep(ctx, 5*time.Second) != nil {
			return
		}
		m.cfg.Log.Warn("cannot report the writes that were lost", "error", err)
	}
}

func (m *Member) reportLost(ctx context.Context) error {
	lost, err := m.group.state.all(lostBucket)
	if err != nil || m.cfg.ReportLost == nil {
		return err
	}
	for id, value := range lost {
		var keys [][]byte
		if err := json.Unmarshal(value, &keys); err != nil {
			return err
		}
		if err := m.cfg.ReportLost(ctx, m.Addr(), keys); err != nil {
			return err
		}
		if err := m.group.state.remove(lostBucket, id); err != nil {
			return err
		}
	}
	return nil
}
