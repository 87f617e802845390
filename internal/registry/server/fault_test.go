package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const leaseTime = 5 * time.Second

// worker is a node that keeps delivering requests to one actor.
type worker struct {
	*registry.Registry
	session *registry.Session
	rec     actor.Record
	steps   atomic.Int64
	nodes   atomic.Value // []actor.Node
	slowest time.Duration
}

func startWorker(t *testing.T, ctx context.Context, wg *sync.WaitGroup, name, addr string) *worker {
	w := &worker{Registry: dial(t, addr)}
	self := actor.Holder{Node: name, Boot: 1}
	w.session = must(w.Nodes().Join(ctx, actor.Node{Holder: self}, leaseTime))
	check(w.Nodes().Watch(ctx, func(nodes []actor.Node) { w.nodes.Store(nodes) }))
	w.rec = first(w.Steps().Apply(ctx, ownership.Activate(first(w.Actors().Create(ctx, actor.ID(name), "box")), self)))
	wg.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) == nil {
			began := time.Now()
			rec, _, err := w.Steps().Apply(t.Context(), ownership.Deliver(w.rec, actor.Entry{Seq: w.rec.Seq + 1, Epoch: w.rec.Epoch}))
			if err == nil {
				w.rec, err = rec, w.Steps().Confirm(t.Context(), rec)
			}
			if err != nil {
				t.Errorf("%s: %v", name, err)
				return
			}
			w.slowest = max(w.slowest, time.Since(began))
			w.steps.Add(1)
		}
	})
	return w
}

// underLoad calls fault while two workers use each member, and then checks that every request was recorded once.
func underLoad(t *testing.T, members []*process, fault func(workers []*worker, progress func())) {
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	var workers []*worker
	for i := range 6 {
		workers = append(workers, startWorker(t, ctx, &wg, fmt.Sprint("w", i), members[i%3].cfg.Listen))
	}
	progress := func() {
		for _, w := range workers {
			from := w.steps.Load()
			eventually(t, "each worker has moved on", func() bool { return w.steps.Load() > from+5 })
		}
	}
	progress()
	fault(workers, progress)
	progress()
	stop()
	wg.Wait()
	var slowest time.Duration
	for _, w := range workers {
		_, entries, err := w.Steps().Apply(t.Context(), ownership.Step{Record: w.rec, WantEntries: true})
		if err != nil || int64(len(entries)) != w.steps.Load() {
			t.Errorf("%d deliveries left %d entries: %v", w.steps.Load(), len(entries), err)
		}
		slowest = max(slowest, w.slowest)
	}
	t.Log("the slowest request took", slowest)
}

func TestLosingOneMemberCostsNoLease(t *testing.T) {
	for name, c := range map[string]struct {
		victim     int
		harm, heal func(*process)
	}{
		"frozen leader":    {0, (*process).freeze, (*process).thaw},
		"killed leader":    {0, (*process).kill, (*process).start},
		"cut-off leader":   {0, (*process).cut, (*process).mend},
		"frozen follower":  {1, (*process).freeze, (*process).thaw},
		"cut-off follower": {1, (*process).cut, (*process).mend},
	} {
		t.Run(name, func(t *testing.T) {
			members, r := three(t)
			victim := members[c.victim]
			id := victim.id()
			underLoad(t, members, func(workers []*worker, progress func()) {
				c.harm(victim)
				over := time.After(leaseTime + 3*time.Second)
				progress()
				late := actor.Node{Holder: actor.Holder{Node: "late"}}
				must(r.Nodes().Join(t.Context(), late, leaseTime))
				for _, w := range workers {
					eventually(t, "each watch shows the new node", func() bool { return slices.Contains(w.nodes.Load().([]actor.Node), late) })
				}
				<-over
				c.heal(victim)
				if victim.id() != id {
					t.Error("a sound member was replaced")
				}
				time.Sleep(2 * time.Second) // a thawed leader thinks that every lease is overdue
				progress()
				for _, w := range workers {
					if !w.session.Lapsed().IsZero() {
						t.Errorf("%s lost its lease", w.rec.ID)
					}
				}
			})
		})
	}
}

func TestWorkGoesOnAfterAllMembersStall(t *testing.T) {
	members, _ := three(t)
	underLoad(t, members, func([]*worker, func()) {
		for _, p := range members {
			p.freeze()
		}
		time.Sleep(leaseTime + 2*time.Second)
		for _, p := range members {
			p.thaw()
		}
		time.Sleep(2 * time.Second)
	})
}

func TestWorkGoesOnAfterEveryLeaseExpires(t *testing.T) {
	members, r := three(t)
	underLoad(t, members, func(workers []*worker, progress func()) {
		if n := must(r.Nodes().ExpireLeases(t.Context())); n != len(workers) {
			t.Fatalf("%d leases expired", n)
		}
		progress()
		for _, w := range workers {
			eventually(t, "each node has noticed", func() bool { return !w.session.Lapsed().IsZero() })
			eventually(t, "each watch shows all nodes again", func() bool { return len(w.nodes.Load().([]actor.Node)) == len(workers) })
		}
	})
}

func TestAllMembersRestartAtOnce(t *testing.T) {
	members, _ := three(t)
	ids := []uint64{members[0].id(), members[1].id(), members[2].id()}
	underLoad(t, members, func(_ []*worker, progress func()) {
		for _, back := range [][]*process{members, members[1:], members} {
			for _, p := range members {
				p.kill()
			}
			for _, p := range back {
				p.start()
			}
			progress()
		}
	})
	if !slices.Equal(ids, []uint64{members[0].id(), members[1].id(), members[2].id()}) {
		t.Error("a sound member was replaced")
	}
}

// spoilers each prepare a fault, and return the step that spoils the member's disk once it has been killed.
var spoilers = map[string]func(*process) func(){
	"empty": func(p *process) func() { return p.wipe },
	"copied while stopped": func(p *process) func() {
		p.kill()
		defer p.id()
		defer p.start()
		return p.copyDisk()
	},
	"copied while running": func(p *process) func() {
		p.freeze()
		defer time.Sleep(10 * announceEvery)
		defer p.thaw()
		return p.copyDisk()
	},
}

func TestAMemberWithAnOldDiskJoinsAfresh(t *testing.T) {
	for name, prepare := range spoilers {
		t.Run(name, func(t *testing.T) {
			members, _ := three(t)
			underLoad(t, members, func(_ []*worker, progress func()) {
				victim := members[0]
				id := victim.id()
				spoil := prepare(victim)
				progress()
				victim.kill()
				spoil()
				victim.start()
				fresh := victim.id()
				if fresh == id {
					t.Fatal("it came back as its old self")
				}
				// Now the quorum needs it, and its new disk is trusted.
				members[1].kill()
				progress()
				victim.kill()
				victim.start()
				if victim.id() != fresh {
					t.Fatal("it was replaced again")
				}
			})
		})
	}
}

func TestARejoinSurvivesBeingKilled(t *testing.T) {
	members, _ := three(t)
	underLoad(t, members, func([]*worker, func()) {
		victim := members[1]
		for after := 150 * time.Millisecond; after < 500*time.Millisecond; after += 40 * time.Millisecond {
			victim.kill()
			victim.wipe()
			victim.start()
			time.Sleep(after)
			victim.kill()
			victim.start()
			victim.id()
		}
		members[0].kill()
	})
}

// Plain etcd loses a write here: the spoilt member and the one that missed the write make a quorum.
func TestAMemberWithAnOldDiskCannotOutvoteAWrite(t *testing.T) {
	for name, prepare := range spoilers {
		t.Run(name, func(t *testing.T) {
			members, r := three(t)
			keeper := members[0]
			victim := members[1]
			laggard := members[2]
			underLoad(t, members, func([]*worker, func()) {
				spoil := prepare(victim)
				laggard.kill()
				first(r.Actors().Create(t.Context(), "precious", "box"))
				keeper.kill()
				victim.kill()
				spoil()
				victim.start()
				laggard.start()

				ctx, cancel := context.WithTimeout(t.Context(), waitForAll+5*time.Second)
				defer cancel()
				_, _, err := r.Actors().Get(ctx, "precious")
				if ctx.Err() == nil {
					t.Errorf("the registry serves without the only good copy, and says: %v", err)
				}
				keeper.start()
				victim.id()
				first(r.Actors().Get(t.Context(), "precious"))
			})
		})
	}
}

// unseenSnapshot is a registry whose last write, "precious", only the keeper and the victim have.
// The laggard went first, so no member but the keeper has seen the victim since its disk was copied.
type unseenSnapshot struct {
	members                 []*process
	keeper, victim, laggard *process
	client                  *registry.Registry // that made the write
	putBack                 func()
}

func newUnseenSnapshot(t *testing.T) *unseenSnapshot {
	members, r := three(t)
	s := &unseenSnapshot{members: members, keeper: members[0], victim: members[1], laggard: members[2], client: r}
	first(r.Actors().Create(t.Context(), "older", "box"))
	time.Sleep(2 * maintainEvery) // for each to learn which registry it is
	s.laggard.kill()
	s.victim.freeze()
	s.putBack = s.victim.copyDisk()
	s.victim.thaw()
	first(r.Actors().Create(t.Context(), "precious", "box"))
	return s
}

// restartTwo starts the victim on its old disk, and the laggard.
func (s *unseenSnapshot) restartTwo() {
	s.victim.kill()
	s.putBack()
	s.victim.start()
	s.laggard.start()
}

func (s *unseenSnapshot) bothSay(t *testing.T, obstacle error) {
	t.Helper()
	eventually(t, "both say: "+obstacle.Error(), func() bool { return s.victim.log.has(obstacle) && s.laggard.log.has(obstacle) })
}

// mustAgree checks that each member serves, and that all hold the same keys.
func (s *unseenSnapshot) mustAgree(t *testing.T) {
	t.Helper()
	eventually(t, "all serve, and hold the same keys", func() bool {
		contents := s.keeper.contents()
		return contents != "" && s.victim.contents() == contents && s.laggard.contents() == contents
	})
}

func (s *unseenSnapshot) mustKeepTheWrite(t *testing.T) {
	t.Helper()
	s.mustAgree(t)
	first(dial(t, s.laggard.cfg.Listen).Actors().Get(t.Context(), "precious"))
}

func TestARunningClientExposesADiskThatNoMemberCan(t *testing.T) {
	s := newUnseenSnapshot(t)
	s.keeper.kill()
	s.restartTwo()
	answer := make(chan error, 1)
	go func() {
		_, _, err := s.client.Actors().Get(t.Context(), "precious")
		answer <- err
	}()
	s.bothSay(t, errLogsShort)
	s.keeper.start()
	check(<-answer)
	s.mustKeepTheWrite(t)
}

func TestTheStoreExposesADiskThatNoMemberCan(t *testing.T) {
	for _, reader := range []string{"members", "a node"} {
		t.Run(reader, func(t *testing.T) {
			s := newUnseenSnapshot(t)
			saveCatalog(s.keeper, s.members)
			s.client.Close()
			s.keeper.kill()
			if reader == "a node" {
				check(errors.Join(os.Remove(s.victim.store()), os.Remove(s.laggard.store())))
			}
			s.restartTwo()
			var clients sync.WaitGroup
			t.Cleanup(clients.Wait)
			connect := func(readStore kv.StoreReader) {
				clients.Go(func() {
					addrs := []string{s.victim.cfg.Listen, s.laggard.cfg.Listen}
					if r, err := registry.ConnectAsWitness(t.Context(), addrs, keys, "", readStore, nil); err == nil {
						r.Close()
					}
				})
			}
			// A command, and a node that cannot find the store, are no witnesses.
			connect(nil)
			connect(storeIn("nowhere"))
			if reader == "a node" {
				s.bothSay(t, errStoreNotRead)
				time.Sleep(2 * waitForAll)
				connect(storeIn(s.keeper.store()))
			}
			s.bothSay(t, errLogsShort)
			s.keeper.start()
			s.mustKeepTheWrite(t)
		})
	}
}

// The keeper's port answers, so nobody is missing, but it is slow to vote. The disk is too recent for the counters.
func TestShortLogsDoNotOutvoteAMemberThatIsSlowToStart(t *testing.T) {
	s := newUnseenSnapshot(t)
	first(s.client.Actors().Create(t.Context(), "later", "box")) // its entry carries the news that the last is committed
	s.client.Close()
	s.keeper.kill()
	state := must(openState(s.keeper.cfg.Dir))
	check(state.remove(countersBucket, s.victim.cfg.Name))
	state.close()
	// The keeper's port is shut while its process starts. Without the store, the others wait for it however long that takes.
	check(errors.Join(os.Remove(s.victim.store()), os.Remove(s.laggard.store())))

	cfg := s.keeper.cfg
	cfg.Keys, cfg.Log = keys, slog.New(slog.DiscardHandler)
	slow := &Member{cfg: cfg}
	check(slow.open())
	s.restartTwo()
	eventually(t, "one waits for a leader", func() bool { return s.victim.log.has(errBehind) || s.laggard.log.has(errBehind) })
	slow.release()
	s.keeper.start()
	s.mustKeepTheWrite(t)
}

// Nobody can expose the disk, so the two go on. The keeper has then committed entries whose places they have filled with others.
func TestAWriteThatOnlyAnAbsentMemberHasIsGivenUpAndReported(t *testing.T) {
	for name, absence := range map[string]struct{ begin, end func(*process) }{
		"killed": {(*process).kill, (*process).start},
		"frozen": {(*process).freeze, (*process).thaw},
	} {
		t.Run(name, func(t *testing.T) {
			s := newUnseenSnapshot(t)
			self := actor.Holder{Node: "node", Boot: 1}
			must(s.client.Nodes().Join(t.Context(), actor.Node{Holder: self}, leaseTime))
			rec := first(s.client.Steps().Apply(t.Context(), ownership.Activate(first(s.client.Actors().Get(t.Context(), "older")), self)))
			first(s.client.Steps().Apply(t.Context(), ownership.Deliver(rec, actor.Entry{Seq: 1, Epoch: rec.Epoch})))
			time.Sleep(3 * announceEvery) // so the keeper could accuse the victim
			s.client.Close()
			victim := s.victim.id()
			absence.begin(s.keeper)
			s.restartTwo()
			laggard := s.laggard.id()
			r := dial(t, s.laggard.cfg.Listen)
			for i := range 20 {
				first(r.Actors().Create(t.Context(), actor.ID(fmt.Sprint("a", i)), "box"))
			}

			absence.end(s.keeper)
			eventually(t, "the lost request is counted", func() bool { return first(r.Actors().Get(t.Context(), "older")).Rollbacks == 1 })
			s.mustAgree(t)
			if s.victim.id() != victim || s.laggard.id() != laggard {
				t.Error("a member that had gone on was replaced")
			}
			if n := first(r.Actors().Get(t.Context(), "a0")).Rollbacks; n != 0 {
				t.Errorf("an actor that lost nothing has %d rollbacks", n)
			}
			s.victim.kill()
			first(r.Actors().Create(t.Context(), "last", "box"))
		})
	}
}

// The laggard exposes the victim, and starts alone. It has recorded the keeper's absence, but can elect nobody.
func TestAnAbsentMemberKeepsItsLogIfTheOthersCouldNotGoOn(t *testing.T) {
	members, r := three(t)
	s := &unseenSnapshot{members: members, keeper: members[0], victim: members[1], laggard: members[2]}
	s.putBack = spoilers["copied while stopped"](s.victim)
	time.Sleep(3 * announceEvery) // for the laggard to hear the victim's new counter
	s.laggard.kill()
	first(r.Actors().Create(t.Context(), "precious", "box"))
	first(r.Actors().Create(t.Context(), "later", "box")) // its entry carries the news that the last is committed
	r.Close()
	s.keeper.kill()
	s.restartTwo()
	eventually(t, "the laggard starts", func() bool { return s.laggard.log.has(errors.New("starting without another")) })
	s.keeper.start()
	s.mustKeepTheWrite(t)
}

func TestAClientRefusesARegistryThatWasPutBack(t *testing.T) {
	members, _ := three(t)
	var putBack []func()
	for _, p := range members {
		p.kill()
		putBack = append(putBack, p.copyDisk())
	}
	for _, p := range members {
		p.start()
	}
	r := dial(t, members[0].cfg.Listen)
	for i := range 300 { // far more than elections and repeats add to the log
		first(r.Actors().Create(t.Context(), actor.ID(fmt.Sprint("a", i)), "box"))
	}
	for i, p := range members {
		p.kill()
		putBack[i]()
	}
	for _, p := range members {
		p.start()
	}
	if _, _, err := r.Actors().Get(t.Context(), "a0"); err != kv.ErrReplaced {
		t.Errorf("a client that was running got %v", err)
	}
}
