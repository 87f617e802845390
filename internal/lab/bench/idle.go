package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/lab/bench/codingagent"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/lab/workload"
	"github.com/torpor-dev/torpor/internal/template/base"
)

const (
	// pollerMemory is the RAM that a node gets for each sandbox that polls. It is well above what one holds.
	pollerMemory = 96 << 20
	// emptyTime is how long the cluster's own use of processors is measured, before it has any sandbox.
	// It is first left alone for as long, since a node that has just begun is still starting its spare sandboxes.
	emptyTime = 15 * time.Second
	// sandboxLife is an E2B sandbox's timeout. It only ends one that an interrupted run has left behind.
	sandboxLife = 24 * time.Hour
)

// Idle finds what E2B sandboxes cost while nobody calls them.
type Idle struct {
	// Agents puts a real coding agent, which has had one turn, in each. Otherwise each has a program that polls ten times a second.
	Agents    bool
	Sandboxes int
	// The sandboxes are left alone for Settle, and are then measured for Length.
	Settle, Length time.Duration
}

// IdleCost is what one idle sandbox costs, beyond what the empty cluster does.
type IdleCost struct {
	Processors     float64 `json:"processors"`
	TurnsPerSecond float64 `json:"turns_per_s"` // TurnsPerSecond counts the times that it gave up a worker.
	SavesPerMinute float64 `json:"saves_per_minute"`
	StoredPerDay   int64   `json:"stored_bytes_per_day"`
	Memory         int64   `json:"memory_bytes"`
}

func (w Idle) needs(cfg Config) (int64, []string) {
	disk, memory := int64(model.Small.Memory), int64(pollerMemory)
	if w.Agents {
		disk, memory = agentBytes, agentMemory
	}
	count := int64(w.Sandboxes)
	return templateBytes + count*disk, []string{"--node-memory", fmt.Sprint(count*memory/int64(cfg.Nodes) + 2<<30)}
}

func (w Idle) check(cfg Config) error {
	switch {
	case len(cfg.Routers) > 0:
		return errors.New("this benchmark needs a cluster that it starts: give --nodes, or unset TORPOR_URL")
	case w.Sandboxes < 1 || w.Settle < 0 || w.Length <= 0:
		return errors.New("--sandboxes and --duration must be above zero, and --settle not below it")
	}
	return nil
}

func (w Idle) run(ctx context.Context, r *run) error {
	r.report.Workload = "idle"
	r.progress.begin("the empty cluster", 0)
	_ = sleepUntil(ctx, time.Now().Add(min(emptyTime, w.Settle))) // The next sleep then fails too.
	before := r.usage(ctx)
	if err := sleepUntil(ctx, time.Now().Add(min(emptyTime, w.Length))); err != nil {
		return err
	}
	empty := r.usage(ctx).processorsSince(before)
	if w.Agents {
		return w.runAgents(ctx, r, empty)
	}
	return w.runPollers(ctx, r, empty)
}

func (w Idle) runPollers(ctx context.Context, r *run, empty float64) error {
	r.report.Shape = "Each is an E2B sandbox, with a program that looks for a file ten times a second."
	r.progress.begin("creating the template", 0)
	spec := client.Spec{Command: []string{"python3", "-S", "/counter.py", "--poll"}, Port: 8080}
	if err := r.uploadSandboxTemplate(ctx, spec, model.TarEntry("counter.py", counterGuest)); err != nil {
		return err
	}
	c := &counters{run: r, counts: map[*benchActor]*countsSeen{}}
	for i := range w.Sandboxes {
		s := &benchActor{id: fmt.Sprint(r.name, "-", i), router: i}
		r.actors = append(r.actors, s)
		c.counts[s] = &countsSeen{seen: map[int]bool{}}
	}
	r.report.Actors = w.Sandboxes
	r.progress.begin("starting sandboxes", w.Sandboxes)
	err := each(ctx, r.actors, r.parallelism(), func(ctx context.Context, s *benchActor) error {
		defer r.progress.step()
		if err := r.createSandbox(ctx, s); err != nil {
			return fmt.Errorf("create a sandbox: %w", err)
		}
		return c.touch(ctx, s)
	})
	if err != nil {
		return err
	}

	var polls, lifetimes float64
	started := time.Now()
	err = w.measure(ctx, r, empty, func(s *benchActor) Sample {
		sample := c.send(ctx, s, time.Now(), workload.Arrival{})
		polls += float64(c.counts[s].polls.Load())
		lifetimes += time.Since(started).Seconds()
		return sample
	})
	r.report.note("Each polled about %.0f times a second. Fewer than 10 would mean that its timers were late.", polls/lifetimes)
	return err
}

func (w Idle) runAgents(ctx context.Context, r *run, empty float64) error {
	r.report.Shape = "Each is an E2B sandbox with the coding agent pi, which has had one turn. " +
		"The next request is another turn, whose time is given without the model's."
	scripted, err := codingagent.StartModel()
	if err != nil {
		return err
	}
	defer scripted.Close()
	a := &agentRun{run: r, model: scripted, inSandboxes: true}
	if err := a.create(ctx, w.Sandboxes); err != nil {
		return err
	}
	agents := map[*benchActor]*agent{}
	for _, s := range a.agents {
		agents[s.benchActor] = s
	}
	return w.measure(ctx, r, empty, func(s *benchActor) Sample {
		due := time.Now()
		turn := a.playTurn(ctx, quickTurn(agents[s]), due)
		return Sample{Actor: s.id, Latency: turn.Time - turn.Script, Hold: turn.Script, From: turn.From, Error: turn.Error, due: due}
	})
}

// measure leaves the sandboxes alone, and notes their cost. Then it calls one after another, twice each: the second is the first's floor.
func (w Idle) measure(ctx context.Context, r *run, empty float64, call func(*benchActor) Sample) error {
	r.progress.begin("idle", 0)
	_ = sleepUntil(ctx, time.Now().Add(w.Settle)) // The next sleep then fails too.
	before := r.usage(ctx)
	if err := sleepUntil(ctx, time.Now().Add(w.Length)); err != nil {
		return err
	}
	after := r.usage(ctx)
	r.report.Idle = newIdleCost(before, after, empty, w.Sandboxes)
	r.report.Idle.Memory = r.heldMemory(ctx) / int64(w.Sandboxes)
	r.report.note("The cluster kept %.2f processors busy, and %.2f while it was empty.", after.processorsSince(before), empty)

	r.progress.begin("the next request", w.Sandboxes)
	var samples []Sample
	for _, s := range r.actors {
		sample := call(s)
		again := call(s)
		sample.Floor = &again.Latency
		r.progress.addSample(sample)
		samples = append(samples, sample)
	}
	r.report.Phases = []Phase{r.newPhase("the next request", after.at, time.Since(after.at), samples, after, r.usage(ctx))}
	return ctx.Err()
}

func newIdleCost(before, after usage, empty float64, sandboxes int) *IdleCost {
	sandboxSeconds := after.at.Sub(before.at).Seconds() * float64(sandboxes)
	counters := after.since(before)
	rate := func(counter string) (perSecond float64) {
		for name, n := range counters {
			if withoutLabels, _, _ := strings.Cut(name, "{"); withoutLabels == counter {
				perSecond += n / sandboxSeconds
			}
		}
		return perSecond
	}
	return &IdleCost{
		Processors:     (after.processorsSince(before) - empty) / float64(sandboxes),
		TurnsPerSecond: rate("torpor_stops_total"),
		SavesPerMinute: rate("torpor_checkpoints_total") * time.Minute.Seconds(),
		StoredPerDay:   int64(rate("torpor_store_stored_bytes_total") * (24 * time.Hour).Seconds()),
	}
}

func (Idle) audit(ctx context.Context, r *run) error { return Agents{}.audit(ctx, r) }

func (r *Report) idleTable() Table {
	t := Table{Title: "The cost of one idle sandbox"}
	t.Add("", "processors", "turns/s", "saves/min", "stored a day", "RAM")
	if c := r.Idle; c != nil {
		t.Add("each", fmt.Sprintf("%.4f", c.Processors), fmt.Sprintf("%.1f", c.TurnsPerSecond), fmt.Sprintf("%.1f", c.SavesPerMinute),
			mib(c.StoredPerDay), mib(c.Memory))
	}
	return t
}

// uploadSandboxTemplate is uploadTemplate for E2B sandboxes, whose command runs under the guest agent.
func (r *run) uploadSandboxTemplate(ctx context.Context, spec client.Spec, files io.Reader) error {
	path, err := base.AgentProgram(filepath.Dir(r.config.Program))
	if err != nil {
		return err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return r.uploadTemplate(ctx, base.UnderAgent(spec), io.MultiReader(files, model.TarProgram(protocol.Program[1:], program)))
}

// createSandbox makes an actor as E2B's SDK does. The cluster picks its id, which replaces the one that s has.
func (r *run) createSandbox(ctx context.Context, s *benchActor) error {
	body, _ := json.Marshal(map[string]any{"templateID": r.name, "timeout": sandboxLife.Seconds()}) // It has a string and a number.
	resp, err := r.routerOf(s, 0).Do(ctx, http.MethodPost, "/sandboxes", nil, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if resp.Status != http.StatusCreated {
		return fmt.Errorf("status %d: %.200s", resp.Status, resp.Body)
	}
	var made struct{ SandboxID string }
	if err := json.Unmarshal(resp.Body, &made); err != nil {
		return err
	}
	s.id = made.SandboxID
	return nil
}
