package checker

import (
	"errors"
	"testing"
	"time"
)

func TestAGentleRunFailsNoRequest(t *testing.T) {
	broken := func(op *Op) *Op { op.Failure = Broken; return op }
	for name, c := range map[string]struct {
		play func(s *story, during func(*Op))
		want error
	}{
		"a slow request that is waited for": {func(s *story, during func(*Op)) { during(s.late(s.call(), 7*time.Second)) }, nil},
		"a refusal":                         {func(s *story, during func(*Op)) { during(s.refuse("k", "not_delivered")) }, ErrWeak},
		"no connection to a stopped router": {func(s *story, during func(*Op)) {
			op := s.op(Get)
			op.Failure = Unreachable
			during(op)
		}, ErrWeak},
		"no connection to another":     {func(s *story, _ func(*Op)) { s.op(Get).Failure = Unreachable }, ErrGentle},
		"a connection that is reset":   {func(s *story, during func(*Op)) { during(broken(s.op(Call))) }, ErrGentle},
		"an answer that is broken off": {func(s *story, during func(*Op)) { during(broken(s.call())) }, ErrGentle},
		"an interruption": {func(s *story, during func(*Op)) {
			op := s.call()
			op.Answer = Answer{Status: 502, Code: "interrupted"}
			during(op)
		}, ErrGentle},
		"a stream that a pause cuts": {func(s *story, _ func(*Op)) {
			op := broken(s.call())
			op.Ended = s.late(s.pause(), 2*time.Second).Ended
		}, ErrWeak},
		"one that is cut while a pause still waits": {func(s *story, _ func(*Op)) {
			op := broken(s.call())
			op.Ended = s.pause().Ended
		}, ErrGentle},
	} {
		s := newStory()
		s.Run.Gentle = true
		c.play(s, func(op *Op) {
			s.Faults = append(s.Faults, Fault{Span: Span{op.Sent + ms, op.Ended}, Target: "n1", Node: true, Routers: []string{"r1"}})
		})
		// ErrWeak stands for a history that is lawful, but has no slow request.
		got := Verdict(Check(s.end()))
		if !errors.Is(got, c.want) || c.want != ErrGentle && errors.Is(got, ErrGentle) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAKillInAGentleRunExcusesOnlyWhatWasInProgress(t *testing.T) {
	for before, excused := range map[time.Duration]bool{0: true, 2 * time.Second: false} {
		s := newStory()
		s.Run.Gentle = true
		s.late(s.call(), 3*time.Second)
		op := s.op(Call)
		op.Sent += 3 * time.Second
		op.Ended, op.Failure = op.Sent+ms, Broken
		s.Faults = append(s.Faults, Fault{Span: Span{op.Sent - before, op.Ended}, Kind: FaultKill, Target: "n1", Node: true})
		if got := Verdict(Check(s.end())); errors.Is(got, ErrGentle) == excused {
			t.Errorf("a request that broke %v after a kill: got %v", before, got)
		}
	}
}
