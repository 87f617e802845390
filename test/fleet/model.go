package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/peer"
	"github.com/torpor-dev/torpor/test/fleet/standin"
)

// model is what one actor's answers may be. Its client sends one request at a time.
type model struct {
	id                    string
	seq, epoch, rollbacks uint64 // of the last answer
	// states has those that the actor may be in, oldest first. It may have gone back
	// to one before acknowledged only if it says so, and never to one before them all.
	states       []state
	acknowledged int
}

type state struct {
	hash  string
	epoch uint64 // that it was reached in; zero if that is not known
}

func newModel(id string) *model { return &model{id: id, states: []state{{}}} }

// spent notes a request that may have run, and will never be answered.
func (m *model) spent(key string) {
	for _, s := range slices.Clone(m.states) {
		m.states = append(m.states, state{hash: standin.Next(s.hash, m.id, key)})
	}
}

// answered judges an answer.
func (m *model) answered(key string, r *client.Response) (err error) {
	seq := r.Number(peer.HeaderSeq)
	epoch := r.Number(peer.HeaderEpoch)
	rollbacks := r.Number(peer.HeaderRollbacks)
	found := slices.IndexFunc(m.states, func(s state) bool { return s.hash == string(r.Body) })
	switch rolledBack := rollbacks > m.rollbacks; {
	case found < 0:
		err = errors.New("it was in no state that its requests and checkpoints allow")
	case found < m.acknowledged && !rolledBack:
		err = errors.New("it went back in silence")
	case seq <= m.seq || epoch < m.epoch || rollbacks < m.rollbacks || rolledBack && epoch == m.epoch:
		err = errors.New("a counter did not rise")
	case rolledBack && found <= m.acknowledged: // it woke from a checkpoint
		m.states = m.states[found : found+1]
	case rolledBack: // from one that only a spent request saw
		for i := range m.states {
			m.states[i].epoch = 0
		}
	default:
		m.states = m.states[:found+1]
	}
	if err != nil {
		err = fmt.Errorf("actor %s, request %s: %w: it found %q in %v, after %+v", m.id, key, err, r.Body, r.Header, *m)
		m.states = nil
	}
	m.states = append(m.states, state{standin.Next(string(r.Body), m.id, key), epoch})
	for i, s := range slices.Backward(m.states) {
		if s.epoch != 0 && s.epoch <= r.Number(peer.HeaderCheckpoint) {
			m.states = m.states[i:]
			break
		}
	}
	m.seq = seq
	m.epoch = epoch
	m.rollbacks = rollbacks
	m.acknowledged = len(m.states) - 1
	return err
}
