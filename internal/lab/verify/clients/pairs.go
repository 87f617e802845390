package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

const (
	// pairRest is the time between two turns of a pair. A compression takes about a quarter of it.
	pairRest = time.Second
	// pairTurns is how many turns a pair takes before new actors replace it.
	pairTurns = 8
)

// PairTemplate returns the name of the pairs' template. Their ids begin with it.
func (c *Client) PairTemplate() string { return c.Template + "-pair" }

// PlayPairs replaces the load with one of two new actors on each node, which get requests in turn, until ctx ends.
//
// A node compresses a guest only if the guest's memory is whole, and its image fits in RAM beside it. The usual load's guests
// are often dropped, and their heaps grow to twice their ballast, which is two thirds of a node's room. The pairs' guests are
// whole, and have less ballast. Two of them are too many to stay frozen, and leave room for an image.
func (c *Canary) PlayPairs(ctx context.Context) error {
	resume := c.SuspendLoad()
	defer resume()
	steady := context.WithoutCancel(ctx)
	errs := make([]error, len(c.load.nodes))
	var all sync.WaitGroup
	for _, a := range c.load.actors {
		all.Go(func() {
			c.Do(steady, checker.Op{Kind: checker.Pause, Actor: a.Actor, Query: "?drop=true", Router: c.Routers[0]})
		})
	}
	all.Wait()
	for i, node := range c.load.nodes {
		all.Go(func() {
			for ctx.Err() == nil && errs[i] == nil {
				errs[i] = c.playPair(ctx, node, fmt.Sprintf("pair-%d", c.pairs.Add(1)))
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// playPair makes two actors on a node, and has them take turns. Then each checks all of its state, and is dropped.
func (c *Canary) playPair(ctx context.Context, node, name string) error {
	pair := []checker.Actor{c.load.actor(name + "-a"), c.load.actor(name + "-b")}
	var err error
	do := func(a checker.Actor, steps ...checker.Op) {
		for _, op := range steps {
			if err == nil {
				op.Actor = a
				_, err = c.retryUntilOK(context.WithoutCancel(ctx), op, c.Routers)
			}
		}
	}
	call, pause := checker.Op{Kind: checker.Call}, checker.Op{Kind: checker.Pause}
	for _, a := range pair {
		do(a, checker.Op{Kind: checker.Create}, checker.Op{Kind: checker.Resume, Query: "?node=" + node}, call, pause)
	}
	for turn := 0; turn < pairTurns && continueAfter(ctx, pairRest); turn++ {
		do(pair[turn%2], call, pause)
	}
	audit := checker.Op{Kind: checker.Call, Durable: true, Work: checker.Work{Audit: true}}
	for _, a := range pair {
		do(a, audit, checker.Op{Kind: checker.Pause, Query: "?drop=true"})
	}
	return err
}
