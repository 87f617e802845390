package checker

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// turn plays a request after which the guest makes two calls. A GET finds it waiting in the middle of each.
func (s *story) turn() (gets []*Op) {
	op := s.call()
	op.Work.Calls = 2
	for n := range op.Work.Calls {
		seen := s.tick(op, ViaWitness).Seen
		get := s.view(Get)
		get.State = "waiting"
		gets = append(gets, get)
		s.now += 100 * ms
		s.Calls = append(s.Calls, OutboundCall{Actor: s.actor, Op: op.N, N: n, Seen: seen, Answered: s.now})
	}
	return gets
}

// build plays a request that computes on a node, from a time and for a second.
func (s *story) build(node string, from Time) {
	op := s.call()
	op.Node = node
	op.Work.Compute = time.Second
	s.Outputs[len(s.Outputs)-1].Ran = []Span{{from, from + time.Second}}
}

// rival plays another actor, which computes once.
func (s *story) rival(node string, from Time) {
	own := *s
	s.actor = Actor{ID: fmt.Sprint("rival-", len(s.Ops))}
	s.tip = ""
	s.losses = 0
	s.lost = nil
	s.build(node, from)
	s.end()
	own.History = s.History
	own.now = s.now
	*s = own
}

// wakingRival is rival on n1, for an actor that was woken for that.
func (s *story) wakingRival(wokeFrom string, from Time) {
	s.rival("n1", from)
	for i := range slices.Backward(s.Ops) {
		if s.Ops[i].Work.Compute > 0 {
			s.Ops[i].WokeFrom = wokeFrom
			return
		}
	}
}

func TestWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		want error
		// plant is called after a turn, and after a build on n1 at time 0.
		plant func(s *story, gets []*Op)
	}{
		"sound":                      {nil, func(*story, []*Op) {}},
		"one after another":          {nil, func(s *story, _ []*Op) { s.rival("n1", time.Second) }},
		"at once, on two nodes":      {nil, func(s *story, _ []*Op) { s.rival("n2", 0) }},
		"at once, on one worker":     {ErrWorkers, func(s *story, _ []*Op) { s.rival("n1", 900*ms) }},
		"a wake loads beside it":     {nil, func(s *story, _ []*Op) { s.wakingRival("remote", 900*ms) }},
		"a wake loads for too long":  {ErrWorkers, func(s *story, _ []*Op) { s.wakingRival("disk", 850*ms) }},
		"a wake has nothing to load": {ErrWorkers, func(s *story, _ []*Op) { s.wakingRival("memory", 900*ms) }},
		"a call is repeated":         {ErrCalls, func(s *story, _ []*Op) { s.Calls = append(s.Calls, s.Calls[0]) }},
		"a turn never ends":          {ErrCalls, func(s *story, _ []*Op) { s.Calls = s.Calls[:1] }},
		"a turn waits for a request": {ErrCalls, func(s *story, _ []*Op) { s.Calls[1].Seen = s.now + time.Hour }},
		"asleep in a call":           {ErrCalls, func(_ *story, gets []*Op) { gets[1].State = "asleep" }},
		"no call":                    {ErrWeak, func(s *story, _ []*Op) { s.Calls = nil }},
		"a call is lost in silence": {ErrRollback, func(s *story, _ []*Op) {
			s.turn()
			s.tip = s.Links[len(s.Links)-3].Hash
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			s.Run.Workers = 1
			s.Run.Gentle = true
			s.late(s.call(), 2*slow) // A gentle run needs a slow request to be under way at a fault.
			s.Faults = append(s.Faults, Fault{Span: Span{s.now - 2*slow + 100*ms, s.now}, Kind: "drain", Target: "n1"})
			gets := s.turn()
			s.build("n1", 0)
			c.plant(s, gets)
			found := Check(s.end())
			if c.want == nil && len(found) > 0 {
				t.Fatal(Verdict(found))
			}
			if c.want != nil && !slices.ContainsFunc(found, func(err error) bool { return errors.Is(err, c.want) }) {
				t.Fatalf("want a violation of %q, got %v", c.want, Verdict(found))
			}
		})
	}
}
