package e2b

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// buildEvent is an entry of a build's log in the registry, where it is encrypted. The first has the Request, the second StartedOn,
// and the last the Outcome.
type buildEvent struct {
	Request   *buildRequest `json:",omitzero"`
	TenantID  string        `json:",omitzero"` // TenantID comes with Request, and is empty for an admin.
	StartedOn *actor.Holder `json:",omitzero"`
	At        time.Time     `json:",omitzero"`
	Lines     []string      `json:",omitzero"`
	Outcome   *buildOutcome `json:",omitzero"`
}

// buildOutcome has no Message after a success.
type buildOutcome struct {
	Step    string `json:"step,omitempty"`
	Message string `json:"message"`
}

// outcomeAt returns that of a build which has ended at a step. A guest or a registry may have written the error, so it is cut short.
func outcomeAt(step string, err error) buildOutcome {
	if err == nil {
		return buildOutcome{}
	}
	return buildOutcome{step, fmt.Sprintf("%.8000v", fromOwnAPI(err))}
}

// These are judgements. They keep a build that prints much from filling the registry.
const (
	flushLogEvery = 250 * time.Millisecond
	// Beyond maxBuildOutput, a log has only the builder's own lines. Each line counts as lineCost bytes more.
	maxBuildOutput = 256 << 10
	lineCost       = 64
	maxLogLine     = 2000
	// linesInReason is how many of the last lines a failure repeats.
	linesInReason = 15
)

// buildLog is the io.Writer of a build's output.
type buildLog struct {
	ended   chan *buildOutcome
	flushed chan struct{}

	mu sync.Mutex
	// open is the start of a line, unsent has the lines that the registry has yet to get, and last has the newest lines.
	open         []byte
	unsent, last []string
	spent        int
}

func (s *Server) newBuildLog(ctx context.Context, id string) *buildLog {
	l := &buildLog{ended: make(chan *buildOutcome, 1), flushed: make(chan struct{})}
	go func() {
		defer close(l.flushed)
		for n := 2; ctx.Err() == nil; {
			var event buildEvent
			select {
			case event.Outcome = <-l.ended:
			case <-time.After(flushLogEvery):
			}
			event.At = time.Now()
			event.Lines = l.takeUnsent()
			if event.Outcome == nil && len(event.Lines) == 0 {
				continue
			}
			s.addToBuildLog(ctx, id, n, s.seal(event, forLog))
			n++
			if event.Outcome != nil {
				return
			}
		}
	}()
	return l
}

// addToBuildLog tries until the registry answers, since a log that lacks its end would be a build that never ends.
func (s *Server) addToBuildLog(ctx context.Context, id string, n int, entry []byte) {
	for {
		trying, cancel := context.WithTimeout(ctx, minStepTimeout)
		err := s.Registry.TemplateBuilds().AddToLog(trying, id, n, entry)
		cancel()
		if err == nil || actor.CodeOf(err) == actor.Conflict || wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
}

func (l *buildLog) takeUnsent() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines := l.unsent
	l.unsent = nil
	return lines
}

func (l *buildLog) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for part := range bytes.Lines(p) {
		l.open = append(l.open, part[:min(len(part), maxLogLine-len(l.open))]...)
		if part[len(part)-1] == '\n' {
			l.addLineLocked(strings.TrimRight(string(l.open), "\r\n"))
			l.open = l.open[:0]
		}
	}
	return len(p), nil
}

func (l *buildLog) addLineLocked(line string) {
	l.last = append(l.last[max(0, len(l.last)+1-linesInReason):], line)
	hadRoom := l.spent <= maxBuildOutput
	if isBuilders := strings.HasPrefix(line, "==> "); hadRoom || isBuilders && l.spent <= 2*maxBuildOutput {
		l.unsent = append(l.unsent, line)
		l.spent += len(line) + lineCost
	}
	if hadRoom && l.spent > maxBuildOutput {
		l.unsent = append(l.unsent, "==> The rest of the steps' output is left out. A failure still shows its last lines")
	}
}

// end returns once the registry has the build's outcome.
func (l *buildLog) end(outcome buildOutcome) {
	if outcome.Message != "" {
		l.mu.Lock()
		outcome.Message = strings.Join(append([]string{outcome.Message}, l.last...), "\n")
		l.mu.Unlock()
	}
	l.ended <- &outcome
	<-l.flushed
}

func (s *Server) readBuildLog(ctx context.Context, id string) (events []buildEvent, _ error) {
	err := callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) error {
		entries, err := s.Registry.TemplateBuilds().Log(ctx, id)
		events = make([]buildEvent, len(entries))
		for i, entry := range entries {
			err = cmp.Or(err, s.unseal(entry, forLog, &events[i]))
		}
		return err
	})
	if g := grantOfBuilder(ctx); err == nil && !g.Admin() && events[0].TenantID != g.TenantID {
		return nil, actor.Errorf(actor.NotFound, "tenant %q has no build %.80q", g.Tenant, id)
	}
	if err == nil && events[0].Request == nil { // The build has outlasted the start of its log.
		err = actor.Errorf(actor.NotFound, "the build %.80q began over a day ago, and is no longer remembered", id)
	}
	return events, err
}

// outcomeOf returns the events of a build, and its outcome if it has ended.
func (s *Server) outcomeOf(ctx context.Context, id string) ([]buildEvent, *buildOutcome, error) {
	events, err := s.readBuildLog(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	if outcome := events[len(events)-1].Outcome; outcome != nil || len(events) == 1 {
		return events, outcome, nil
	}
	node := *events[1].StartedOn
	var fate registry.BuildFate
	if err := callRegistry(ctx, actor.NotDelivered, func(ctx context.Context) (err error) {
		fate, err = s.Registry.TemplateBuilds().Settle(ctx, id, node)
		return err
	}); err != nil || fate == registry.BuildGoesOn {
		return events, nil, err
	}
	if fate == registry.BuildPublished {
		return events, &buildOutcome{}, nil
	}
	// The node may have ended the build just before it stopped.
	if events, err = s.readBuildLog(ctx, id); err != nil {
		return nil, nil, err
	}
	lost := &buildOutcome{Message: node.Node + ", which ran the build, has stopped or is cut off: build again. Finished steps are cached"}
	return events, cmp.Or(events[len(events)-1].Outcome, lost), nil
}

func (s *Server) buildStatus(w http.ResponseWriter, r *http.Request) error {
	skip, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("logsOffset"), "0"))
	if err != nil || skip < 0 {
		return actor.Errorf(actor.BadRequest, "logsOffset must be a number from 0 up")
	}
	id := r.PathValue("build")
	events, outcome, err := s.outcomeOf(r.Context(), id)
	if err != nil {
		return err
	}
	entries, lines := []any{}, []string{}
	for _, event := range events {
		for _, line := range event.Lines[min(skip, len(event.Lines)):] {
			entries = append(entries, map[string]any{"timestamp": event.At, "level": "info", "message": line})
			lines = append(lines, line)
		}
		skip = max(0, skip-len(event.Lines))
	}
	answer := map[string]any{"templateID": events[0].Request.Name, "buildID": id, "logEntries": entries, "logs": lines}
	switch {
	case len(events) == 1:
		answer["status"] = "waiting"
	case outcome == nil:
		answer["status"] = "building"
	case outcome.Message == "":
		answer["status"] = "ready"
	default:
		answer["status"], answer["reason"] = "error", outcome
	}
	return httpx.Reply(w, http.StatusOK, answer)
}
