package checker

import (
	"fmt"
	"time"
)

const ms = time.Millisecond

// story plays a correct runtime with one actor, a step every 100 ms. A test
// plants a violation by changing its state between steps, or the record afterwards.
type story struct {
	History
	now   Time
	actor Actor

	tip, saved                         string
	seq, savedSeq, epoch, head, losses uint64
	lost                               []Range
}

func newStory() *story {
	s := &story{actor: Actor{ID: "a"}, epoch: 1}
	s.Run = Run{Lease: 5 * time.Second, CheckpointEvery: 2 * time.Second, Skew: 10 * ms, MinAnswers: 3}
	// The steps hand out pointers, so these must not move.
	s.Ops = make([]Op, 0, 999)
	s.Links = make([]Link, 0, 999)
	s.Outputs = make([]Output, 0, 999)
	s.op(Create).Status = 201
	s.call()
	s.output(ViaWitness, s.tip)
	s.crash()
	s.call()
	s.save()
	s.now += faultAftermath
	return s
}

func (s *story) op(kind Kind) *Op {
	s.now += 100 * ms
	s.Ops = append(s.Ops, Op{N: len(s.Ops) + 1, Actor: s.actor, Kind: kind, Router: "r1", Wait: time.Second,
		Sent: s.now, Wrote: s.now + ms, Answered: s.now + 20*ms, Ended: s.now + 21*ms})
	return &s.Ops[len(s.Ops)-1]
}

func (s *story) link(op *Op) *Link {
	hash := fmt.Sprint("h", len(s.Links))
	s.Links = append(s.Links, Link{Actor: s.actor, Hash: hash, Parent: s.tip, Op: op.N, Nonce: hash, Made: s.now + 10*ms})
	s.tip = hash
	return &s.Links[len(s.Links)-1]
}

func (s *story) linkOf(op *Op) *Link {
	for i := range s.Links {
		if s.Links[i].Op == op.N {
			return &s.Links[i]
		}
	}
	return nil
}

func (s *story) output(via Via, link string) *Output {
	s.Outputs = append(s.Outputs, Output{Actor: s.actor, Via: via, Link: link, Made: s.now + 10*ms, Seen: s.now + 20*ms})
	return &s.Outputs[len(s.Outputs)-1]
}

func (s *story) call() *Op { return s.callAs(fmt.Sprint("k", len(s.Ops))) }

func (s *story) callAs(key string) *Op {
	op := s.op(Call)
	s.seq++
	link := s.link(op)
	op.Key = key
	link.Key = key
	link.Seq = s.seq
	link.Epoch = s.epoch
	op.Answer = Answer{Status: 200, Seq: s.seq, Epoch: s.epoch, Checkpoint: s.head, Rollbacks: s.losses, Node: "n1", Link: s.tip,
		BodySum: s.tip}
	s.output(ViaAnswer, s.tip)
	return op
}

func (s *story) tick(op *Op, via Via) *Output {
	s.now += 100 * ms
	s.link(op).Tick = true
	return s.output(via, s.tip)
}

func (s *story) refuse(key, code string) *Op {
	op := s.op(Call)
	op.Key = key
	op.Code = code
	op.Status = statusOf[code]
	return op
}

func (s *story) replay(first *Op) *Op {
	op := s.op(Call)
	op.Key = first.Key
	op.Answer = first.Answer
	op.Replayed = true
	return op
}

func (s *story) view(kind Kind) *Op {
	op := s.op(kind)
	op.Answer = Answer{Status: 200, Checkpoint: s.head, Rollbacks: s.losses, Lost: s.lost, State: "asleep"}
	return op
}

func (s *story) pause() *Op {
	s.save()
	return s.view(Pause)
}

func (s *story) durable() *Op {
	op := s.call()
	s.save()
	op.Durable = true
	op.Checkpoint = s.head
	return op
}

func (s *story) save() {
	s.head = s.epoch
	s.saved = s.tip
	s.savedSeq = s.seq
	s.epoch++
}

// crash kills the node, whose router the clients do not use.
func (s *story) crash() {
	s.now += 100 * ms
	s.Faults = append(s.Faults, Fault{Span: Span{s.now, s.now + 100*ms}, Kind: FaultKill, Target: "n1", Node: true})
	s.rollBack()
}

func (s *story) rollBack() {
	s.lost = append(s.lost, Range{s.savedSeq + 1, s.seq})
	s.tip = s.saved
	s.savedSeq = s.seq
	s.epoch++
	s.losses++
}

// late makes op's answer come d later.
func (s *story) late(op *Op, d time.Duration) *Op {
	op.Answered += d
	op.Ended += d
	s.now += d
	return op
}

func (s *story) end() *History {
	s.durable().Work.Audit = true
	return &s.History
}
