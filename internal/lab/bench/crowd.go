package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// Crowd is many small actors on few workers, over one large warm template.
type Crowd struct {
	Kind      string // Kind is "packed", "storm" or "thrash".
	PerWorker int    // PerWorker is the number of active actors for each worker.
	Length    time.Duration
	Scale     float64 // Scale multiplies the size of the template.

	// Thrash uses none of the remaining fields.
	Rate   float64 // Rate is the wakes a second for each worker.
	NoHold bool    // NoHold keeps guests from computing on their workers after their work.
	Fault  string  // Fault is "", "kill" or "stall".
	// Climb has more rates, each of which is played for Step before the run proper.
	Climb []float64
	Step  time.Duration
	// Slow, if not zero, has the load played twice: on even nodes, and then with so many of them at half speed.
	Slow int
	// StoreRate, if not zero, caps the MB a second that the store sends during a storm.
	StoreRate float64
	// FirstWakes makes a storm of actors that have not woken since they were filled.
	FirstWakes bool
}

// coldPerWorker is how many cold actors a storm wakes for each worker.
const coldPerWorker = 10

func (c Crowd) shape() model.Shape {
	s := model.Small
	if c.Kind == "thrash" {
		s.Rewrite = s.Memory / 4
	}
	return s
}

// actors returns how many actors get steady traffic, and how many only wake in the storm.
func (c Crowd) actors(workers int) (active, cold int) {
	if c.Kind == "storm" {
		cold = coldPerWorker * workers
	}
	return c.PerWorker * workers, cold
}

// NodeMemory gives each node RAM for the own data of a fifth of its actors. Sandboxes and the template come out of that too.
func NodeMemory(active int, shape model.Shape, nodes int) int64 {
	return int64(active) * shape.Size() / 5 / int64(nodes)
}

func (c Crowd) needs(cfg Config) (int64, []string) {
	active, cold := c.actors(cfg.Nodes * cfg.Workers)
	args := []string{"--node-memory", fmt.Sprint(NodeMemory(active, c.shape(), cfg.Nodes))}
	if c.StoreRate > 0 {
		args = append(args, "--netns", "--direct-reads=false") // Direct reads would bypass the cap.
	}
	return int64(active+cold)*c.shape().Size() + model.Full.Scaled(c.Scale).Size(), args
}

func (c Crowd) check(cfg Config) error {
	hasOwnServers := len(cfg.Routers) == 0 && cfg.Nodes >= 3
	switch {
	case c.PerWorker < 1 || c.Length <= 0 || c.Scale <= 0 || c.Rate <= 0 && c.Kind != "thrash":
		return errors.New("--per-worker, --duration, --scale and --rate must be above zero")
	case len(c.Climb) > 0 && (slices.Min(c.Climb) <= 0 || c.Step <= 0):
		return errors.New("--climb and --step must be above zero")
	case c.Fault != "" && c.Fault != "kill" && c.Fault != "stall":
		return fmt.Errorf("%q is not a fault: choose kill or stall", c.Fault)
	case c.Fault != "" && !hasOwnServers:
		return errors.New("--fault needs a cluster that the benchmark starts: give --nodes 4")
	case c.Slow != 0 && (c.Slow < 0 || c.Slow >= cfg.Nodes || !hasOwnServers || c.Fault != "" || runtime.NumCPU() <= cfg.Nodes):
		return errors.New("--slow needs more --nodes than that, and at least 3, a core for each and one to spare, and no --fault")
	case c.StoreRate < 0 || c.StoreRate > 0 && !hasOwnServers:
		return errors.New("--store-rate must be above zero, and needs a cluster that the benchmark starts: give --nodes 4")
	}
	return nil
}

func (c Crowd) run(ctx context.Context, r *run) error {
	base := model.Full.Scaled(c.Scale)
	r.report.describeCrowd(c.Kind, c.shape(), base)
	r.report.LiveBytes = base.Size()
	if r.local == nil {
		r.report.note("The cluster was already running, so its RAM may hold more than a fifth of the actors.")
	}
	if err := r.createTemplate(ctx, base, &model.New(base, r.rand).Layout); err != nil {
		return err
	}
	active, cold := c.actors(r.workers)
	total := active + cold
	if c.StoreRate > 0 {
		total += calibrationActors
	}
	if err := r.createActors(ctx, total, c.shape()); err != nil {
		return err
	}
	err := each(ctx, r.actors[active:], r.parallelism(), func(ctx context.Context, s *benchActor) error {
		if c.FirstWakes {
			return r.pause(ctx, s, client.DropAll)
		}
		return r.makeCold(ctx, s)
	})
	if err != nil {
		return err
	}
	r.evictStoreFiles()

	if c.Kind == "thrash" {
		err = c.thrash(ctx, r)
	} else {
		err = c.packed(ctx, r, active, cold)
	}
	if err != nil {
		return err
	}
	return r.checkAnswers(ctx)
}

// makeCold gives an actor one ordinary awake period, since the one that filled it says nothing of what a request touches.
// Then it drops the actor from every cache.
func (r *run) makeCold(ctx context.Context, s *benchActor) error {
	if err := errors.Join(r.pause(ctx, s, client.DropMemory), r.warm(ctx, s)); err != nil {
		return err
	}
	return r.pause(ctx, s, client.DropAll)
}

// packed plays the traffic of coding agents. If there are cold actors, it adds a storm of them in the middle half of the run.
func (c Crowd) packed(ctx context.Context, r *run, active, cold int) (err error) {
	if err := c.climb(ctx, r, active); err != nil {
		return err
	}
	if c.Slow > 0 {
		return c.compareSpeeds(ctx, r, active)
	}
	arrivals := workload.Agents(r.rand, active, c.Rate*float64(r.workers), c.Length)
	if cold > 0 {
		for i := range arrivals {
			arrivals[i].Group = "bystanders"
		}
		arrivals = workload.Sort(append(arrivals, workload.Storm(r.rand, active, cold, c.Length/4, c.Length/2)...))
	}
	var capped *storeCap
	if c.StoreRate > 0 {
		if capped, err = r.capStore(ctx, c.StoreRate*1e6, r.actors[active+cold:]); err != nil {
			return err
		}
	}
	var f *fault
	if c.Fault != "" {
		f = r.planFault(ctx, c.Fault, c.Length/3)
	}
	phases, err := r.play(ctx, c.withHolds(arrivals), c.Length, []string{c.Kind}, f)
	if f != nil {
		err = errors.Join(err, f.wait())
	}
	if capped != nil {
		err = errors.Join(err, capped.remove())
	}
	if err != nil {
		return err
	}
	if capped != nil {
		r.report.Capped = capped.outcome(phases[0].Samples, r.report.Touched, (c.Length / 4).Seconds(), (c.Length / 2).Seconds())
	}
	if cold > 0 {
		var last float64
		for _, s := range phases[0].Samples {
			if s.Group == "storm" {
				last = max(last, s.end()-s.Hold.seconds())
			}
		}
		r.report.Notes = append(r.report.Notes, fmt.Sprintf("The storm lasted from %.0f s to %.0f s. Its last request was served at %.1f s.",
			(c.Length/4).Seconds(), (c.Length*3/4).Seconds(), last))
	}
	r.report.Phases = append(r.report.Phases, phases...)
	return nil
}

// withHolds takes the holds off, if they are not wanted.
func (c Crowd) withHolds(arrivals []workload.Arrival) []workload.Arrival {
	if c.NoHold {
		for i := range arrivals {
			arrivals[i].Hold = 0
		}
	}
	return arrivals
}

func (c Crowd) thrash(ctx context.Context, r *run) (err error) {
	var names []string
	for _, load := range workload.ThrashLoads {
		names = append(names, fmt.Sprintf("load %.0f%%", 100*load))
	}
	step := c.Length / time.Duration(len(names))
	if r.report.Phases, err = r.play(ctx, workload.Thrash(len(r.actors), r.workers, step), step, names, nil); err != nil {
		return err
	}
	var peak, last float64
	for _, p := range r.report.Phases {
		peak = max(peak, p.Goodput)
		last = p.Goodput
	}
	r.report.note("Goodput at twice the capacity was %.0f%% of its peak.", 100*last/peak)
	return nil
}
