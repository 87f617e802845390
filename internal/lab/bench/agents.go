package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/codingagent"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
)

// These are the phases of Agents. All play turns of the same lengths.
const (
	phaseOwnWorker = "own-worker" // Each agent has a worker of its own. The other phases are compared with this one.
	phaseShared    = "shared"     // The agents share the workers, as they do in all the phases below.
	phaseLongTools = "long-tools" // One tool in ten computes for longTool.
	phaseHangUp    = "hang-up"    // Each client hangs up in mid-turn, and comes back when the model has given its last answer.
	phaseDrain     = "drain"      // One node is drained.
	phaseRestart   = "restart"    // Every process of the cluster is restarted in turn.
)

// AgentPhases lists the phases of Agents, in the order in which they run.
var AgentPhases = []string{phaseOwnWorker, phaseShared, phaseLongTools, phaseHangUp, phaseDrain, phaseRestart}

const (
	// longTool is the 90th percentile of a tool's run, and longestCall the 99th of the model's time, in recorded runs.
	longTool    = 14 * time.Second
	longestCall = 84 * time.Second
	// shortTool is how long the two commands of a turn compute. With their own work, they take a tool's median time of 0.3 s.
	shortTool = 250 * time.Millisecond
	// The first turns begin at random within rampUp, and the last ones end within rampUp after the phase's length.
	rampUp = 10 * time.Second
	// agentMemory is the RAM that a node gets for each agent. It is well above what one holds, so that none leaves RAM.
	agentMemory = 512 << 20
	// agentBytes is about what one agent takes in the store during a run.
	agentBytes = 100 << 20
)

// Agents runs a real coding agent inside each actor. It calls a scripted model, while a client follows its stream.
type Agents struct {
	Phases    []string
	PerWorker int
	Share     float64       // Share is the share of the agents that are in the middle of a turn at any time.
	Length    time.Duration // Length is that of each phase.
	// DrainDeadline is how long a drain waits for streams and calls. If it is zero, a restart does not drain first.
	DrainDeadline time.Duration
	// Secret gives the model's key to the cluster, which adds it to each call. The agents then hold only a placeholder.
	Secret bool
}

// agentRun is the state of one run of Agents.
type agentRun struct {
	*run
	Agents
	model  *codingagent.Model
	agents []*agent
	// inSandboxes makes each agent an E2B sandbox.
	inSandboxes bool
}

// agent is an actor with a coding agent in it.
type agent struct {
	*benchActor
	busy         sync.Mutex               // busy is held for the length of a turn.
	conversation codingagent.Conversation // conversation is guarded by busy.
	broken       bool                     // broken is set once a turn has failed, and no more can be checked. It is guarded by busy.
}

// needs asks for spare workers, with which the agents start sooner.
func (w Agents) needs(cfg Config) (int64, []string) {
	agents := int64(w.PerWorker * cfg.Workers * cfg.Nodes)
	return templateBytes + agentBytes*agents, w.upArgs(cfg, max(cfg.Workers, runtime.NumCPU()/2/cfg.Nodes))
}

// upArgs gives the nodes RAM for every agent, even with one node away, and keeps the guests from all but the model.
func (w Agents) upArgs(cfg Config, workers int) []string {
	perNode := w.PerWorker * cfg.Workers * cfg.Nodes / max(1, cfg.Nodes-1)
	memory := perNode*agentMemory + 2<<30
	return []string{"--workers", fmt.Sprint(workers), "--node-memory", fmt.Sprint(memory)}
}

func (w Agents) check(cfg Config) error {
	for _, phase := range w.Phases {
		if !slices.Contains(AgentPhases, phase) {
			return fmt.Errorf("%q is not a phase: choose from %s", phase, strings.Join(AgentPhases, ", "))
		}
		if (phase == phaseDrain || phase == phaseRestart) && cfg.Nodes < 3 {
			return fmt.Errorf("the phase %q needs --nodes 3 or more", phase)
		}
	}
	switch {
	case len(cfg.Routers) > 0:
		return errors.New("this workload needs a cluster that the benchmark starts: give --nodes, or unset TORPOR_URL")
	case w.PerWorker < 1 || w.Share <= 0 || w.Share > 1:
		return errors.New("--per-worker must be above zero, and --mid-turn above zero and at most 1")
	case w.Length < 2*rampUp:
		return fmt.Errorf("--duration must be at least %v", 2*rampUp)
	}
	return nil
}

func (w Agents) run(ctx context.Context, r *run) error {
	scripted, err := codingagent.StartModel()
	if err != nil {
		return err
	}
	defer scripted.Close()
	a := &agentRun{run: r, Agents: w, model: scripted}
	if err := a.create(ctx, w.PerWorker*r.config.Nodes*r.config.Workers); err != nil {
		return err
	}
	lanes := drawLanes(r.rand, max(1, int(math.Round(w.Share*float64(len(a.agents))))), w.Length)
	r.report.Workload = "agents"
	r.report.Workers = r.config.Nodes * r.config.Workers
	r.report.Shape = fmt.Sprintf("Each is the coding agent pi, and %d are in mid-turn at any time. A turn is %d calls to the model, "+
		"with a tool between each two.", len(lanes), codingagent.Calls)

	workers := 0
	for _, phase := range AgentPhases {
		if !slices.Contains(w.Phases, phase) {
			continue
		}
		want := r.config.Workers
		if phase == phaseOwnWorker {
			want *= w.PerWorker
		}
		if want != workers {
			workers = want
			if err := a.restartWith(ctx, workers); err != nil {
				return err
			}
		}
		if err := a.measurePhase(ctx, phase, lanes); err != nil {
			return err
		}
	}
	r.report.compareWithOwnWorker()

	// A last turn shows that each agent's memory and files come back whole from the store.
	if err := a.pauseAll(ctx, client.DropAll); err != nil {
		return err
	}
	return a.quickTurns(ctx, "checking each agent")
}

// audit has only the rollbacks left to count. Each turn was checked as it ended.
func (Agents) audit(ctx context.Context, r *run) error {
	for _, s := range r.actors {
		described, err := r.routers[0].Actor(ctx, s.id)
		if err != nil {
			return err
		}
		r.report.Rollbacks += described.Rollbacks
	}
	return nil
}

// create makes the template and so many agents, and gives each its first turn.
func (a *agentRun) create(ctx context.Context, count int) error {
	a.progress.begin("creating the template", 0)
	spec := client.Spec{
		Command:     []string{codingagent.Node, "/guest.js"},
		Env:         []string{"HOME=/root", "MODEL_URL=https://" + a.model.Address},
		AllowEgress: []string{a.model.Address},
		Port:        8080,
	}
	if !a.Secret {
		spec.Env = append(spec.Env, "MODEL_KEY="+a.model.Key, "NODE_EXTRA_CA_CERTS=/model.pem")
	} else if err := a.giveKeyToCluster(ctx, &spec); err != nil {
		return err
	}
	files := io.MultiReader(model.TarEntry("guest.js", codingagent.Guest), model.TarEntry("model.pem", a.model.Certificate))
	upload := a.uploadTemplate
	if a.inSandboxes {
		upload = a.uploadSandboxTemplate
	}
	if err := upload(ctx, spec, files); err != nil {
		return err
	}
	for i := range count {
		s := &benchActor{id: fmt.Sprint(a.name, "-", i), router: i}
		a.actors = append(a.actors, s)
		a.agents = append(a.agents, &agent{benchActor: s})
		var err error
		if a.inSandboxes {
			err = a.createSandbox(ctx, s)
		} else {
			err = a.routerOf(s, 0).CreateActor(ctx, s.id, a.name)
		}
		if err != nil {
			return fmt.Errorf("create %s: %w", s.id, err)
		}
	}
	a.report.Actors = len(a.agents)
	return a.quickTurns(ctx, "starting agents")
}

// giveKeyToCluster makes the model's key a secret, which spec's guests use. It restarts the nodes, so that they trust the model.
func (a *agentRun) giveKeyToCluster(ctx context.Context, spec *client.Spec) error {
	roots := filepath.Join(a.local.Dir(), "model.pem")
	if err := os.WriteFile(roots, a.model.Certificate, 0o644); err != nil {
		return err
	}
	a.config.UpArgs = slices.Concat(a.config.UpArgs, []string{"--egress-roots", roots})
	_, args := a.needs(a.config)
	if err := a.restart(ctx, args); err != nil {
		return err
	}
	spec.Env = append(spec.Env, "MODEL_KEY=placeholder")
	spec.EgressHeaders = []client.EgressHeader{{Host: a.model.Address, Name: "X-Api-Key", Value: "${secrets.model}"}}
	_, err := a.routers[0].Secrets().Set(ctx, "model", a.model.Key)
	return err
}

// restartWith restarts the cluster with so many workers on each node, and brings every agent back into RAM.
func (a *agentRun) restartWith(ctx context.Context, workers int) error {
	a.progress.begin("restarting", 0)
	if err := a.restart(ctx, a.upArgs(a.config, workers)); err != nil {
		return err
	}
	return a.quickTurns(ctx, "waking each once")
}

// quickTurns gives each agent a short turn that is checked, but not measured.
func (a *agentRun) quickTurns(ctx context.Context, stage string) error {
	a.progress.begin(stage, len(a.agents))
	return each(ctx, a.agents, min(2*a.workers, runtime.NumCPU()), func(ctx context.Context, s *agent) error {
		defer a.progress.step()
		if s.broken {
			return nil
		}
		if sample := a.playTurn(ctx, quickTurn(s), time.Now()); sample.Error != "" {
			return fmt.Errorf("a turn of %s: %s", s.id, sample.Error)
		}
		return nil
	})
}

// quickTurn returns a turn in which the model takes hardly any time.
func quickTurn(s *agent) plannedTurn {
	turn := plannedTurn{agent: s}
	for i := range turn.times.Model {
		turn.times.Model[i] = 100 * time.Millisecond
	}
	return turn
}

func (a *agentRun) pauseAll(ctx context.Context, drop client.Drop) error {
	return each(ctx, a.actors, runtime.NumCPU(), func(ctx context.Context, s *benchActor) error { return a.pause(ctx, s, drop) })
}

// lane is a series of turns, each of which is due when the script of the last one ends. Any agent may take any of them.
// So the number of lanes is the number of agents in mid-turn.
type lane struct {
	start time.Duration
	turns []codingagent.Times
}

// drawLanes draws lanes that all end soon after length, so that the load is even until the end.
func drawLanes(r *rand.Rand, count int, length time.Duration) (lanes []lane) {
	for len(lanes) < count {
		l := lane{start: time.Duration(r.Int64N(int64(rampUp)))}
		end := l.start
		for end < length {
			times := codingagent.Times{Compute: [codingagent.Calls]time.Duration{1: shortTool, 2: shortTool}}
			for i := range times.Model {
				times.Model[i] = min(workload.ThinkTime(r), longestCall)
			}
			l.turns = append(l.turns, times)
			end += times.Total()
		}
		if end < length+rampUp {
			lanes = append(lanes, l)
		}
	}
	return lanes
}

// plannedTurn is a turn that is due in a phase.
type plannedTurn struct {
	number int // number is the same in every phase.
	agent  *agent
	at     time.Duration
	times  codingagent.Times
	// hangUpAfter is how far into the turn its client hangs up. At zero it stays.
	hangUpAfter time.Duration
}

// plan returns a phase's turns in the order in which they are due. Each goes to the agent that has been idle for longest.
func (a *agentRun) plan(phase string, lanes []lane) (turns []plannedTurn) {
	for _, l := range lanes {
		at := l.start
		for _, times := range l.turns {
			turn := plannedTurn{number: len(turns), at: at, times: times}
			// A turn has three tools, so this is one tool in ten.
			if phase == phaseLongTools && turn.number*3%10 < 3 {
				turn.times.Compute[1] = longTool
			}
			if phase == phaseHangUp {
				turn.hangUpAfter = time.Duration((0.1 + 0.4*a.rand.Float64()) * float64(times.Total()))
			}
			turns = append(turns, turn)
			at += turn.times.Total()
		}
	}
	slices.SortFunc(turns, func(x, y plannedTurn) int { return int(x.at - y.at) })
	idleFrom := make([]time.Duration, len(a.agents))
	for i := range turns {
		longestIdle := slices.Index(idleFrom, slices.Min(idleFrom))
		turns[i].agent = a.agents[longestIdle]
		idleFrom[longestIdle] = turns[i].at + turns[i].times.Total()
	}
	return turns
}

// measurePhase plays a phase, and adds it to the report. The agents are paused before and after it, so it pays for its own saves.
func (a *agentRun) measurePhase(ctx context.Context, phase string, lanes []lane) error {
	if err := a.pauseAll(ctx, client.DropNothing); err != nil {
		return err
	}
	turns := a.plan(phase, lanes)
	a.progress.begin(phase, len(turns))
	before := a.usage(ctx)
	start := time.Now()

	samples := make([]TurnSample, len(turns))
	var playing sync.WaitGroup
	for _, turn := range turns {
		playing.Go(func() {
			samples[turn.number] = a.playTurn(ctx, turn, start.Add(turn.at))
			samples[turn.number].At = turn.at.Seconds()
			a.progress.step()
		})
	}
	departures, err := a.disturb(ctx, phase, start.Add(2*rampUp))
	playing.Wait()
	if err != nil {
		return fmt.Errorf("%s: %w", phase, err)
	}
	if err := a.pauseAll(ctx, client.DropNothing); err != nil {
		return err
	}
	result := newTurnPhase(phase, samples, departures, before, a.usage(ctx))
	result.Memory = a.heldMemory(ctx) / int64(len(a.agents))
	a.report.TurnPhases = append(a.report.TurnPhases, result)
	return nil
}
