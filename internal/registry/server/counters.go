package server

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

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Raft trusts a member to remember its votes and the entries that it has
// acknowledged. An old disk looks perfectly sound, so only the others can expose it.
//
// Each member keeps a counter beside its log. It raises the counter at each start, and at every announceEvery
// while the log moves: first on its own disk, and then on those of the other members, which are its witnesses.
// So no crash leaves a disk behind its witnesses, and a disk that is behind them has gone back in time.
// A member asks its witnesses before it starts raft. They answer without raft, so all the members can restart at once.
const (
	witnessPath    = "/torpor/witness"
	witnessTimeout = time.Second
	announceEvery  = 200 * time.Millisecond
)

// state is the file marks.db, which has what a member keeps beside etcd's files. That is its own
// counter, the highest that it has heard from each other member, and the records of absences.
type state struct{ db *bolt.DB }

// countersBucket has a number for each member's name, and for staleKey, identityKey and foundingKey.
var countersBucket = []byte("marks")

// These buckets are keyed by the ID of an absence.
var (
	// absencesBucket has the absences of other members.
	absencesBucket = []byte("absences")
	// comparedBucket has, with no value, the absences of any member with which that one has compared its log.
	comparedBucket = []byte("compared")
	// lostBucket has the keys that this member had written beyond an absence of its own, until they are reported.
	lostBucket = []byte("lost")
)

// These are keys of countersBucket that no member's name can equal.
const (
	// staleKey is not zero from when etcd's data is known to be old until that has been deleted.
	staleKey = "\x00condemned"
	// identityKey has the hash of the identity of the registry that this disk belongs to.
	identityKey = "\x00identity"
)

const stateFile = "marks.db"

func openState(dir string) (*state, error) {
	db, err := bolt.Open(filepath.Join(dir, stateFile), 0o600, &bolt.Options{Timeout: 2 * time.Second})
	if err != nil {
		return nil, fmt.Errorf("open marks.db: %w", err)
	}
	return &state{db}, nil
}

func (m *state) close() { m.db.Close() }

func counterIn(b *bolt.Bucket, name string) uint64 {
	if b == nil || len(b.Get([]byte(name))) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(b.Get([]byte(name)))
}

func (m *state) get(name string) (counter uint64, err error) {
	err = m.db.View(func(tx *bolt.Tx) error {
		counter = counterIn(tx.Bucket(countersBucket), name)
		return nil
	})
	return counter, err
}

// change replaces a counter with what fn makes of it, and returns once that is synced.
func (m *state) change(name string, fn func(uint64) uint64) (counter uint64, err error) {
	err = m.db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(countersBucket)
		if err != nil {
			return err
		}
		counter = fn(counterIn(b, name))
		return b.Put([]byte(name), binary.BigEndian.AppendUint64(nil, counter))
	})
	return counter, err
}

// raise makes a counter at least to, and returns its value.
func (m *state) raise(name string, to uint64) (uint64, error) {
	if counter, err := m.get(name); err != nil || counter >= to {
		return counter, err
	}
	return m.change(name, func(counter uint64) uint64 { return max(counter, to) })
}

// put returns once the value is synced.
func (m *state) put(bucket []byte, key string, value []byte) error {
	return m.db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		return b.Put([]byte(key), value)
	})
}

func (m *state) remove(bucket []byte, key string) error {
	return m.db.Update(func(tx *bolt.Tx) error {
		if b := tx.Bucket(bucket); b != nil {
			return b.Delete([]byte(key))
		}
		return nil
	})
}

func (m *state) all(bucket []byte) (map[string][]byte, error) {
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

// has reports whether a bucket has a key. It is false if the bucket cannot be read.
func (m *state) has(bucket []byte, key string) bool {
	values, _ := m.all(bucket)
	_, found := values[key]
	return found
}

// announcement tells a witness of a member's counter. A counter of 0 only asks what the witness knows.
type announcement struct {
	Name     string
	Counter  uint64 `json:"Mark"`
	Founding uint64
}

// witnessReply is what one witness says of a member.
type witnessReply struct {
	Highest  uint64 // Highest is the highest counter that the member has ever announced.
	Absences []absence
	// Founding and Seed are the witness's own. They are all that a member of another founding is told.
	Founding, Seed uint64
}

// witness handles another member's announcement.
func (g *group) witness(_ context.Context, c announcement) (witnessReply, error) {
	if g.cfg.Peers[c.Name] == "" || c.Name == g.cfg.Name {
		return witnessReply{}, fmt.Errorf("%q is not another member", c.Name)
	}
	founding, err := g.state.get(foundingKey)
	reply := witnessReply{Founding: founding, Seed: g.seed}
	if err != nil || foreign(founding, c.Founding) {
		return reply, err
	}
	reply.Highest, err = g.state.raise(c.Name, c.Counter)
	reply.Absences = g.absencesOf(c.Name)
	return reply, err
}

// replies is what all the witnesses that answered say of this member.
type replies struct {
	highest  uint64    // highest is the highest counter that any of them has for it.
	heard    []string  // heard has the witnesses' names.
	absences []absence // absences has those with which it has yet to compare its log.
	err      error     // err is why one of the other witnesses did not count.

	ownFounding uint64
	foundings   map[uint64]int // foundings counts the members that replied, by their foundings.
	seeds       uint64         // seeds is the XOR of their seeds.
}

// majority reports whether this member and the witnesses that answered are a majority. complete reports whether they are all.
func (g *group) majority(t replies) bool { return len(t.heard)+1 > len(g.cfg.Peers)/2 }
func (g *group) complete(t replies) bool { return len(t.heard)+1 == len(g.cfg.Peers) }

// tell announces a counter to all the witnesses at once, and gathers their replies.
func (g *group) tell(ctx context.Context, counter uint64) replies {
	var mu sync.Mutex
	founding, err := g.state.get(foundingKey)
	t := replies{ownFounding: founding, foundings: map[uint64]int{}, err: err}
	if err != nil {
		return t
	}
	g.others(func(name, addr string) {
		wasAbsent := len(g.absencesOf(name)) > 0
		var said witnessReply
		err := g.call(ctx, addr, witnessPath, witnessTimeout, announcement{g.cfg.Name, counter, founding}, &said)
		replied := err == nil
		if replied && foreign(founding, said.Founding) {
			err = fmt.Errorf("the members were emptied between the disk of %s and this one's", name)
		}
		if err == nil && (wasAbsent || len(g.absencesOf(name)) > 0) {
			err = fmt.Errorf("%s was absent, and has yet to compare its log", name)
		}
		absences := g.uncompared(ctx, addr, said.Absences)
		mu.Lock()
		defer mu.Unlock()
		if replied {
			t.foundings[said.Founding]++
			t.seeds ^= said.Seed
		}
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

// tellUntil repeats tell until enough accepts the replies.
func (g *group) tellUntil(ctx context.Context, counter uint64, enough func(replies) bool) (replies, error) {
	warned := time.Now()
	for {
		t := g.tell(ctx, counter)
		if enough(t) {
			return t, nil
		}
		if time.Since(warned) > 5*time.Second {
			warned = time.Now()
			g.cfg.Log.Warn("waiting for the registry's other members", "error", t.err)
		}
		if wait.Sleep(ctx, 50*time.Millisecond) != nil {
			return t, ctx.Err()
		}
	}
}

// announce raises this member's counter, and returns once a majority has it.
func (g *group) announce(ctx context.Context) error {
	counter, err := g.state.change(g.cfg.Name, func(counter uint64) uint64 { return counter + 1 })
	if err != nil {
		return err
	}
	t, err := g.tellUntil(ctx, counter, func(t replies) bool { return g.majority(t) || len(t.absences) > 0 || g.outvoted(t) })
	return errors.Join(err, g.checkReplies(t, counter))
}

// checkReplies marks the data as stale if a witness, perhaps one that was away at the start, knows of a higher counter.
// Any error means that the server must stop.
func (g *group) checkReplies(t replies, counter uint64) error {
	if len(t.absences) > 0 {
		return errAbsent
	}
	if t.highest <= counter && !g.outvoted(t) {
		return nil
	}
	return errors.Join(g.markStale(), fmt.Errorf("%w: its disk is old", errRejoin))
}

// markStale records that etcd's data is old, so that this member must join afresh, even after a crash.
func (g *group) markStale() error {
	_, err := g.state.raise(staleKey, 1)
	return err
}

// keepAnnouncing raises and announces the counter while the log moves. It also repeats a counter that
// has not changed, for witnesses that were away. It returns when ctx ends, or with why the server must stop.
func (g *group) keepAnnouncing(ctx context.Context, s *etcdserver.EtcdServer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var wg sync.WaitGroup
	defer wg.Wait()
	type position struct{ term, index uint64 }
	var last position
	for wait.Sleep(ctx, announceEvery) == nil {
		g.blockAbsent(s)
		counter, err := g.state.get(g.cfg.Name)
		now := position{s.Term(), s.CommittedIndex()}
		if now != last && err == nil {
			last = now
			counter, err = g.state.raise(g.cfg.Name, counter+1)
		}
		if err != nil {
			g.cfg.Log.Warn("cannot raise this member's mark", "error", err)
			continue
		}
		// A frozen witness must not hold up the news for the others. Calls can then
		// overtake one another, so what comes back is checked against the newest counter.
		wg.Go(func() {
			t := g.tell(ctx, counter)
			newest, err := g.state.get(g.cfg.Name)
			if err != nil {
				return
			}
			if err := g.checkReplies(t, newest); err != nil {
				stop(err)
			}
		})
	}
	return context.Cause(ctx)
}
