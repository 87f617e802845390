package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// Scenario is a sequence of faults, which is played on a fresh cluster.
type Scenario struct {
	Name, About string
	// Harmless is set if no actor may be rolled back.
	Harmless bool
	// Gentle is set if no request may fail either, but in a way that can be retried.
	Gentle bool
	// Ladder is set if the guests are so large that nodes compress and park them, and clients send prefetches.
	Ladder bool
	// LargePairs gives the guests of Canary.PlayPairs as much ballast as the load's.
	LargePairs bool
	// Waiting is set if some guests make outbound calls with no client, and others compute in turns.
	Waiting bool

	rounds []round
	// draws is the number of further rounds that are drawn at random.
	draws int
	// smallDisks names the folders that get a disk of their own, which a fault can fill.
	smallDisks []string
	// after, if set, is a further check that runs under load once the rounds are over.
	after func(context.Context, *Injector) error
}

// Calm reports whether s has no fault but the crashes of guests.
func (s Scenario) Calm() bool {
	return len(s.rounds) == 1 && len(s.rounds[0].faults) == 0
}

const (
	brief = 3 * time.Second  // less than a lease
	long  = 8 * time.Second  // more than a lease
	stall = 20 * time.Second // far more
)

var (
	node1, store1, registry1 = named("node-1"), named("store-1"), named("registry-1")
	store2, store3           = named("store-2"), named("store-3")
	oneOfEach                = []selector{busyNode, leader, busyStore}
)

// Scenarios lists them all, the longest first. Guests crash in every one.
var Scenarios = []Scenario{
	{
		Name:     "rolling",
		About:    "restart every process in turn, under slow requests, as soon as `torpor ready` allows",
		Harmless: true,
		Gentle:   true,
		rounds:   rolling(),
	},
	{
		Name:  "kill",
		About: "SIGKILL a node, the registry's leader, a store server, and then one of each",
		rounds: []round{
			inject(long, kill, busyNode),
			inject(brief, kill, leader),
			inject(brief, kill, busyStore),
			inject(long, kill, oneOfEach...),
		},
	},
	{
		Name:     "freeze-others",
		About:    "SIGSTOP the registry's leader, and then a store server, for 20 s",
		Harmless: true,
		rounds: []round{
			inject(stall, freeze, leader),
			inject(stall, freeze, busyStore),
		},
	},
	{
		Name:   "cut-node",
		About:  "cut a node off: both ways, inward and outward",
		rounds: partitions(busyNode),
	},
	{
		Name:   "cut-leader",
		About:  "the same for the registry's leader",
		rounds: partitions(leader),
	},
	{
		Name:     "cut-store",
		About:    "the same for a store server",
		Harmless: true,
		rounds:   partitions(busyStore),
	},
	{
		Name:   "cut-each",
		About:  "the same for one of each at once",
		rounds: partitions(oneOfEach...),
	},
	{
		Name:       "keepers",
		About:      "cut a node off with its machine's keeper and anchor; then kill it while others are frozen, and while one is full",
		smallDisks: []string{"store-2"},
		rounds: []round{
			inject(long, isolateMachine, machine("1")).on("node-1").withLogs(),
			inject(brief, freeze, store2, named("registry-2")).and(kill, node1).on("node-1").withLogs(),
			inject(brief, keepFull, store2).and(kill, node1).on("node-1").withLogs(),
		},
	},
	{
		Name:     "no-log",
		About:    "two keepers of every log are frozen, and then cut off, so that the nodes fall back to the registry and return",
		Harmless: true,
		rounds: []round{
			inject(long, freeze, store2, store3).withoutSaves().withLogs(),
			inject(long, isolate, store1, store2).withoutSaves().withLogs(),
		},
		after: awaitLogs,
	},
	{
		Name:  "old-keepers",
		About: "a node stalls, and before it is reaped a keeper and an anchor return with old disks; then with empty ones",
		rounds: []round{
			inject(0, snapshot, store2, registry1).and(freeze, node1).and(briefly(oldDisk), store2, registry1).on("node-1").withLogs(),
			inject(0, freeze, node1).and(briefly(wipe), store2, leader).on("node-1").withLogs(),
		},
		after: awaitRepair,
	},
	{
		Name:  "mix",
		About: "random faults of random lengths, many of them near the lease time",
		draws: 4,
	},
	{
		Name:  "crash-in-save",
		About: "a node dies after a cut, after its packs are synced, and after a commit",
		rounds: []round{
			inject(0, crashAt("cut"), busyNode),
			inject(0, crashAt("packs"), busyNode),
			inject(0, crashAt("commit"), busyNode),
		},
	},
	{
		Name:   "crash-in-move",
		About:  "a node dies after it has lowered a guest, started one for a prefetch, and filled one",
		Ladder: true,
		rounds: []round{
			inject(0, crashInMove("lower"), busyNode),
			inject(0, crashInMove("prefetch"), busyNode),
			inject(0, crashInMove("fill"), busyNode),
		},
	},
	{
		Name:     "ladder",
		About:    "guests sleep on every rung and are prefetched, while images on disk are damaged and lost",
		Ladder:   true,
		Harmless: true,
		rounds: []round{
			inject(brief, rotImages, busyNode),
			inject(brief, loseImages, busyNode),
		},
		after: everyRungWoke,
	},
	{
		Name:     "outage",
		About:    "the registry has no quorum; then there are too few store servers",
		Harmless: true,
		rounds: []round{
			inject(12*time.Second, kill, allBut(1, localcluster.RoleRegistry)).asOutage(),
			inject(12*time.Second, kill, allBut(2, localcluster.RoleStore)).withoutSaves(),
		},
	},
	{
		Name:   "double-activation",
		About:  "SIGSTOP a node for 20 s while its guest writes and calls out",
		rounds: []round{{length: stall, faults: []targetedFault{{freeze, busyNode}}, asked: true}},
		after:  checkFencedAndRejoined,
	},
	{
		Name:   "freeze-each",
		About:  "SIGSTOP a node, the registry's leader and a store server at once, for 20 s",
		rounds: []round{inject(stall, freeze, oneOfEach...)},
	},
	{
		Name:  "all-at-once",
		About: "revoke every lease; then SIGKILL every process",
		rounds: []round{
			inject(brief, revoke, leader),
			inject(time.Second, kill, everything).asOutage(),
		},
	},
	{
		Name:     "all-leases",
		About:    "revoke every lease, twice; then SIGSTOP every node until all have run out",
		Harmless: true,
		rounds: []round{
			inject(brief, revoke, leader),
			inject(brief, revoke, leader),
			inject(long, freeze, allBut(0, localcluster.RoleNode)).asOutage().untilNoLease(),
		},
		after: leasesRanOut(3),
	},
	{
		Name:  "node-parts",
		About: "kill a node's volume server; restart a node, the leader and a store server with their clocks shifted",
		rounds: []round{
			inject(brief, killVolumes, busyNode),
			inject(brief, shiftClock, oneOfEach...),
		},
	},
	{
		Name:  "wiped-disk",
		About: "a store server, the registry's leader and a node return with empty disks",
		rounds: []round{
			inject(time.Second, wipe, busyStore),
			inject(time.Second, wipe, leader),
			inject(time.Second, wipe, busyNode),
		},
		after: awaitRepair,
	},
	{
		Name:  "old-disk",
		About: "a store server, a registry member and a node return with earlier copies of their disks",
		rounds: []round{
			inject(0, copyDisk, store1, registry1, node1).on("node-1"),
			inject(long, noFault),
			inject(time.Second, oldDisk, store1, registry1, node1).on("node-1"),
		},
		after: awaitRepair,
	},
	{
		Name:   "old-member",
		About:  "a member lags, the power fails, and another returns from a snapshot before the third is up",
		rounds: []round{oldMember()},
		after:  awaitRepair,
	},
	{
		Name:  "lost-registry",
		About: "every member of the registry loses its disk, and `torpor registry rebuild` brings the cluster back",
		rounds: []round{
			inject(long, noFault),
			lostRegistry(),
		},
		after: awaitRepair,
	},
	{
		Name:  "rot",
		About: "flip bits in a store server's packs, and in a node's cache",
		rounds: []round{
			inject(brief, noFault),
			inject(long, rot, store1),
			inject(long, rot, busyNode),
		},
		after: awaitRepair,
	},
	{
		Name:       "full-disk",
		About:      "the disk of a store server fills up, and then that of a node",
		smallDisks: []string{"store-1", "node-1"},
		rounds: []round{
			inject(long, fill, store1).on("node-1"),
			inject(long, fill, node1).on("node-1").asOutage(),
		},
	},
	{
		Name:       "full-cluster",
		About:      "the disks of all the store servers are kept full, and then those of all the registry's members",
		Harmless:   true,
		smallDisks: []string{"store-1", "store-2", "store-3", "store-4", "registry-1", "registry-2", "registry-3"},
		rounds: []round{
			untilRefusals(keepFull, allBut(0, localcluster.RoleStore)),
			inject(long, keepFull, allBut(0, localcluster.RoleRegistry)).asOutage(),
		},
	},
	{
		Name:       "full-machine",
		About:      "one disk that all the processes share fills up, and only deletions free it",
		Harmless:   true,
		smallDisks: []string{"."},
		rounds:     []round{untilRefusals(fillMachine, store1)},
	},
	{
		Name:       "full-small-machine",
		About:      "the same, but the disk is left so small that replaced pages would fill it again",
		Harmless:   true,
		smallDisks: []string{"."},
		rounds:     []round{untilRefusals(fillSmallMachine, store1)},
	},
	{
		Name:     "drain",
		About:    "drain a node, restart it and undrain it; then one leaves, and a new one joins",
		Harmless: true,
		Gentle:   true,
		rounds: []round{
			inject(0, drain, node1).on("node-1").slowly(2),
			inject(brief, replace, named("node-2")).on("node-2").streaming(2),
			inject(0, noFault).on("node-2"),
		},
	},
	{
		Name:    "waiting-crash",
		About:   "kill a node and cut off another, while guests wait for outbound calls and take turns",
		Waiting: true,
		rounds: []round{
			inject(brief, kill, named("node-2")).on("node-2"),
			inject(long, isolate, named("node-3")).on("node-3"),
		},
	},
	{
		Name:     "waiting-drain",
		About:    "drain and restart a node, while guests wait for outbound calls and take turns",
		Harmless: true,
		Gentle:   true,
		Waiting:  true,
		rounds:   []round{inject(0, drain, named("node-2")).on("node-2").slowly(3)},
	},
	{
		Name:     "calm",
		About:    "no fault",
		Harmless: true,
		rounds:   []round{inject(stall, noFault)},
	},
	{
		Name:     "restart",
		About:    "SIGTERM a node and start it again",
		Harmless: true,
		rounds:   []round{inject(time.Second, terminate, busyNode)},
	},
}

// noFault makes a round in which only time passes.
var noFault faultType

// partitions returns three rounds, which isolate the targets both ways, inbound only, and outbound only.
func partitions(selectors ...selector) []round {
	return []round{inject(long, isolate, selectors...), inject(long, isolateInbound, selectors...),
		inject(long, isolateOutbound, selectors...)}
}

// draw returns a random round, with a fault in at most one process of each role. The round ends on time, whether or not
// the canary was served, because the races are where a fault ends just as others act on it.
func draw(rng *rand.Rand) round {
	r := round{length: time.Duration(rng.Int64N(int64(long))), outage: true, asked: rng.IntN(2) == 0}
	if rng.IntN(2) == 0 {
		r.length = 4*time.Second + r.length/4
	}
	faultTypes := []faultType{kill, freeze, freeze, isolate, isolateInbound, isolateOutbound}
	for _, i := range rng.Perm(len(oneOfEach))[:1+rng.IntN(len(oneOfEach))] {
		r.faults = append(r.faults, targetedFault{faultTypes[rng.IntN(len(faultTypes))], oneOfEach[i]})
	}
	return r
}

// Find returns the scenarios with these names, or all if there are no names.
func Find(names ...string) (found []Scenario, err error) {
	if len(names) == 0 {
		return Scenarios, nil
	}
	for _, name := range names {
		i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q: `torpor verify --help` lists them", name)
		}
		found = append(found, Scenarios[i])
	}
	return found, nil
}

// awaitRepair waits, under load, until the registry and the store could bear the loss of another disk.
func awaitRepair(ctx context.Context, in *Injector) error {
	_, err := leader(ctx, in)
	return errors.Join(err, in.CheckStore(ctx))
}

// checkFencedAndRejoined checks that the thawed node can run the canary again, and has counted the output that it held back.
// A node may have a new lease before it learns of the fence, but it cannot take the canary back before that. So the counts are read last.
func checkFencedAndRejoined(ctx context.Context, in *Injector) error {
	p, _ := in.Cluster.Info().Process(in.busy)
	if node, err := in.Canary.Work(ctx, p.Name); err != nil || node != p.Name {
		return errors.Join(fmt.Errorf("%s did not take the canary back", p.Name), err)
	}
	c := in.Cluster.Client(0)
	c.URL = p.Router
	defer c.HTTP.CloseIdleConnections()
	resp, err := c.Do(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return err
	}
	for _, kind := range []string{"answer", "outbound", "checkpoint"} {
		if !regexp.MustCompile(`(?m)^torpor_fenced_total\{kind="` + kind + `"\} [1-9]`).Match(resp.Body) {
			return fmt.Errorf("%s counted no fenced %s", p.Name, kind)
		}
	}
	return in.Canary.Pause(ctx)
}
