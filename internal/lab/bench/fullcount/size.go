package fullcount

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

// These make up the full count.
const (
	FullRegistered = 2_000_000
	fullActive     = 40_000
	fullCold       = 15_000
	fullWorkers    = 1_500
	fullWakes      = 600
)

const (
	// growth is the share of a rehearsal's wakes for each core that a larger cluster should keep.
	growth = 0.85
	// rateMargin covers chance. A load has its rate as a whole, but one phase may have less, or fewer wakes.
	rateMargin = 1.03
	copies     = 3
	// serversPerClient gives a client of 8 cores one for every six nodes, as docs/benchmarks.md advises.
	serversPerClient = 48
	// nodeCache is that of the runs in journal/machines.md. It holds the template, with a little room for actors.
	nodeCache = 2 << 30
	// judgedShare is the visits to the judged actors for each request of the load. It is small, so that they do not change the load much.
	judgedShare  = 0.01
	judgedActors = 16
)

// Costs is what sizing needs to know, and a rehearsal finds out.
type Costs struct {
	// WakesPerCore is the wakes a second for each of the servers' cores, at a p99 under the target.
	WakesPerCore float64
	// WakeShare is the share of requests that do not find their actor running.
	WakeShare float64
	// ActorDisk is the bytes that an actor adds to all disks, beyond three copies of its own data: its
	// sandbox's pages, its garbage, and its part of the caches and of the template.
	ActorDisk int64
}

func (c Costs) String() string {
	return fmt.Sprintf("A core serves %.3f wakes a second, and %s of requests are wakes. An actor takes %s of disk beyond its copies.",
		c.WakesPerCore, percent(c.WakeShare), bytesText(c.ActorDisk))
}

// Unrehearsed has the costs to assume before any rehearsal. The rates are those of the 50 machines in journal/machines.md,
// and the sizes are guesses.
var Unrehearsed = Costs{WakesPerCore: 0.46, WakeShare: 0.82, ActorDisk: 16 << 20}

// Order is what the operator asks of Size.
type Order struct {
	// Cores are those of each machine, and Disk is the space that the run may use there.
	Cores int
	Disk  int64
	// Servers, unless zero, asks for a rehearsal on so many. Each then has the load and the actors that it would have at the full count.
	Servers    int
	Registered int
}

// Size returns a plan with a new name. It has the fewest servers whose cores can serve the full count, and whose disks stay half empty.
// The actors are as large as that leaves room for, up to those of "packed".
func Size(o Order, c Costs) (Plan, error) {
	room := float64(o.Disk / 2)
	if o.Cores < 1 || o.Servers < 0 || room <= 0 {
		return Plan{}, errors.New("the cores, the disk and the servers must be above zero")
	}
	const actors = fullActive + fullCold
	smallest := model.Small.Scaled(0).Size()
	forCores := fullWakes / (growth * c.WakesPerCore) / float64(o.Cores)
	forDisks := actors * float64(copies*smallest+c.ActorDisk) / room
	fullServers := roundUp(max(forCores, forDisks, minStores))
	actorBytes := (room*float64(fullServers)/actors - float64(c.ActorDisk)) / copies

	p := Plan{Servers: fullServers, Cores: o.Cores, Disk: o.Disk, NodeCache: nodeCache, Registered: o.Registered, JudgedActors: judgedActors}
	if o.Servers > 0 {
		p.Servers = o.Servers
	}
	share := float64(p.Servers) / float64(fullServers)
	p.SharedCrowd = bench.SharedCrowd{
		Name:          newName(),
		Active:        roundUp(share * fullActive),
		Cold:          roundUp(share * fullCold),
		Workers:       p.Servers * roundUp(fullWorkers/float64(fullServers)),
		Clients:       max(2, roundUp(float64(p.Servers)/serversPerClient)),
		ActorScale:    min(1, actorBytes/float64(model.Small.Size())),
		TemplateScale: 1,
	}
	p.Wakes = share * fullWakes
	p.Rate = p.Wakes / c.WakeShare * rateMargin
	p.JudgedRate = max(1, p.Rate*judgedShare)
	// A request touches as much as in "packed" however small its actor is, and a sandbox is no smaller. So the RAM is not scaled.
	p.NodeMemory = bench.NodeMemory(p.Active, model.Small, p.Servers)
	return p, p.check()
}

func newName() string { return "count-" + strings.ToLower(rand.Text()[:6]) }

func roundUp(n float64) int { return int(math.Ceil(n)) }

func bytesText(n int64) string { return humanize.IBytes(uint64(max(0, n))) }

// Describe says what the plan asks for, and which machines it needs.
func (p Plan) Describe(w io.Writer) error {
	if p.Stores > 0 {
		return p.describeHundredth(w)
	}
	cores := p.Machines() * p.Cores
	_, err := fmt.Fprintf(w, "%s: %s\n"+
		"It needs %d machines, each with %d cores and %s of free disk. That is %d cores, or %d core-hours for each half hour.\n"+
		"Places 0 to %d are the registry, %d to %d the clients, and %d to %d the servers.\n"+
		"Each server has %d workers, --node-memory %s and --node-cache %s. Place %d is stalled, and place %d is lost.\n",
		p.Name, p.counts(), p.Machines(), p.Cores, bytesText(p.Disk), cores, cores/2,
		p.firstClient()-1, p.firstClient(), p.firstServer()-1, p.firstServer(), p.Machines()-1,
		p.Workers/p.Servers, bytesText(p.NodeMemory), bytesText(p.NodeCache), p.stalled(), p.lost())
	return err
}

func (p Plan) counts() string {
	return fmt.Sprintf("%d actors registered, %d active and %d cold, of %s each; %d workers; %.1f wakes in %.1f requests a second.",
		p.Registered, p.Active, p.Cold, bytesText(p.Shape().Size()), p.Workers, p.Wakes, p.Rate)
}

// isFull reports whether the plan has the full count.
func (p Plan) isFull() bool {
	return p.Registered >= FullRegistered && p.Active >= fullActive && p.Cold >= fullCold && p.Workers >= fullWorkers && p.Wakes >= fullWakes
}
