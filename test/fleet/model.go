package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/test/fleet/standin"
)

// model knows which answers one actor may give. Its client sends one request at a time.
type model struct {
	id string
	// node is the number of the node that last answered, or -1. touched is set if the current request has met a node that is down.
	node    int
	touched bool
	// These three are the counters of the last answer.
	seq, epoch, rollbacks uint64
	// states lists the states that the actor may be in, oldest first. The first is the newest that a checkpoint is known to hold.
	states []state
	// acknowledged is the index of the state that the last answer left. The actor may be in an earlier one only if it reports a rollback.
	acknowledged int
}

// state is what a stand-in guest holds after some requests.
type state struct {
	hash  string
	epoch uint64 // epoch is the one in which the state was reached, or zero if that is not known.
}

func newModel(id string) *model { return &model{id: id, node: -1, states: []state{{}}} }

// unanswered notes a request that may have run, and will never be answered.
func (m *model) unanswered(key string) {
	for _, s := range slices.Clone(m.states) {
		m.states = append(m.states, state{hash: standin.Next(s.hash, m.id, key)})
	}
}

// answered checks an answer, whose body is the state that the request found, and brings the model up to date.
func (m *model) answered(key string, r *client.Response) (err error) {
	seq := r.Number(peer.HeaderSeq)
	epoch := r.Number(peer.HeaderEpoch)
	rollbacks := r.Number(peer.HeaderRollbacks)
	found := slices.IndexFunc(m.states, func(s state) bool { return s.hash == string(r.Body) })
	rolledBack := rollbacks > m.rollbacks
	countersRose := seq > m.seq && epoch >= m.epoch && rollbacks >= m.rollbacks
	switch {
	case found < 0:
		err = errors.New("it was in no state that its requests and checkpoints allow")
	case found < m.acknowledged && !rolledBack:
		err = errors.New("it went back in silence")
	case !countersRose || rolledBack && epoch == m.epoch:
		err = errors.New("a counter did not rise")
	case rolledBack && found <= m.acknowledged: // The actor woke from a checkpoint.
		m.states = m.states[found : found+1]
	case rolledBack: // The actor woke from a checkpoint that holds an unanswered request.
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
	// The actor can never go back past a state that a checkpoint holds.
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
