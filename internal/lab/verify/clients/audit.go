package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// recoveryTimeout is how long a client retries before it gives the cluster up.
const recoveryTimeout = 90 * time.Second

// retryUntilOK sends op through each router in turn until it succeeds. Each call gets a new id.
func (c *Client) retryUntilOK(ctx context.Context, op checker.Op, routers []string) (checker.Op, error) {
	for try, start := 0, time.Now(); ; try++ {
		op.Router = routers[try%len(routers)]
		if op.Kind == checker.Call {
			op.Key = c.newKey()
		}
		done := c.Do(ctx, op)
		if done.OK() && done.Failure == "" {
			return done, nil
		}
		if time.Since(start) > recoveryTimeout || !continueAfter(ctx, 50*time.Millisecond) {
			return done, fmt.Errorf("%w: actor %s, after %d tries: %s: %s", checker.ErrRecovery, op.Actor, try+1, &done, done.Detail)
		}
	}
}

// Audit has every actor check all of its state, once as it is and once as the
// store has it, and asks for its first request again. Every router must serve.
// The light canaries come second, so that their number does not change the crowd that the others meet.
func (l *Load) Audit(ctx context.Context) error {
	return errors.Join(l.auditTogether(ctx, l.actors), l.auditTogether(ctx, l.light))
}

func (l *Load) auditTogether(ctx context.Context, actors []*testActor) error {
	errs := make([]error, len(actors))
	var all sync.WaitGroup
	for i, s := range actors {
		all.Go(func() { errs[i] = l.audit(ctx, s, l.Routers[i%len(l.Routers)]) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (l *Load) audit(ctx context.Context, s *testActor, router string) error {
	audit := checker.Op{Kind: checker.Call, Durable: true, Work: checker.Work{Audit: true}}
	for _, op := range []checker.Op{audit, {Kind: checker.Pause, Query: "?drop=true"}, {Kind: checker.Get}, audit} {
		op.Actor = s.Actor
		if _, err := l.retryUntilOK(ctx, op, []string{router}); err != nil {
			return err
		}
	}
	if len(s.calls) > 0 && !s.calls[0].Work.Crash {
		first := s.calls[0]
		first.Router = router
		l.Do(ctx, first)
	}
	return nil
}

// Canary is an actor that a fault can be aimed at. Only its own methods call it.
type Canary struct {
	*Client
	load   *Load
	actor  checker.Actor
	spares int          // how many AddSpares has made
	pairs  atomic.Int64 // how many PlayPairs has made
}

// NewCanary registers a canary, which Audit will cover.
//
// Preconditions: Run has not been called.
func (l *Load) NewCanary(ctx context.Context) (*Canary, error) {
	s, err := l.add(ctx, "canary")
	l.reserved++
	return &Canary{Client: l.Client, load: l, actor: s.Actor}, err
}

// Work sets the canary writing and calling out for half a minute, on node if that is not empty. It returns where.
func (c *Canary) Work(ctx context.Context, node string) (string, error) {
	if node != "" {
		if _, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Resume, Actor: c.actor, Query: "?node=" + node}, c.Routers); err != nil {
			return "", err
		}
	}
	op, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Call, Actor: c.actor, Work: checker.Work{Hold: time.Minute}}, c.Routers)
	return op.Node, err
}

// CallUntilAnswered calls the canary through routers other than those given, until it answers.
func (c *Canary) CallUntilAnswered(ctx context.Context, avoid []string) error {
	_, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Call, Actor: c.actor}, c.routersExcept(avoid))
	return err
}

func (c *Canary) routersExcept(avoid []string) []string {
	if len(avoid) == len(c.Routers) {
		return c.Routers
	}
	return slices.DeleteFunc(slices.Clone(c.Routers), func(r string) bool { return slices.Contains(avoid, r) })
}

// StartRequest returns once the witness has heard that the canary is at a request of
// 3 s, after which it will work as after Work. wait awaits that request's end.
func (c *Canary) StartRequest(ctx context.Context, avoid []string) (wait func(), err error) {
	return c.startRequest(ctx, c.routersExcept(avoid)[0], checker.Work{Sleep: 3 * time.Second, Hold: time.Minute})
}

func (c *Canary) startRequest(ctx context.Context, router string, work checker.Work) (wait func(), err error) {
	op := checker.Op{Kind: checker.Call, Actor: c.actor, Router: router, Key: c.newKey(), Work: work}
	asking, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		c.Do(ctx, op)
	}()
	for c.Record.LastID(c.actor) != op.Key {
		if !continueAfter(asking, 10*time.Millisecond) {
			return nil, errors.New("the witness did not hear of the canary's request")
		}
	}
	return func() { <-asking.Done() }, nil
}

// Pause frees the canary's worker.
func (c *Canary) Pause(ctx context.Context) error {
	_, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Pause, Actor: c.actor, Wait: 2 * time.Second}, c.Routers)
	return err
}

// SuspendLoad keeps the load from starting sessions, until resume is called. Those that have begun go on.
func (c *Canary) SuspendLoad() (resume func()) {
	c.load.suspended.Store(true)
	return func() { c.load.suspended.Store(false) }
}

// Park has a node park the canary, unless that node has no room for its image.
func (c *Canary) Park(ctx context.Context, node string) error {
	// An image has only the pages that the guest has loaded, so it must touch them all first.
	if err := c.Audit(ctx, node); err != nil {
		return err
	}
	_, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Pause, Actor: c.actor, Query: "?drop=memory"}, c.Routers)
	return err
}

// Audit wakes the canary on a node, and has it check all of its memory and files. It returns once the canary has been saved.
func (c *Canary) Audit(ctx context.Context, node string) error {
	if _, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Resume, Actor: c.actor, Query: "?node=" + node}, c.Routers); err != nil {
		return err
	}
	_, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Call, Actor: c.actor, Durable: true, Work: checker.Work{Audit: true}}, c.Routers)
	return err
}

// AddSpares makes n actors that are saved once, and get no sessions. The function that it returns deletes them.
func (c *Canary) AddSpares(ctx context.Context, n int) (deleteAll func(context.Context) error, err error) {
	spares := make([]checker.Actor, n)
	for i := range spares {
		spares[i] = c.Client.actor(fmt.Sprint("spare-", c.spares))
		c.spares++
		for _, kind := range []checker.Kind{checker.Create, checker.Call, checker.Pause} {
			if _, err := c.retryUntilOK(ctx, checker.Op{Kind: kind, Actor: spares[i]}, c.Routers); err != nil {
				return nil, err
			}
		}
	}
	return func(ctx context.Context) error {
		for _, spare := range spares {
			if _, err := c.retryUntilOK(ctx, checker.Op{Kind: checker.Delete, Actor: spare}, c.Routers); err != nil {
				return err
			}
		}
		return nil
	}, nil
}
