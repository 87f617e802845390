package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Raft trusts a member to remember its votes and the entries that it has
// acknowledged. An old disk looks perfectly sound, so only the others can expose it.
//
// Each member keeps a counter, its mark, beside its log. It raises it at each
// start and every markEvery while the log moves: first on its own disk, then on
// the others', its witnesses. So no crash leaves a disk behind its witnesses, and
// one that is behind has gone back in time. A member asks before it starts raft.
// Witnesses answer without raft, so all the members can restart at once.
const (
	witnessPath    = "/torpor/witness"
	witnessTimeout = time.Second
	markEvery      = 200 * time.Millisecond
)

// marks holds this member's mark, and the highest that it has heard from each other.
type marks struct{ db *bolt.DB }

var (
	marksBucket = []byte("marks")
	// These are keyed by the ID of an absence.
	absencesBucket = []byte("absences") // another member's absence
	comparedBucket = []byte("compared") // nothing; this member has compared its log with that absence of its own
	lostBucket     = []byte("lost")     // the keys that it had written beyond that absence, until they are reported
)

// condemned is set, in place of a member's name, from when the data is known to be old until it has been put aside.
const condemned = "\x00condemned"

func openMarks(dir string) (*marks, error) {
	db, err := bolt.Open(filepath.Join(dir, "marks.db"), 0o600, &bolt.Options{Timeout: 2 * time.Second})
	if err != nil {
		return nil, fmt.Errorf("open marks.db: %w", err)
	}
	return &marks{db}, nil
}

func (m *marks) close() { m.db.Close() }

func markIn(b *bolt.Bucket, name string) uint64 {
	if b == nil || len(b.Get([]byte(name))) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b.Get([]byte(name)))
}

func (m *marks) get(name string) (mark uint64, err error) {
	err = m.db.View(func(tx *bolt.Tx) error {
		mark = markIn(tx.Bucket(marksBucket), name)
		return nil
	})
	return mark, err
}

// change returns once the new mark is synced.
func (m *marks) change(name string, fn func(uint64) uint64) (mark uint64, err error) {
	err = m.db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(marksBucket)
		if err != nil {
			return err
		}
		mark = fn(markIn(b, name))
		return b.Put([]byte(name), binary.BigEndian.AppendUint64(nil, mark))
	})
	return mark, err
}

func (m *marks) raise(name string, to uint64) (uint64, error) {
	if mark, err := m.get(name); err != nil || mark >= to {
		return mark, err
	}
	return m.change(name, func(mark uint64) uint64 { return max(mark, to) })
}

// put returns once the value is synced.
func (m *marks) put(bucket []byte, key string, value []byte) error {
	return m.db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return b.Put([]byte(key), value)
	})
}

func (m *marks) remove(bucket []byte, key string) error {
	return m.db.Update(func(tx *bolt.Tx) error {
		if b := tx.Bucket(bucket); b != nil {
			return b.Delete([]byte(key))
		}
		return nil
	})
}

func (m *marks) all(bucket []byte) (map[string][]byte, error) {
	values := map[string][]byte{}
	err := m.db.View(func(tx *bolt.Tx) error {
		b := tx.Bucket(bucket)
		if b == nil {
			return nil
		}
		return b.ForEach(func(key, value []byte) error {
			values[string(key)] = bytes.Clone(value)
			return nil
		})
	})
	return values, err
}

// has is false if the bucket cannot be read.
func (m *marks) has(bucket []byte, key string) bool {
	values, _ := m.all(bucket)
	_, found := values[key]
	return found
}

type claim struct {
	Name string
	Mark uint64
}

// statement is what one witness says of a member.
type statement struct {
	Highest  uint64 // of the marks that it has ever claimed
	Absences []absence
}

// witness notes another member's mark.
func (p *peers) witness(_ context.Context, c claim) (statement, error) {
	if p.cfg.Peers[c.Name] == "" || c.Name == p.cfg.Name {
		return statement{}, fmt.Errorf("%q is not another member", c.Name)
	}
	highest, err := p.marks.raise(c.Name, c.Mark)
	return statement{Highest: highest, Absences: p.absencesOf(c.Name)}, err
}

// testimony is what the witnesses say of this member.
type testimony struct {
	highest  uint64
	heard    []string  // the witnesses' names
	absences []absence // with which it has yet to compare its log
	err      error
}

func (p *peers) majority(t testimony) bool { return len(t.heard)+1 > len(p.cfg.Peers)/2 }
func (p *peers) complete(t testimony) bool { return len(t.heard)+1 == len(p.cfg.Peers) }

func (p *peers) tell(ctx context.Context, mark uint64) testimony {
	var mu sync.Mutex
	var t testimony
	p.others(func(name, addr string) {
		wasAbsent := len(p.absencesOf(name)) > 0
		var said statement
		err := p.call(ctx, addr, witnessPath, witnessTimeout, claim{p.cfg.Name, mark}, &said)
		if err == nil && (wasAbsent || len(p.absencesOf(name)) > 0) {
			err = fmt.Errorf("%s was absent, and has yet to compare its log", name)
		}
		absences := p.uncompared(ctx, addr, said.Absences)
		mu.Lock()
		defer mu.Unlock()
		for _, a := range absences {
			if !slices.Contains(t.absences, a) {
				t.absences = append(t.absences, a)
			}
		}
		if err != nil {
			t.err = err
			return
		}
		t.heard = append(t.heard, name)
		t.highest = max(t.highest, said.Highest)
	})
	return t
}

// tellUntil repeats tell until enough says so.
func (p *peers) tellUntil(ctx context.Context, mark uint64, enough func(testimony) bool) (testimony, error) {
	for warned := time.Now(); ; {
		t := p.tell(ctx, mark)
		if enough(t) {
			return t, nil
		}
		if time.Since(warned) > 5*time.Second {
			warned = time.Now()
			p.cfg.Log.Warn("waiting for the registry's other members", "error", t.err)
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return t, ctx.Err()
		}
	}
}

// announce raises the mark, and returns once a majority has it.
func (p *peers) announce(ctx context.Context) error {
	mark, err := p.marks.change(p.cfg.Name, func(mark uint64) uint64 { return mark + 1 })
	if err != nil {
		return err
	}
	t, err := p.tellUntil(ctx, mark, func(t testimony) bool { return p.majority(t) || len(t.absences) > 0 })
	return errors.Join(err, p.judge(t, mark))
}

// judge condemns the data if a witness, perhaps one that was away at the start, knows of a later mark.
// Any error means that the server must stop.
func (p *peers) judge(t testimony, mark uint64) error {
	if len(t.absences) > 0 {
		return errAbsent
	}
	if t.highest <= mark {
		return nil
	}
	return errors.Join(p.condemn(), fmt.Errorf("%w: its disk is old", errRejoin))
}

func (p *peers) condemn() error {
	_, err := p.marks.raise(condemned, 1)
	return err
}

// keepAnnouncing also repeats a mark that has not changed, for witnesses that were away.
func (p *peers) keepAnnouncing(ctx context.Context, s *etcdserver.EtcdServer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var wg sync.WaitGroup
	defer wg.Wait()
	var last [2]uint64
	for sleep(ctx, markEvery) {
		p.cutAbsent(s)
		mark, err := p.marks.get(p.cfg.Name)
		if now := [2]uint64{s.Term(), s.CommittedIndex()}; now != last && err == nil {
			last = now
			mark, err = p.marks.raise(p.cfg.Name, mark+1)
		}
		if err != nil {
			p.cfg.Log.Warn("cannot raise this member's mark", "error", err)
			continue
		}
		// A frozen witness must not hold up the news for the others. Calls can then
		// overtake one another, so what comes back is judged by the newest mark.
		wg.Go(func() {
			t := p.tell(ctx, mark)
			if newest, err := p.marks.get(p.cfg.Name); err == nil {
				if err := p.judge(t, newest); err != nil {
					stop(err)
				}
			}
		})
	}
	return context.Cause(ctx)
}
