package test

import (
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

var kills = flag.Int("kills", 5, "how many times the node, and the volume server, is killed")

func (r *testCluster) node() localcluster.Process { return r.Info().Role(localcluster.RoleNode)[0] }

// restart kills the only node, if it still runs, and runs its argv.
func (r *testCluster) restart(t *testing.T) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	rig.Check(t, r.Restart(r.node().Name))
	rig.Check(t, r.Ready(ctx, r.node().Name))
}

func TestKillAtRandomMoments(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]func(*testing.T, *testCluster) process{"node": nodeProcess, "volume server": volumeServer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: []string{"--checkpoint-every", "400ms"}})
			var clients []*diary
			for range 3 {
				a := r.modelled(t, model.Small)
				clients = append(clients, &diary{modelled: a, checkpoint: a.pause(client.DropNothing)})
			}
			for range *kills {
				ctx, stop := context.WithCancel(t.Context())
				var load, started sync.WaitGroup
				for _, d := range clients {
					started.Add(1)
					load.Go(func() { d.keepBusy(ctx, sync.OnceFunc(started.Done)) })
				}
				started.Wait()
				before, target := r.footprint(t), victim(t, r)
				time.Sleep(rand.N(time.Second))
				target.kill(t)
				time.Sleep(rand.N(300 * time.Millisecond)) // A node that lives on must give no wrong answer.
				r.restart(t)
				stop()
				load.Wait()

				before.awaitGone(t)
				for _, d := range clients {
					d.checkRecovery()
				}
			}
			var rollbacks uint64
			for _, d := range clients {
				rollbacks += d.rollbacks
			}
			if rollbacks == 0 {
				t.Error("no kill struck unsaved work")
			}
			t.Logf("%d kills caused %d rollbacks", *kills, rollbacks)
			r.stopCleanly(t)
		})
	}
}

// diary is a client that remembers what it has been told.
type diary struct {
	*modelled
	acknowledged []reply // acknowledged has the answers whose work has not since been lost.
	floor        int     // floor is how many requests the guest held after the last crash.
	warned       bool    // warned is set if a request has been refused with state_lost since then.
	// These are the highest seen.
	epoch, checkpoint, rollbacks uint64
}

// keepBusy sends requests and pauses until one gets no answer. It calls answered once one has.
func (d *diary) keepBusy(ctx context.Context, answered func()) {
	defer answered()
	expect := "Torpor-Expect-Rollbacks: " + strconv.FormatUint(d.rollbacks, 10)
	for {
		req, durable := d.model.Next(), rand.N(6) == 0
		r, err := d.try(ctx, http.MethodPost, "/http/work", marshal(req), expect, "Torpor-Durable: "+strconv.FormatBool(durable))
		if !d.served(r, err) {
			return
		}
		var answer model.Answer
		if err = json.Unmarshal(r.Body, &answer); err == nil {
			err = d.model.Check(req.ID, answer)
		}
		if err != nil {
			d.t.Errorf("%s answered %v: %v", d.id, r, err)
			return
		}
		d.acknowledged = append(d.acknowledged, r)
		d.epoch, d.checkpoint = max(d.epoch, r.epoch()), max(d.checkpoint, r.checkpoint())
		if durable {
			d.checkpoint = max(d.checkpoint, r.epoch())
		}
		answered()

		if rand.N(5) == 0 {
			path := []string{"/pause", "/pause?drop=memory", "/pause?drop=true"}[rand.N(3)]
			if !d.served(d.try(ctx, http.MethodPost, path, nil, expect)) {
				return
			}
			d.checkpoint = max(d.checkpoint, r.epoch())
		}
	}
}

func (d *diary) served(r reply, err error) bool {
	d.warned = err == nil && r.Status == http.StatusPreconditionFailed
	return err == nil && r.Err() == nil
}

// checkRecovery checks that the actor holds exactly the requests of its newest checkpoint, and owns up to the rest.
func (d *diary) checkRecovery() {
	t := d.t
	t.Helper()
	d.connect()
	s := d.status()
	if s.Checkpoint < d.checkpoint {
		t.Fatalf("%s is at checkpoint %d, though %d was complete", d.id, s.Checkpoint, d.checkpoint)
	}
	listed := func(r reply) bool {
		return slices.ContainsFunc(s.Lost, func(l client.SeqRange) bool { return uint64(l.First) <= r.seq() && r.seq() <= uint64(l.Last) })
	}
	// A request that is refused with state_lost wakes the actor, so a checkpoint above every epoch that we
	// saw may be younger than the crash. Then the one that it resumed from shows in what was lost.
	resumed := s.Checkpoint
	if i := slices.IndexFunc(d.acknowledged, listed); i >= 0 && d.warned && s.Checkpoint > d.epoch {
		resumed = max(d.checkpoint, d.acknowledged[i].epoch()-1)
	}
	kept := 0 // kept is the guest's own count of its requests.
	d.acknowledged = slices.DeleteFunc(d.acknowledged, func(r reply) bool {
		lost := r.epoch() > resumed
		if lost != listed(r) || lost && s.Rollbacks == d.rollbacks {
			t.Errorf("request %d ran in epoch %d, which does not fit %+v", r.seq(), r.epoch(), s)
		}
		if !lost {
			var p model.Place
			r.decode(&p)
			kept = p.Before + 1
		}
		return lost
	})

	var audit model.Audit
	r := d.do(http.MethodPost, "/http/audit", marshal(d.model.Layout)).ok()
	r.decode(&audit)
	if r.epoch() <= d.epoch {
		t.Errorf("%s resumed in epoch %d, having been in %d", d.id, r.epoch(), d.epoch)
	}
	if r.checkpoint() < d.checkpoint {
		t.Errorf("%s resumed from checkpoint %d, though %d was complete", d.id, r.checkpoint(), d.checkpoint)
	}
	// If nothing acknowledged was lost, the checkpoint may also hold the request that got no answer.
	kept = max(kept, d.floor)
	if audit.Before != kept && (audit.Before != kept+1 || d.model.Applied() != kept) {
		t.Errorf("%s holds %d requests, and checkpoint %d should hold %d", d.id, audit.Before, resumed, kept)
	}
	if t.Failed() {
		t.FailNow()
	}
	d.model.Rewind(audit.Place)
	rig.Check(t, d.model.CheckAudit(audit))
	d.checkpoint = r.checkpoint()
	d.epoch = r.epoch()
	d.rollbacks = r.rollbacks()
	d.floor = audit.Before
}

func TestAwkwardGuestOutlivesItsNode(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: rarely})
	a := r.awkward(t)
	for i := range max(1, *kills/2) {
		a.crashAfterLiveCheckpoints(1+i%3, func() {
			r.restart(t)
			a.connect()
		})
	}
}

func TestTerminationLosesNothing(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{1, 4} {
		t.Run("nodes="+strconv.Itoa(nodes), func(t *testing.T) {
			t.Parallel()
			r := ownCluster(t, localcluster.Options{Nodes: nodes, Workers: 2, Args: rarely})
			unsaved := r.modelled(t, model.Small)
			asleep := r.modelled(t, model.Small)
			held := r.actor(t, probe)
			for round, stop := range []func(){
				func() {
					r.stopCleanly(t)
					rig.Check(t, r.Launch())
				},
				func() {
					before := r.footprint(t)
					for _, p := range r.Info().Role(localcluster.RoleNode) {
						rig.Check(t, p.Signal(syscall.SIGTERM))
					}
					before.awaitGone(t)
					for _, p := range r.Info().Role(localcluster.RoleNode) {
						rig.Check(t, r.Restart(p.Name))
						rig.Check(t, r.Ready(t.Context(), p.Name))
					}
				},
			} {
				asleep.work()
				asleep.pause(client.DropNothing)
				held.call("/held?header=Torpor-Keep-Awake:10m").ok()
				last := unsaved.work()
				stop()
				for _, a := range []*actor{unsaved.actor, asleep.actor, held} {
					a.connect()
					rig.Equal(t, "rollbacks", a.status().Rollbacks, 0)
				}
				if woke := unsaved.audit(); woke.epoch() <= last.epoch() {
					t.Errorf("it resumed in epoch %d, having been in %d", woke.epoch(), last.epoch())
				}
				asleep.audit()
				held.noted([]string{"held", "held held"}[round])
			}
		})
	}
}
