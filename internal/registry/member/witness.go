package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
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

var marksBucket = []byte("marks")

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

type claim struct {
	Name string
	Mark uint64
}

// witness notes another member's mark, and returns the highest that it has ever claimed.
func (p *peers) witness(_ context.Context, c claim) (uint64, error) {
	if p.cfg.Peers[c.Name] == "" || c.Name == p.cfg.Name {
		return 0, fmt.Errorf("%q is not another member", c.Name)
	}
	return p.marks.raise(c.Name, c.Mark)
}

// testimony is what the witnesses say of this member.
type testimony struct {
	highest uint64
	heard   int // counting this member
	err     error
}

func (p *peers) majority(t testimony) bool { return t.heard > len(p.cfg.Peers)/2 }

func (p *peers) tell(ctx context.Context, mark uint64) testimony {
	var mu sync.Mutex
	t := testimony{heard: 1}
	p.others(func(addr string) {
		var highest uint64
		err := p.call(ctx, addr, witnessPath, witnessTimeout, claim{p.cfg.Name, mark}, &highest)
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			t.err = err
			return
		}
		t.heard++
		t.highest = max(t.highest, highest)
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
	t, err := p.tellUntil(ctx, mark, p.majority)
	return errors.Join(err, p.judge(t, mark))
}

// judge condemns the data if a witness, perhaps one that was away at the start, knows of a later mark.
func (p *peers) judge(t testimony, mark uint64) error {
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
