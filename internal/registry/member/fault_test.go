package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/registry"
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
	w.session = must(w.Join(ctx, actor.Node{Holder: self}, leaseTime))
	check(w.WatchNodes(ctx, func(nodes []actor.Node) { w.nodes.Store(nodes) }))
	w.rec = first(w.Apply(ctx, lease.Activate(first(w.Create(ctx, actor.ID(name), "box")), self)))
	wg.Go(func() {
		for sleep(ctx, 10*time.Millisecond) {
			began := time.Now()
			rec, _, err := w.Apply(t.Context(), lease.Deliver(w.rec, actor.Entry{Seq: w.rec.Seq + 1, Epoch: w.rec.Epoch}))
			if err == nil {
				w.rec, err = rec, w.Confirm(t.Context(), rec)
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
		_, entries, err := w.Apply(t.Context(), lease.Step{Record: w.rec, WantEntries: true})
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
				must(r.Join(t.Context(), late, leaseTime))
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
		if n := must(r.ExpireLeases(t.Context())); n != len(workers) {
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
		defer time.Sleep(10 * markEvery)
		defer p.thaw()
		return p.copyDisk()
	},
}

func TestASpoiltMemberJoinsAfresh(t *testing.T) {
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
func TestASpoiltMemberCannotOutvoteAWrite(t *testing.T) {
	for name, prepare := range spoilers {
		t.Run(name, func(t *testing.T) {
			members, r := three(t)
			keeper, victim, laggard := members[0], members[1], members[2]
			underLoad(t, members, func([]*worker, func()) {
				spoil := prepare(victim)
				laggard.kill()
				first(r.Create(t.Context(), "precious", "box"))
				keeper.kill()
				victim.kill()
				spoil()
				victim.start()
				laggard.start()

				ctx, cancel := context.WithTimeout(t.Context(), patience+5*time.Second)
				defer cancel()
				if _, _, err := r.Get(ctx, "precious"); ctx.Err() == nil {
					t.Errorf("the registry serves without the only good copy, and says: %v", err)
				}
				keeper.start()
				victim.id()
				first(r.Get(t.Context(), "precious"))
			})
		})
	}
}

// The laggard goes first, so no member that is left has seen the victim since its disk was copied.
func TestClientsExposeADiskThatNoMemberCan(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the client restarts=", restarts), func(t *testing.T) {
			members, other := three(t)
			other.Close()
			keeper, victim, laggard := members[0], members[1], members[2]
			dir := t.TempDir()
			connect := func(ctx context.Context) (*registry.Registry, error) {
				return registry.Connect(ctx, []string{keeper.cfg.Listen, victim.cfg.Listen, laggard.cfg.Listen}, keys, dir, nil)
			}
			r := must(connect(t.Context()))
			defer r.Close()
			for _, p := range members {
				eventually(t, "each knows which registry it is", func() bool { return p.status().GetHeader().GetRevision() > 1 })
			}
			laggard.kill()
			victim.freeze()
			putBack := victim.copyDisk()
			victim.thaw()
			first(r.Create(t.Context(), "precious", "box"))
			keeper.kill()
			victim.kill()
			putBack()
			if restarts {
				r.Close()
			}
			victim.start()
			laggard.start()
			bothSay := func(objection error) {
				eventually(t, "both say: "+objection.Error(), func() bool { return victim.log.has(objection) && laggard.log.has(objection) })
			}
			if restarts {
				bothSay(errUnheard)
			}
			answer := make(chan error, 1)
			go func() {
				r, err := r, error(nil)
				if restarts {
					r, err = connect(t.Context())
				}
				if err == nil {
					defer r.Close()
					_, _, err = r.Get(t.Context(), "precious")
				}
				answer <- err
			}()
			bothSay(errMissed)
			keeper.start()
			check(<-answer)
			for _, p := range members {
				p.id()
			}
		})
	}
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
	dir, addrs := t.TempDir(), []string{members[0].cfg.Listen}
	r := must(registry.Connect(t.Context(), addrs, keys, dir, nil))
	for i := range 300 { // far more than elections and repeats add to the log
		first(r.Create(t.Context(), actor.ID(fmt.Sprint("a", i)), "box"))
	}
	for i, p := range members {
		p.kill()
		putBack[i]()
	}
	for _, p := range members {
		p.start()
	}
	if _, _, err := r.Get(t.Context(), "a0"); err != registry.ErrReplaced {
		t.Errorf("a client that was running got %v", err)
	}
	r.Close()
	if _, err := registry.Connect(t.Context(), addrs, keys, dir, nil); !errors.Is(err, registry.ErrWentBack) {
		t.Errorf("a client that started again got %v", err)
	}
	must(dial(t, addrs[0]).Backup(t.Context(), io.Discard))
}
