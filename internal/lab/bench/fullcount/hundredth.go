package fullcount

import (
	"errors"
	"fmt"
	"io"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

// These make up a hundredth of the full count, rounded to 27 active actors, 10 cold ones and 0.4 wakes a second for each worker.
const (
	hundredthWorkers = 16
	hundredthActive  = 432
	hundredthCold    = 160
	hundredthWakes   = 6.4
	// realScale turns the 400 MiB of "full" into 400 MB.
	realScale = 1e6 / (1 << 20)
)

const (
	// hundredthWakeShare is the share of requests that do not find their actor running.
	hundredthWakeShare = 0.83
	// workerMemory is what the example in docs/deploy.md gives a worker. The cache is small, since the store needs the disk.
	workerMemory, workerCache = 3 << 30, 2 << 30
	// compression is how many times smaller an actor is in the store.
	compression = 3.8
	// fullest is how much of its disk the mean store server may begin with. Shares differ by a third, and garbage comes on top.
	fullest = 0.55
)

// Hundredth returns a plan for a hundredth of the full count, with actors of the real size. Each server has one worker.
// A zone has one copy of every actor, so it needs so many disks. The servers are one zone, and must be enough for that.
func Hundredth(o Order) (Plan, error) {
	p := Plan{
		SharedCrowd: bench.SharedCrowd{
			Name: newName(), Active: hundredthActive, Cold: hundredthCold, Workers: hundredthWorkers, Clients: 1,
			ActorScale: realScale, RealSize: true,
		},
		Registered: o.Registered, Wakes: hundredthWakes, Rate: hundredthWakes / hundredthWakeShare * rateMargin,
		Servers: hundredthWorkers, Cores: o.Cores, Disk: o.Disk, NodeMemory: workerMemory, NodeCache: workerCache,
		JudgedActors: judgedActors / 2,
	}
	p.JudgedRate = 2 * p.Rate * judgedShare
	oneCopy := float64(p.Active+p.Cold) * float64(p.Shape().Size()) / compression
	least := int64(oneCopy / fullest / float64(p.Servers))
	if o.Disk < least {
		return p, fmt.Errorf("the servers need disks of %s, to hold one copy of every actor", bytesText(least))
	}
	if o.Cores < 1 {
		return p, errors.New("the cores must be above zero")
	}
	p.Stores = 2 * max(2, roundUp(oneCopy/fullest/float64(o.Disk)))
	return p, p.check()
}

func (p Plan) isHundredth() bool {
	return p.RealSize && p.ActorScale >= realScale && p.Registered >= FullRegistered &&
		p.Active >= hundredthActive && p.Cold >= hundredthCold && p.Workers == hundredthWorkers && p.Wakes >= hundredthWakes
}

func (p Plan) describeHundredth(w io.Writer) error {
	_, err := fmt.Fprintf(w, "%s: %s\n"+
		"It needs %d machines, each with %s of free disk.\n"+
		"Places 0 to %d are the registry, %d is the client, %d to %d have only a store server, and %d to %d are the servers.\n"+
		"Each server has %d cores, one worker, --node-memory %s and --node-cache %s. Place %d is stalled and cut off.\n",
		p.Name, p.counts(), p.Machines(), bytesText(p.Disk),
		p.firstClient()-1, p.firstClient(), p.firstStore(), p.firstServer()-1, p.firstServer(), p.Machines()-1,
		p.Cores, bytesText(p.NodeMemory), bytesText(p.NodeCache), p.stalled())
	return err
}
