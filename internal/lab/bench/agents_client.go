package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/lab/bench/codingagent"
)

const (
	// A turn has stalled if it ends more than stallLimit after its script. It is given up after turnTimeout more than its script.
	stallLimit  = 30 * time.Second
	turnTimeout = 15 * time.Minute
)

// TurnSample is what a client saw of one turn.
type TurnSample struct {
	Actor string `json:"actor"`
	// At is when the turn was due, in seconds from the start of its phase.
	At float64 `json:"at"`
	// Time runs from then to the end of the turn. Script is the part of it that the script asked for.
	Time   Millis `json:"time_ms"`
	Script Millis `json:"script_ms"`
	// Steps splits the rest, at the end of each call to the model. It is empty if the client hung up.
	Steps []Millis `json:"steps_ms,omitempty"`
	// From is the first Torpor-Woke-From.
	From string `json:"woke_from,omitempty"`
	// Repeats counts the calls to the model that the agent made again.
	Repeats int `json:"repeats,omitempty"`
	// Retries says why each stream or attempt ended before the turn did.
	Retries []string `json:"retries,omitempty"`
	// Error says why the turn never ended. It is empty if it did.
	Error string `json:"error,omitempty"`

	lags    []Millis // lags has the time from the model to the client, for each word that was sent while the client wanted it.
	streams []openStream
}

// openStream is a time in which a client followed an agent on one node.
type openStream struct {
	node     string
	from, to time.Time
}

// follower is a client that follows one turn.
type follower struct {
	*agentRun
	planned plannedTurn
	turn    *codingagent.Turn
	sample  TurnSample
	events  []codingagent.Event
	// returned is when the client came back after hanging up.
	returned time.Time
	// lastStep is when the turn was due, or when its last call ended.
	lastStep time.Time
}

// playTurn sends a prompt when it is due and the agent is free. It follows the turn to its end, and checks it.
func (a *agentRun) playTurn(ctx context.Context, planned plannedTurn, due time.Time) TurnSample {
	s := planned.agent
	script := planned.times.Total()
	f := &follower{agentRun: a, planned: planned, lastStep: due}
	f.sample = TurnSample{Actor: s.id, Time: never, Script: millis(script)}
	ctx, cancel := context.WithDeadline(ctx, due.Add(script+turnTimeout))
	defer cancel()
	_ = sleepUntil(ctx, due) // The turn then fails too.

	s.busy.Lock()
	defer s.busy.Unlock()
	if s.broken {
		f.sample.Error = "an earlier turn of this agent never ended"
		return f.sample
	}
	f.turn = s.conversation.Next(planned.times)
	a.model.Expect(f.turn)
	if planned.hangUpAfter > 0 {
		f.hangUp(ctx, due.Add(planned.hangUpAfter), due.Add(script+stallLimit))
	}
	err := f.follow(ctx)
	f.sample.Repeats = f.turn.Repeats()
	if err != nil {
		s.broken = true
		f.sample.Error = err.Error()
		return f.sample
	}
	f.sample.Time = millis(time.Since(due))
	a.report.noteCheck(s.id, f.turn.Check(f.events))
	return f.sample
}

// hangUp follows the turn until leave. It returns when the model has given its last answer, or else at giveUp.
func (f *follower) hangUp(ctx context.Context, leave, giveUp time.Time) {
	// A client hangs up only on a turn that has begun.
	for len(f.sample.streams) == 0 && ctx.Err() == nil {
		early, cancel := context.WithDeadline(ctx, leave)
		_ = f.follow(early) // The deadline ends it.
		cancel()
		leave = leave.Add(f.planned.hangUpAfter)
	}
	select {
	case <-f.turn.Answered():
	case <-time.After(time.Until(giveUp)):
	case <-ctx.Done():
	}
	f.returned = time.Now()
}

// errFinal marks an error that another attempt would not mend.
var errFinal = errors.New("the turn cannot go on")

// follow reads the turn's events until its end. If the stream breaks, it asks the next router for the rest.
func (f *follower) follow(ctx context.Context) error {
	for attempt := 0; !f.ended(); attempt++ {
		err := f.readStream(ctx, f.routerOf(f.planned.agent.benchActor, attempt))
		if f.ended() {
			break
		}
		if errors.Is(err, errFinal) || sleepUntil(ctx, time.Now().Add(100*time.Millisecond)) != nil {
			return err
		}
		f.sample.Retries = append(f.sample.Retries, err.Error())
	}
	return nil
}

func (f *follower) ended() bool {
	return len(f.events) > 0 && f.events[len(f.events)-1].Kind == codingagent.End
}

// readStream makes one request for the events that the client lacks, and returns why its stream ended.
func (f *follower) readStream(ctx context.Context, router *client.Client) error {
	path := client.ActorPath(f.planned.agent.id, fmt.Sprintf("/turns/%s?from=%d", f.turn.ID, len(f.events)))
	resp, err := router.Open(ctx, http.MethodPost, path, longWaitHeader, strings.NewReader(f.turn.Prompt()))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
	case http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusGatewayTimeout:
		return errors.New(resp.Header.Get("Torpor-Error"))
	default:
		return fmt.Errorf("%w: %s %s", errFinal, resp.Status, resp.Header.Get("Torpor-Error"))
	}
	if rollbacks := resp.Header.Get("Torpor-Rollbacks"); rollbacks != "0" {
		return fmt.Errorf("%w: the actor has had %s rollbacks", errFinal, rollbacks)
	}
	if f.sample.From == "" {
		f.sample.From = resp.Header.Get("Torpor-Woke-From")
	}
	opened := time.Now()
	defer func() {
		f.sample.streams = append(f.sample.streams, openStream{node: resp.Header.Get("Torpor-Node"), from: opened, to: time.Now()})
	}()

	lines := bufio.NewReader(resp.Body)
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return errors.New("the stream ended")
		} else if err != nil {
			return fmt.Errorf("the stream broke: %w", err)
		}
		data, isEvent := bytes.CutPrefix(line, []byte("data: "))
		if !isEvent {
			continue
		}
		var event codingagent.Event
		if err := json.Unmarshal(data, &event); err != nil {
			return fmt.Errorf("%w: the stream has the line %.200q", errFinal, line)
		}
		f.record(event, time.Now())
	}
}

// record keeps an event that arrived at now, and times it.
func (f *follower) record(event codingagent.Event, now time.Time) {
	f.events = append(f.events, event)
	switch {
	case event.Kind == codingagent.Word:
		if due := f.turn.Due(event.Text); due.After(f.returned) {
			f.sample.lags = append(f.sample.lags, millis(now.Sub(due)))
		}
	case event.Kind == codingagent.Message && event.Error == "" && f.planned.hangUpAfter == 0:
		call := min(len(f.sample.Steps), codingagent.Calls-1)
		scripted := f.planned.times.Model[call]
		if call > 0 {
			scripted += f.planned.times.Compute[call-1]
		}
		f.sample.Steps = append(f.sample.Steps, millis(now.Sub(f.lastStep)-scripted))
		f.lastStep = now
	}
}
