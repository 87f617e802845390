package checker

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// These are strange, but allowed.
var lawful = map[string]func(*story){
	"nothing more": func(*story) {},
	"an announced loss": func(s *story) {
		a := s.call()
		s.crash()
		s.call()
		s.refuse(a.Key, "rolled_back")
		s.view(Get)
	},
	"a crash before a pause": func(s *story) { s.call(); s.crash(); s.pause(); s.call() },
	"repeats": func(s *story) {
		a := s.call()
		s.replay(a)
		s.refuse(a.Key, "key_reused").Variant = 1
		for range 64 {
			s.call()
			s.save()
		}
		s.refuse(a.Key, "already_ran")
	},
	"a request that was held until an overdue save was complete": func(s *story) {
		s.call()
		s.now += 3 * s.Run.CheckpointEvery
		s.refuse("k", "not_delivered")
		s.save()
		s.callAs("k")
	},
	"a retry after a refusal": func(s *story) { s.refuse("k", "not_delivered"); s.callAs("k") },
	"an unconfirmed request that ran": func(s *story) {
		a := s.call()
		a.Answer = Answer{Status: 504, Code: "unconfirmed"}
		s.refuse(a.Key, "already_ran")
	},
	"a request that was cut off before its response": func(s *story) {
		a := s.call()
		a.Answer = Answer{Status: 502, Code: "interrupted"}
		s.refuse(a.Key, "rolled_back").RanInPart = true
	},
	"old output passed on late": func(s *story) {
		s.call()
		old, made := s.tip, s.now
		s.crash()
		s.call()
		s.now += time.Second
		s.output(ViaWitness, old).Made = made
	},
	"a restored guest that goes on ticking": func(s *story) {
		hold := s.call()
		hold.Work.Hold = time.Minute
		s.save()
		s.call()
		s.crash()
		s.tick(hold, ViaWitness)
		s.crash()
		s.call()
	},
	"a frozen router that answers late": func(s *story) {
		op := s.late(s.refuse("k", "not_delivered"), 20*time.Second)
		s.Faults = append(s.Faults, Fault{Span: Span{op.Sent, op.Ended}, Routers: []string{"r1"}})
	},
	"a slow answer after a wake that had begun earlier": func(s *story) {
		s.late(s.call(), 3*time.Second).Held = 3 * time.Second
	},
	"a long audit that began in time":             func(s *story) { longAudit(s, 20*time.Second) },
	"a guest that reads its request just in time": func(s *story) { readLate(s, 900*ms) },
	"a slow first step, in a run that is not strict": func(s *story) {
		readLate(s, 3*time.Second)
		s.Run.Strict = false
	},
	"a guest whose node was frozen after the delivery": func(s *story) { readLate(s, 3*time.Second, Fault{Target: "n1", Node: true}) },
	"a guest that waited for a frozen store server":    func(s *story) { readLate(s, 3*time.Second, Fault{Target: "s1"}) },
	"a recorder that looks late": func(s *story) {
		op := s.late(s.refuse("k", "not_delivered"), 3*time.Second)
		s.Lags = append(s.Lags, Span{op.Sent, op.Ended})
	},
}

var planted = []struct {
	name    string
	promise error
	says    string
	plant   func(*story)
}{
	{"a silent loss", ErrRollback, "was lost, but the count", func(s *story) { s.call(); s.crash(); s.losses-- }},
	{"a silent loss of an unanswered request", ErrRollback, "was lost, but the count", func(s *story) {
		s.call().Answer = Answer{Status: 502, Code: "interrupted"}
		s.crash()
		s.losses--
	}},
	{"a silent loss of held work", ErrRollback, "has the same count", func(s *story) {
		hold := s.call()
		s.save()
		s.tick(hold, ViaWitness)
		s.crash()
		s.losses--
	}},
	{"a silent loss of streamed work", ErrRollback, "has the same count", func(s *story) {
		stream := s.call()
		stream.Work.Stream = 1
		s.save()
		s.tick(stream, ViaStream)
		s.crash()
		s.losses--
	}},
	{"a cut stream that is called kept", ErrRollback, "calls its request kept", func(s *story) {
		stream := s.call()
		stream.Work.Stream = 1
		s.save()
		s.tick(stream, ViaStream)
		s.crash()
		s.call()
		s.view(Get)
	}},
	{"an older checkpoint", ErrRollback, "was safe", func(s *story) {
		old := s.saved
		s.call()
		s.save()
		s.call()
		s.saved = old
		s.crash()
	}},
	{"an epoch used again", ErrRollback, "needs a higher epoch", func(s *story) { s.call(); s.crash(); s.epoch-- }},
	{"an epoch that goes on after its checkpoint", ErrRollback, "had ended", func(s *story) { s.call(); s.pause(); s.epoch-- }},
	{"half an epoch", ErrRollback, "half an epoch", func(s *story) { s.call(); s.saved = s.tip; s.call(); s.crash() }},
	{"a lost durable answer", ErrRollback, "was durable", func(s *story) { s.call().Durable = true; s.crash() }},
	{"an early durable answer", ErrRollback, "before its checkpoint", func(s *story) { s.call().Durable = true }},
	{"a delivery while a save is overdue", ErrRollback, "unsaved for too long", func(s *story) {
		s.call()
		s.now += 3 * s.Run.CheckpointEvery
		s.call()
	}},
	{"a delivery while saves fail", ErrRollback, "unsaved for too long", func(s *story) {
		start := s.now
		s.call()
		s.epoch++ // a cut whose save failed
		s.now += 3 * s.Run.CheckpointEvery
		s.Faults = append(s.Faults, Fault{Span: Span{start, s.call().Ended}, Kind: FaultNoSaves})
	}},
	{"a falling count", ErrRollback, "count fell", func(s *story) { s.view(Get).Rollbacks-- }},
	{"a falling checkpoint", ErrRollback, "checkpoint fell", func(s *story) { s.durable(); s.view(Get).Checkpoint-- }},
	{"an unlisted loss", ErrRollback, "does not list", func(s *story) { s.view(Get).Lost = nil }},
	{"a false loss", ErrRollback, "lists as lost", func(s *story) { s.view(Get).Lost = []Range{{1, 2}} }},
	{"a whole answer in part", ErrRollback, "undone in part", func(s *story) {
		seq := s.durable().Seq
		s.view(Get).InPart = []Range{{seq, seq}}
	}},
	{"no periodic save", ErrRollback, "in no checkpoint", func(s *story) { s.call(); s.now += time.Minute; s.view(Get) }},
	{"a replay of undone work", ErrRollback, "hides", func(s *story) { a := s.call(); s.crash(); s.call(); s.replay(a) }},

	{"a pause that saved nothing", ErrPause, "is older", func(s *story) { s.call(); s.view(Pause) }},
	{"a pause that did not last", ErrPause, "ran without it", func(s *story) {
		old := s.saved
		s.call()
		s.pause()
		s.saved = old
		s.crash()
	}},

	{"a fenced guest calls out", ErrIncarnation, "the witness of tick", func(s *story) { zombie(s, ViaWitness) }},
	{"a fenced guest streams", ErrIncarnation, "the stream of tick", func(s *story) { zombie(s, ViaStream) }},
	{"a fenced guest answers", ErrIncarnation, "the answer of seq", func(s *story) {
		s.call()
		old := s.tip
		s.crash()
		s.call()
		s.now += time.Second
		s.output(ViaAnswer, old)
	}},
	{"a fenced checkpoint is restored", ErrIncarnation, "builds on", func(s *story) {
		s.call()
		old := s.tip
		s.crash()
		s.call()
		s.saved = old
		s.crash()
	}},
	{"a deleted guest calls out", ErrIncarnation, "was deleted", func(s *story) {
		s.op(Delete).Status = 204
		s.now += time.Second
		s.output(ViaWitness, s.tip)
	}},

	{"a second delivery", ErrOrder, "delivered twice", func(s *story) { s.callAs("k"); s.callAs("k") }},
	{"a second delivery after a crash", ErrOrder, "delivered twice", func(s *story) { s.callAs("k"); s.crash(); s.callAs("k") }},
	{"a spent id", ErrOrder, "spent the id", func(s *story) { s.refuse("k", "interrupted"); s.callAs("k") }},
	{"a seq used again", ErrOrder, "used twice", func(s *story) { s.call(); s.crash(); s.seq-- }},
	{"a falling seq", ErrOrder, "was delivered after", func(s *story) { s.seq += 5; s.call(); s.seq -= 3 }},
	{"a router that reorders", ErrOrder, "overtook", func(s *story) {
		s.now += 5 * time.Second
		s.call()
		b := s.call()
		b.Sent -= 3 * time.Second
		b.Wrote -= 3 * time.Second
		b.Wait = time.Minute
	}},
	{"a router that reorders requests 200 ms apart", ErrOrder, "overtook", func(s *story) {
		s.Run.Strict = true
		s.call()
		b := s.call()
		b.Sent -= 300 * ms
		b.Wrote -= 300 * ms
	}},

	{"a late refusal", ErrHeld, "was answered after", func(s *story) { s.late(s.refuse("k", "not_delivered"), 2*time.Second) }},
	{"a late doubt", ErrHeld, "was answered after", func(s *story) { s.late(s.refuse("k", "unconfirmed"), 2*time.Second); s.callAs("k") }},
	{"a late delivery", ErrHeld, "delivered late", func(s *story) {
		op := s.late(s.call(), 3*time.Second)
		op.Held = 3 * time.Second
		s.linkOf(op).Made += op.Held
		s.Outputs[len(s.Outputs)-1].Seen += op.Held
	}},
	{"a late delivery that hides it", ErrHeld, "delivered late", func(s *story) {
		s.call().Work.Sleep = 3 * time.Second
		s.late(s.call(), 3*time.Second)
	}},
	{"a long audit that began late", ErrHeld, "delivered late", func(s *story) { longAudit(s, 5*time.Second) }},
	{"a delivery 1.1 s late that Server-Timing hides", ErrHeld, "delivered late", func(s *story) { readLate(s, 1100*ms) }},
	{"a hidden late delivery after a failover", ErrHeld, "delivered late", func(s *story) {
		readLate(s, 1100*ms, Fault{Target: "n2", Node: true})
	}},
	{"a hidden late delivery after an outage of the registry", ErrHeld, "delivered late", func(s *story) {
		readLate(s, 1100*ms, Fault{Target: "m1", Registry: true})
	}},
	{"a hidden late delivery long after its node's fault", ErrHeld, "delivered late", func(s *story) {
		op := readLate(s, 15*time.Second, Fault{Target: "n1", Node: true})
		s.Faults[1].End = op.Sent + time.Second
	}},
	{"a false refusal", ErrHeld, "refused, yet delivered", func(s *story) { s.call().Answer = Answer{Status: 503, Code: "not_delivered"} }},
	{"a dropped request", ErrHeld, "dropped", func(s *story) { s.op(Call).Failure = Broken }},
	{"a hang", ErrHeld, "hung", func(s *story) { s.late(s.op(Pause), time.Minute).Failure = TimedOut }},

	{"damage", ErrIntact, "block 3", func(s *story) { s.output(ViaWitness, s.tip).Damage = []string{"block 3"} }},
	{"a stopped clock", ErrIntact, "its clock", func(s *story) { s.linkOf(s.call()).Made -= time.Second }},
	{"a repeating random source", ErrIntact, "random bytes", func(s *story) { s.linkOf(s.call()).Nonce = "h0" }},
	{"a new actor with an old one's state", ErrIntact, "never made", func(s *story) { s.actor.Life++ }},

	{"a changed replay", ErrProtocol, "differs", func(s *story) { s.replay(s.call()).BodySum = "other" }},
	{"a replay for another body", ErrProtocol, "explains", func(s *story) { s.replay(s.call()).Variant = 1 }},
	{"a forgotten answer", ErrProtocol, "had to be kept", func(s *story) { s.refuse(s.call().Key, "already_ran") }},
	{"a false rolled_back", ErrProtocol, "lived on", func(s *story) { s.refuse(s.call().Key, "rolled_back") }},
	{"a false in_part", ErrProtocol, "lived on", func(s *story) { s.refuse(s.call().Key, "rolled_back").RanInPart = true }},
	{"a repeat that denies in_part", ErrRollback, "undone in part", func(s *story) {
		a := s.call()
		s.view(Get).InPart = []Range{{First: a.Seq, Last: a.Seq}}
		s.replay(a)
	}},
	{"a false already_ran", ErrProtocol, "explains", func(s *story) { s.refuse("k", "already_ran") }},
	{"a false key_reused", ErrProtocol, "explains", func(s *story) { s.refuse(s.call().Key, "key_reused") }},
	{"a false state_lost", ErrProtocol, "was right", func(s *story) { s.refuse("k", "state_lost").Expect = new(s.losses) }},
	{"an ignored expectation", ErrProtocol, "went ahead", func(s *story) { s.call().Expect = new(uint64(0)) }},
	{"an ignored expectation of a pause", ErrProtocol, "went ahead", func(s *story) { s.pause().Expect = new(uint64(0)) }},
	{"a delivery for a client that has gone", ErrProtocol, "had gone", func(s *story) {
		s.call().Work.Sleep = 3 * time.Second
		op := s.call()
		op.Answer = Answer{}
		op.Failure = Abandoned
	}},
	{"another's answer", ErrProtocol, "another request", func(s *story) { a := s.call(); s.call().Link = a.Link }},
	{"an unknown error", ErrProtocol, "no error of the API", func(s *story) { s.op(Get).Status = 500 }},
	{"an accepted bad token", ErrProtocol, "deserved", func(s *story) { s.call().Invalid = "unauthenticated" }},
	{"a forged header", ErrProtocol, "forged", func(s *story) { s.call().Flaws = []string{"forged"} }},
	{"a worker kept after a pause", ErrProtocol, "must be asleep", func(s *story) { s.pause(); s.view(Get).State = "running" }},
	{"a hold ignored", ErrProtocol, "must be running", func(s *story) { s.call().Work.Hold = time.Second; s.view(Get) }},
	{"a vanished actor", ErrProtocol, "exists", func(s *story) { s.refuse("k", "not_found") }},
	{"an actor that outlives its deletion", ErrProtocol, "after the actor's deletion", func(s *story) { s.op(Delete).Status = 204 }},

	{"no service after a fault", ErrRecovery, "no durable answer", func(s *story) { s.Faults[0].End = time.Hour }},
	{"a needless rollback", ErrHarm, "rollbacks 1", func(s *story) { s.Run.Harmless = true }},
	{"too little load", ErrWeak, "it takes 100", func(s *story) { s.Run.MinAnswers = 100 }},
	{"a fault that missed", ErrWeak, "struck live work", func(s *story) { s.Faults[0].Target = "n2" }},
	{"a deaf witness", ErrWeak, "witness", func(s *story) { s.Outputs[1].Via = ViaAnswer }},
}

// zombie lets a guest tick after its successor has run.
func zombie(s *story, via Via) {
	hold := s.call()
	old := s.tip
	s.crash()
	s.call()
	s.tip, old = old, s.tip
	s.tick(hold, via)
	s.tip = old
}

// longAudit adds a call whose link is made 20 s after it was sent. The guest spent auditTime of that on an audit.
func longAudit(s *story, auditTime time.Duration) {
	const took = 20 * time.Second
	op := s.late(s.call(), took)
	link := s.linkOf(op)
	link.Made += took
	link.AuditTime = auditTime
	s.Outputs[len(s.Outputs)-1].Seen += took
}

// readLate makes the run strict, and adds a call that the guest reads some time after its wait. Server-Timing shows no delay.
// The faults last as long as the call.
func readLate(s *story, after time.Duration, faults ...Fault) *Op {
	s.Run.Strict = true
	op := s.call()
	took := op.Wait + after
	s.late(op, took)
	s.linkOf(op).Made += took
	s.Outputs[len(s.Outputs)-1].Seen += took
	for _, f := range faults {
		f.Span = Span{op.Sent, op.Ended}
		s.Faults = append(s.Faults, f)
	}
	return op
}

func TestLawfulHistoriesPass(t *testing.T) {
	for name, tell := range lawful {
		s := newStory()
		tell(s)
		if err := Verdict(Check(s.end())); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestPlantedViolationsAreFound(t *testing.T) {
	for _, c := range planted {
		s := newStory()
		c.plant(s)
		violations := Check(s.end())
		found := false
		for _, v := range violations {
			found = found || errors.Is(v, c.promise) && strings.Contains(v.Error(), c.says)
		}
		if !found {
			t.Errorf("%s: want %q saying %q, got: %v", c.name, c.promise, c.says, Verdict(violations))
		}
	}
}

func TestFailoverIsTimedFromTheDeath(t *testing.T) {
	got := Summarize(newStory().end()).Failovers
	if want := []Failover{{"n1", true, 1, 120 * ms, 120 * ms}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFailoverThatOutlastsAWaitIsTimedToo(t *testing.T) {
	s := newStory()
	s.call()
	s.crash()
	s.late(s.refuse("k", "not_delivered"), 10*time.Second)
	if got := Summarize(s.end()).Failovers; len(got) != 2 || got[1].Last != 10220*ms {
		t.Errorf("got %v", got)
	}
}

func TestASavedHistoryReadsBack(t *testing.T) {
	h := newStory().end()
	h.Lags = []Span{{1, 2}}
	var file bytes.Buffer
	w := NewWriter(&file)
	w.Add(Event{Run: &h.Run})
	w.Add(Event{Lag: &h.Lags[0]})
	w.Add(Event{Fault: &h.Faults[0]})
	for _, op := range h.Ops {
		w.Add(Event{Op: &op})
	}
	for _, link := range h.Links {
		w.Add(Event{Link: &link})
	}
	for _, out := range h.Outputs {
		w.Add(Event{Output: &out})
	}
	got, err := Read(&file)
	if err != nil || w.Err() != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("got %+v, %v; want %+v", got, err, h)
	}
}

// Or a run whose real faults struck nothing could pass for one that was strong enough.
func TestAWindowWithoutSavesIsNotCountedAsAFault(t *testing.T) {
	s := newStory()
	start := s.call().Ended + ms
	end := s.call().Ended
	h := s.end()
	want := Summarize(h)
	h.Faults = append(h.Faults, Fault{Span: Span{start, end}, Kind: FaultNoSaves})
	if got := Summarize(h); got.Faults != want.Faults || got.Struck != want.Struck {
		t.Errorf("%d of %d faults struck, want %d of %d", got.Struck, got.Faults, want.Struck, want.Faults)
	}
}

func TestOnlyMissedDeadlinesCountAsLateness(t *testing.T) {
	late := []string{"in no checkpoint", "was answered after", "delivered late", "hung"}
	for _, c := range planted {
		s := newStory()
		c.plant(s)
		for _, v := range Check(s.end()) {
			want := slices.ContainsFunc(late, func(words string) bool { return strings.Contains(v.Error(), words) })
			if IsLateness(v) != want {
				t.Errorf("%s: IsLateness is %v for: %v", c.name, !want, v)
			}
		}
	}
}
