package clients

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// AddWaiting registers agents, which call the witness with no client, and builders, which compute on one node.
// There are more builders than that node has workers, so they take turns.
// If patient is set, no rollback is expected, and so an agent's client waits long for its last call.
//
// Preconditions: Run has not been called.
func (l *Load) AddWaiting(ctx context.Context, workers int, patient bool) error {
	patience := 8 * time.Second
	if patient {
		patience = recoveryTimeout
	}
	for i, node := range l.nodes {
		a, err := l.addReserved(ctx, fmt.Sprint("agent-", i), node)
		if err != nil {
			return err
		}
		l.regulars = append(l.regulars, func(ctx context.Context, rng *rand.Rand) { l.playTurn(ctx, a, rng, patience) })
	}
	for i := range workers + 1 {
		a, err := l.addReserved(ctx, fmt.Sprint("builder-", i), l.nodes[0])
		if err != nil {
			return err
		}
		l.regulars = append(l.regulars, func(ctx context.Context, rng *rand.Rand) { l.build(ctx, a, rng) })
	}
	return nil
}

// addReserved registers an actor that gets no random sessions, and wakes it on a node.
func (l *Load) addReserved(ctx context.Context, name, node string) (checker.Actor, error) {
	s, err := l.add(ctx, name)
	if err != nil {
		return checker.Actor{}, err
	}
	l.reserved++
	_, err = l.retryUntilOK(ctx, checker.Op{Kind: checker.Resume, Actor: s.Actor, Query: "?node=" + node}, l.Routers)
	return s.Actor, err
}

// playTurn has an agent make three calls. Until the last has been answered, it sends only GETs, which wake no one.
func (l *Load) playTurn(ctx context.Context, a checker.Actor, rng *rand.Rand, patience time.Duration) {
	op := checker.Op{Kind: checker.Call, Actor: a, Key: l.newKey(), Router: pick(rng, l.Routers), Work: checker.Work{Calls: 3}}
	turn := l.Record.Turn(op.Key)
	op = l.Do(ctx, op)
	turn.Begin()
	if !op.OK() {
		return
	}
	waiting, cancel := context.WithTimeout(turn.Finished, patience)
	defer cancel()
	for continueAfter(waiting, 500*time.Millisecond) {
		l.Do(ctx, checker.Op{Kind: checker.Get, Actor: a, Router: pick(rng, l.Routers)})
	}
}

// build has a builder compute. All builders begin at the same moments, so that little processor time makes them compete.
func (l *Load) build(ctx context.Context, a checker.Actor, rng *rand.Rand) {
	const every = 3 * time.Second
	l.Do(ctx, checker.Op{Kind: checker.Resume, Actor: a, Query: "?node=" + l.nodes[0], Router: pick(rng, l.Routers), Wait: time.Second})
	time.Sleep(every - l.Record.Now()%every)
	work := checker.Work{Compute: 1500 * time.Millisecond} // This is longer than a first time slice.
	l.Do(ctx, checker.Op{Kind: checker.Call, Actor: a, Key: l.newKey(), Router: pick(rng, l.Routers), Work: work})
}

// repeat runs one of the regulars again and again, until ctx ends. It lets the last run finish.
func repeat(ctx context.Context, rng *rand.Rand, regular func(context.Context, *rand.Rand)) {
	for continueAfter(ctx, 100*time.Millisecond) {
		regular(context.WithoutCancel(ctx), rng)
	}
}
