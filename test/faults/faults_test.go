// Package faults plays each scenario of `torpor verify` at a small size.
package faults

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	length = flag.Duration("for", 0, "repeat each scenario's faults for this long")
	rate   = flag.Float64("rate", 12, "visits a second")
	seed   = flag.Uint64("seed", 1, "seed of the traffic and the faults")
)

// stories check more of a scenario's history than the promises.
var stories = map[string]func(*testing.T, *checker.History){
	"double-activation":  doubleActivation,
	"kill":               failoverIsMeasured,
	"outage":             requestsAreRefused,
	"full-cluster":       refusalsBlameTheStore,
	"full-machine":       refusalsBlameTheStore,
	"full-small-machine": refusalsEndWithTheDeletions,
	"all-at-once":        workIsLost,
	"old-member":         workIsLost,
	"lost-registry":      everyCountRises,
	"node-parts":         workIsLost,
}

func TestMain(m *testing.M) {
	rig.Isolate()
	m.Run()
}

func TestScenarios(t *testing.T) {
	for _, s := range faults.Scenarios {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			cfg := newConfig(t)
			if s.Name == "full-small-machine" {
				// This is the load of `torpor verify`. The lighter one does not fill that disk again.
				cfg.Actors, cfg.Rate = 16, 20
			}
			stayedFull, played := setApart(verify.Play(t.Context(), cfg, s), faults.ErrFullUnderLoad)
			if s.Name == "full-small-machine" {
				knownbug.Expect(t, "NEW-61", stayedFull)
			}
			if err := verify.Conclude(t.Output(), cfg.Dir, played); err != nil {
				t.Errorf("%s:\n%v", s.About, err)
			}
			if h, story := loadHistory(t, cfg), stories[s.Name]; story != nil && len(h.Faults) > 0 {
				story(t, h)
			}
		})
	}
}

// newConfig returns a scenario's settings, with a folder that is kept if the test fails.
func newConfig(t *testing.T) verify.Config {
	dir, err := os.MkdirTemp("", "torpor-faults-")
	rig.Check(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the history and the logs are kept in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return verify.Config{Bin: filepath.Dir(rig.Program), Dir: dir, Actors: 12, Rate: *rate, Seed: *seed, For: *length,
		Lease: 5 * time.Second, CheckpointEvery: 2 * time.Second, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

func loadHistory(t *testing.T, cfg verify.Config) *checker.History {
	h, err := verify.Load(filepath.Join(cfg.Dir, verify.HistoryFile), "")
	rig.Check(t, err)
	return h
}

// setApart divides errors that have been joined into those that wrap target, and the others.
func setApart(err, target error) (matching, others error) {
	joined, ok := err.(interface{ Unwrap() []error })
	if !errors.Is(err, target) {
		return nil, err
	} else if !ok {
		return err, nil
	}
	for _, part := range joined.Unwrap() {
		m, o := setApart(part, target)
		matching, others = errors.Join(matching, m), errors.Join(others, o)
	}
	return matching, others
}

// canaryCalls returns the canary's calls, in the order of their ends.
func canaryCalls(h *checker.History) []checker.Op {
	return slices.DeleteFunc(slices.Clone(h.Ops), func(op checker.Op) bool {
		return op.Kind != checker.Call || !strings.HasSuffix(op.Actor.ID, "canary")
	})
}

// A node is stopped for 20 s while its guest keeps writing and calling out. The
// actor resumes elsewhere, and the node thaws. The scenario itself has seen the
// node count a rejected answer, outbound call and checkpoint, and then rejoin.
func doubleActivation(t *testing.T, h *checker.History) {
	stop, calls := h.Faults[0], canaryCalls(h)
	find := func(what string, match func(checker.Op) bool) checker.Op {
		i := slices.IndexFunc(calls, match)
		if i < 0 {
			t.Fatalf("no call %s", what)
		}
		return calls[i]
	}
	before := find("was answered by the node before the stop", func(op checker.Op) bool {
		return op.OK() && op.Ended < stop.Start && op.Node == stop.Target
	})
	owed := find("was at work when the node stopped", func(op checker.Op) bool {
		// Its work begins when the guest gets it, which may be long after it was sent.
		return slices.ContainsFunc(h.Links, func(l checker.Link) bool {
			return l.Op == op.N && !l.Tick && l.Made < stop.Start+h.Run.Skew && stop.Start < l.Made+op.Work.Sleep
		}) && op.Work.Sleep > 0 && op.Sent < stop.Start
	})
	after := find("was answered elsewhere during the stop", func(op checker.Op) bool {
		return op.OK() && op.Sent > stop.Start && op.Ended < stop.End && op.Node != stop.Target
	})
	if after.Epoch <= before.Epoch || after.Rollbacks != before.Rollbacks+1 {
		t.Errorf("the epoch and the count did not rise from %s to %s", &before, &after)
	}
	if owed.Code != "interrupted" && owed.Code != "unconfirmed" {
		t.Errorf("the stopped node's answer was not rejected: %s", &owed)
	}
	for _, link := range h.Links {
		if link.Op == owed.N && link.Tick {
			t.Fatalf("what the guest did at %v, under the stopped node, got out", link.Made)
		}
	}
}

func failoverIsMeasured(t *testing.T, h *checker.History) {
	if !slices.ContainsFunc(checker.Summarize(h).Failovers, func(f checker.Failover) bool { return f.Alone }) {
		t.Error("no node died with unsaved work")
	}
}

func requestsAreRefused(t *testing.T, h *checker.History) {
	outage := h.Faults[0]
	if !slices.ContainsFunc(h.Ops, func(op checker.Op) bool {
		return op.Code == "not_delivered" && op.Sent > outage.Start && op.Ended < outage.End
	}) {
		t.Error("no request was refused while there was no quorum")
	}
}

// The canary is under a hold when a fault strikes, so a kill that really struck rolls it back.
func workIsLost(t *testing.T, h *checker.History) {
	if !slices.ContainsFunc(canaryCalls(h), func(op checker.Op) bool { return op.Rollbacks > 0 }) {
		t.Error("the canary was never rolled back")
	}
}

// refusalsBlameTheStore wants a request to have been refused with the true cause while the store took no checkpoints.
func refusalsBlameTheStore(t *testing.T, h *checker.History) {
	const cause = "the store is full"
	if !slices.ContainsFunc(h.Ops, func(op checker.Op) bool {
		return op.Kind == checker.Call && op.Code == "not_delivered" && strings.Contains(op.Detail, cause)
	}) {
		t.Errorf("no refusal says %q", cause)
	}
}

// refusalsEndWithTheDeletions is refusalsBlameTheStore for a disk that then has room for the load's live pages.
func refusalsEndWithTheDeletions(t *testing.T, h *checker.History) {
	refusalsBlameTheStore(t, h)
	i := slices.IndexFunc(h.Faults, func(f checker.Fault) bool { return f.Kind == checker.FaultNoSaves })
	if i < 0 {
		return
	}
	var err error
	for _, op := range h.Ops {
		if op.Sent > h.Faults[i].End+30*time.Second && strings.Contains(op.Detail, "the store is full") {
			err = fmt.Errorf("the store has filled again: %s", &op)
		}
	}
	if *length == 0 { // Otherwise the disk is filled again on purpose.
		knownbug.Expect(t, "NEW-61", err)
	}
}

// A rebuild cannot tell which actors lost work, so it must warn the clients of every actor that it finds.
func everyCountRises(t *testing.T, h *checker.History) {
	rebuild := h.Faults[slices.IndexFunc(h.Faults, func(f checker.Fault) bool { return f.Kind == "rebuild" })]
	answers := slices.DeleteFunc(slices.Clone(h.Ops), func(op checker.Op) bool { return op.Kind != checker.Call || !op.OK() || op.Replayed })
	before := map[checker.Actor]uint64{}
	for _, op := range answers {
		if op.Answered < rebuild.Start {
			before[op.Actor] = max(before[op.Actor], op.Rollbacks)
		}
	}
	compared := 0
	for _, op := range answers {
		count, known := before[op.Actor]
		if !known || op.Answered < rebuild.Start {
			continue
		}
		compared++
		if op.Rollbacks <= count {
			t.Errorf("the count was already %d before the rebuild: %s", count, &op)
		}
	}
	if compared == 0 {
		t.Error("no actor answered both before and after the rebuild")
	}
}
