package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

// warmRuns is how often each tool is timed to find its warm time. A first run before them is not counted.
const warmRuns = 3

// project is what the benchmark knows of an actor that is a workspace.
type project struct {
	kind  string
	tools []string
	// warm has each tool's median time in this actor while it is awake. It does not change once the actor has started.
	// A time from minutes ago is good enough to plan traffic by, but a tail is taken against the twin.
	warm map[string]time.Duration

	// The rest is guarded by subject.mu while requests are in progress.
	random    *rand.Rand
	lastTool  string
	unchecked []toolRun
	model     workspace.Model
}

// toolRun is an answer that waits to be checked.
type toolRun struct {
	request        workspace.Request
	answer         workspace.Answer
	seq, rollbacks uint64
}

func newProject(kind string, seeds *rand.Rand) *project {
	return &project{kind: kind, tools: workspace.Tools(kind), random: rand.New(rand.NewPCG(seeds.Uint64(), 0))}
}

// nextTool picks any tool but the last one.
//
// Preconditions: the actor has no request in progress.
func (p *project) nextTool() string {
	for {
		tool := p.tools[p.random.IntN(len(p.tools))]
		if tool != p.lastTool {
			p.lastTool = tool
			return tool
		}
	}
}

// startWorkspace makes an actor, has it start its own servers, and finds the warm time of each of its tools.
func (r *run) startWorkspace(ctx context.Context, s *benchActor) error {
	defer r.progress.step()
	p := s.project
	if err := r.routerOf(s, 0).CreateActor(ctx, s.id, r.name); err != nil {
		return fmt.Errorf("create %s: %w", s.id, err)
	}
	var started workspace.Answer
	if err := r.callGuest(ctx, s, "/start", map[string]string{"kind": p.kind}, &started); err != nil {
		return err
	}
	if started.Error != "" {
		return fmt.Errorf("start a %s workspace: %s", p.kind, started.Error)
	}

	if err := r.timeTools(ctx, s, 1, timesByTool{}); err != nil {
		return err
	}
	times := timesByTool{}
	if err := r.timeTools(ctx, s, warmRuns, times); err != nil {
		return err
	}
	p.warm = times.medians()
	return nil
}

// timesByTool has the whole times of each tool's runs.
type timesByTool map[string][]Millis

func (times timesByTool) medians() map[string]time.Duration {
	medians := map[string]time.Duration{}
	for tool, took := range times {
		medians[tool] = seconds(spread(took).P50.seconds())
	}
	return medians
}

// timeTools runs all of a workspace's tools in each of some rounds, and adds the runs to times.
func (r *run) timeTools(ctx context.Context, s *benchActor, rounds int, times timesByTool) error {
	for range rounds {
		for _, tool := range s.project.tools {
			sample := r.useTool(ctx, s, tool, time.Now())
			if sample.Error != "" {
				return fmt.Errorf("%s in %s: %s", tool, s.id, sample.Error)
			}
			times[tool] = append(times[tool], sample.Latency+sample.Hold)
		}
	}
	return nil
}

// useTool sends a workspace a request, and keeps the answer for checkToolAnswers. The tool's warm time is the sample's Hold.
func (r *run) useTool(ctx context.Context, s *benchActor, tool string, due time.Time) Sample {
	p := s.project
	s.mu.Lock()
	ran := toolRun{request: workspace.NewRequest(tool, p.random)}
	s.mu.Unlock()
	body, _ := json.Marshal(ran.request) // It has only strings.

	sample := r.measure(ctx, s, call{path: "/tool", key: ran.request.Word, body: body, due: due, hold: p.warm[tool]}, &ran.answer)
	sample.Group = tool
	if sample.Error != "" {
		return sample
	}
	ran.seq = sample.seq
	ran.rollbacks = sample.rollbacks
	s.mu.Lock()
	defer s.mu.Unlock()
	p.unchecked = append(p.unchecked, ran)
	return sample
}

// hint tells the cluster that a request for an actor is coming.
func (r *run) hint(ctx context.Context, s *benchActor) {
	resp, err := r.routerOf(s, 0).Do(ctx, http.MethodPost, "/v1/actors/"+s.id+"/prefetch", nil, nil)
	if err == nil && resp.Status != http.StatusAccepted {
		r.report.noteCheck(s.id, fmt.Errorf("a prefetch was answered with status %d: %.200s", resp.Status, resp.Body))
	}
}

// checkToolAnswers checks a workspace's answers, in the order in which it gave them.
//
// Preconditions: no request is in progress.
func (r *run) checkToolAnswers(s *benchActor) {
	p := s.project
	slices.SortFunc(p.unchecked, func(a, b toolRun) int { return cmp.Compare(a.seq, b.seq) })
	for _, ran := range p.unchecked {
		s.rollbacks = max(s.rollbacks, ran.rollbacks)
		r.report.noteCheck(s.id, p.model.Check(ran.request, ran.answer))
	}
	p.unchecked = nil
}

// ToolTimes is how long one tool took in one kind of workspace.
type ToolTimes struct {
	Kind string `json:"kind"`
	Tool string `json:"tool"`
	// Warm is the median of the actors' warm times.
	Warm Millis `json:"warm_ms"`
	// Whole has the requests' times with nothing taken off, by their Torpor-Woke-From.
	Whole map[string]Spread `json:"whole_ms"`
	// Answers counts the measured requests that were answered, and Durable those whose answers waited for a checkpoint.
	Answers int `json:"answers"`
	Durable int `json:"durable"`
}

func (times *ToolTimes) count(answered Sample) {
	times.Answers++
	if answered.Durable {
		times.Durable++
	}
}

func toolTimes(actors []*benchActor, phases []Phase) (all []ToolTimes) {
	byActor := map[string][]Sample{}
	for _, phase := range phases {
		for _, sample := range phase.Samples {
			byActor[sample.Actor] = append(byActor[sample.Actor], sample)
		}
	}
	for _, kind := range workspace.Kinds {
		for _, tool := range workspace.Tools(kind) {
			var warm []Millis
			whole := map[string][]Millis{}
			times := ToolTimes{Kind: kind, Tool: tool, Whole: map[string]Spread{}}
			for _, s := range actors {
				if s.project.kind != kind {
					continue
				}
				warm = append(warm, millis(s.project.warm[tool]))
				for _, sample := range byActor[s.id] {
					if sample.Group == tool && sample.Error == "" {
						whole[sample.From] = append(whole[sample.From], sample.Latency+sample.Hold)
						times.count(sample)
					}
				}
			}
			if len(warm) == 0 {
				continue
			}
			times.Warm = spread(warm).P50
			for from, took := range whole {
				times.Whole[from] = spread(took)
			}
			all = append(all, times)
		}
	}
	return all
}

func (r *Report) toolTable() Table {
	tiers := []string{"running", "memory", "disk", "remote"}
	t := Table{Title: "Each tool's whole time, by where the actor woke from: the median, and the worst in brackets (ms)"}
	t.Rows = [][]string{append([]string{"tool", "warm"}, tiers...)}
	for _, times := range r.Tools {
		row := []string{times.Kind + ", " + times.Tool, times.Warm.String()}
		for _, tier := range tiers {
			cell := "-"
			if took, ok := times.Whole[tier]; ok {
				cell = fmt.Sprintf("%v (%v)", took.P50, took.Max)
			}
			row = append(row, cell)
		}
		t.Rows = append(t.Rows, row)
	}
	return t
}

// durableTable gives each kind of workspace's share of answers that a sync made durable. No request of the benchmark asks for that.
func (r *Report) durableTable() Table {
	t := Table{Title: "Answers that waited for a checkpoint, because a tool had synced a file"}
	t.Rows = [][]string{{"kind", "answers", "durable", "share", "by tool"}}
	for _, kind := range workspace.Kinds {
		var answers, durable int
		var tools []string
		for _, times := range r.Tools {
			if times.Kind != kind {
				continue
			}
			answers += times.Answers
			durable += times.Durable
			if times.Durable > 0 {
				tools = append(tools, fmt.Sprintf("%s %d of %d", times.Tool, times.Durable, times.Answers))
			}
		}
		if answers > 0 {
			share := fmt.Sprintf("%.0f%%", 100*float64(durable)/float64(answers))
			t.Rows = append(t.Rows, []string{kind, fmt.Sprint(answers), fmt.Sprint(durable), share, cmp.Or(strings.Join(tools, ", "), "-")})
		}
	}
	return t
}
