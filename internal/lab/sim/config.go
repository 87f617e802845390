package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// Config describes a run. Start from Target.
type Config struct {
	Scenario string // Scenario is "steady", "storm", "stall", "thrash" or "faults".
	Seed     uint64
	Length   time.Duration

	// Of the Registered actors, only Active get steady traffic.
	Registered, Active int
	Rate               float64       // Rate is the wakes a second.
	Hold               time.Duration // Hold is the mean time that a request keeps its worker, beyond its work.
	Actor              Shape

	Nodes, Workers int // Workers is the sum over all nodes.
	Cores          int // Cores is the count on each node.
	Slow           int // Slow is how many of the machines compute at half speed.
	Apart          int // Apart is how many of each actor's three copies are on store servers that have no node beside them.
	// NodeMemory is the RAM for a node's guests. At zero, all nodes together hold a fifth of the active actors.
	NodeMemory, NodeCache int64
	Link, Disk            float64 // These are each machine's, in bytes a second.
	RoundTrip             time.Duration
	Costs                 Costs

	Lease, CheckpointEvery time.Duration

	Storm    int  // Storm is how many cold actors wake within a minute.
	ReadAll  bool // ReadAll has the storm's actors go on to read all their memory.
	Stalled  int  // Stalled is how many machines the scenario "stall" stops, for StallFor.
	StallFor time.Duration

	naive   bool   // naive selects the policy in naive.go.
	oneHost bool   // oneHost has all machines share their cores and disk.
	replay  *Bench // replay has the requests of the scenario "replay".
	// oldProtocol is Bench.OldProtocol.
	oldProtocol bool

	// Tests plant bugs with these. tamper alters each step before the registry applies it, and noGate skips the check of the fence.
	// noSeal has a reap read a log and leave it open.
	tamper         func(stored actor.Record, step *ownership.Step)
	noGate, noSeal bool
}

// Shape is an actor's sizes, in bytes.
type Shape struct {
	Memory  int64
	Sandbox int64 // Sandbox is the RAM that an actor takes with none of its memory loaded.
	// WorkingSet is fetched ahead by a wake. Each request also reads Fresh bytes at new places, in Faults serial reads.
	WorkingSet, Fresh int64
	Faults            int
	Stored            int64 // Stored is what each request adds to the next checkpoint.
	// FileFaults is how many serial reads of files each request makes at new places. Unlike memory, files are never all in RAM.
	FileFaults int
}

// Costs are the times that things take on an idle machine. journal/simulator.md says where each is from.
type Costs struct {
	// A wake that is not from RAM restores a sandbox, and loads its working set. Both keep Cores busy.
	Restore, Load time.Duration
	Cores         float64
	Warm          time.Duration // Warm is the guest's own work on a request.
	Cut, Pack     time.Duration // A save stops the guest for Cut, and then compresses for Pack.
	// Upkeep is the CPU time of a request that it does not wait for: spare sandboxes, the collector, and so on.
	Upkeep time.Duration
	// Spread is the standard deviation of the logarithm of each time.
	Spread float64

	DiskRead, ServerRead, Sync  time.Duration
	LogAppend                   time.Duration
	RegistryRead, RegistryWrite time.Duration
	Reads, Writes               float64 // These are how many the registry serves in a second.
}

const mib = 1 << 20

// Target returns a scenario at the size that Torpor is meant for.
func Target(scenario string) Config {
	c := Config{
		Scenario: scenario,
		Seed:     1,
		Length:   10 * time.Minute,

		Registered: 2_000_000,
		Active:     40_000,
		Rate:       600,
		Hold:       500 * time.Millisecond,
		Actor:      Shape{Memory: 400 * mib, Sandbox: 40 * mib, WorkingSet: 37 * mib, Fresh: 7 * mib, Faults: 140, Stored: 6656 << 10},

		Nodes:     200,
		Workers:   1500,
		Cores:     16,
		NodeCache: 20 << 30,
		Link:      10e9 / 8,
		Disk:      1e9,
		RoundTrip: 500 * time.Microsecond,
		Costs: Costs{
			Restore:       45 * time.Millisecond,
			Load:          135 * time.Millisecond,
			Cores:         3,
			Warm:          35 * time.Millisecond,
			Cut:           45 * time.Millisecond,
			Pack:          40 * time.Millisecond,
			Upkeep:        100 * time.Millisecond,
			Spread:        0.15,
			DiskRead:      200 * time.Microsecond,
			ServerRead:    320 * time.Microsecond,
			Sync:          10 * time.Millisecond,
			LogAppend:     700 * time.Microsecond,
			RegistryRead:  time.Millisecond,
			RegistryWrite: 2 * time.Millisecond,
			Reads:         54_000,
			Writes:        7_000,
		},

		Lease:           5 * time.Second,
		CheckpointEvery: 10 * time.Second,

		Storm:    15_000,
		Stalled:  50,
		StallFor: 20 * time.Second,
	}
	if scenario == "thrash" {
		c.Active = 30 * c.Workers
		c.Length = time.Minute
	}
	return c
}

// Faults returns a small run, with random sizes and faults.
func Faults(seed uint64) Config {
	c := Target("faults")
	r := rand.New(rand.NewPCG(seed, 0))
	c.Seed = seed
	c.Length = 40 * time.Second
	c.Nodes = 3 + r.IntN(4)
	c.Workers = c.Nodes + r.IntN(c.Nodes)
	c.Active = 3 + r.IntN(3*c.Workers)
	c.Registered = c.Active
	c.Rate = 1.5 + 3*r.Float64()
	c.Hold = 200 * time.Millisecond
	c.Actor = Shape{Memory: 8 * mib, Sandbox: 4 * mib, WorkingSet: 4 * mib, Fresh: mib / 2, Faults: 6, Stored: mib}
	c.Costs.Restore = 10 * time.Millisecond
	c.Costs.Load = 15 * time.Millisecond
	c.Costs.Warm = 5 * time.Millisecond
	c.Costs.Upkeep = 0
	c.NodeMemory = (8 + r.Int64N(40)) * mib
	c.NodeCache = (1 + r.Int64N(40)) * mib
	c.Link = 4e6 * float64(int(1)<<r.IntN(8))
	c.Lease = time.Duration(1+r.IntN(3)) * time.Second
	c.CheckpointEvery = time.Duration(1+r.IntN(10)) * time.Second
	return c
}

// complete checks a Config, and fills in what follows from the rest.
func (c *Config) complete() error {
	a := c.Actor
	switch {
	case c.Nodes < 1 || c.Workers < c.Nodes:
		return fmt.Errorf("%d workers cannot be on %d nodes: give at least one node, and a worker for each", c.Workers, c.Nodes)
	case c.Slow < 0 || c.Slow > c.Nodes:
		return errors.New("--slow must be from 0 to --nodes")
	case c.Apart < 0 || c.Apart > copies:
		return fmt.Errorf("--apart must be from 0 to %d", copies)
	case c.Active < 1 || c.Active > c.Registered:
		return errors.New("--active must be from 1 to --registered")
	case c.Scenario == "storm" && (c.Storm < 1 || c.Storm > c.Registered-c.Active):
		return errors.New("--storm must be from 1 to the number of actors that are registered and not active")
	case c.Scenario == "stall" && (c.Stalled < 1 || c.StallFor <= 0):
		return errors.New("--stalled and --stall-for must be above zero")
	case c.Length < time.Second || c.Lease < 100*time.Millisecond || c.CheckpointEvery <= 0 || c.RoundTrip < 0:
		return errors.New("--duration must be at least 1s, --lease at least 100ms, and no time may be negative")
	case !(c.Rate > 0 && c.Link > 0 && c.Disk > 0) || c.Cores < 1 || c.Hold < 0 || c.Scenario == "thrash" && c.Hold == 0:
		return errors.New("--rate, --hold, --cores, --link and --disk must be above zero")
	case a.WorkingSet < 1 || a.Stored < 1 || a.Faults < 0 || a.FileFaults < 0 || a.WorkingSet > a.Memory:
		return errors.New("--working-set must be at most --actor-memory, and no count of faults negative")
	}
	if c.NodeMemory == 0 {
		// This is the least that a woken actor holds, so RAM never has room for more than a fifth of the actors.
		c.NodeMemory = int64(c.Active) * (a.Sandbox + a.WorkingSet + a.Fresh) / 5 / int64(c.Nodes)
	}
	return nil
}
