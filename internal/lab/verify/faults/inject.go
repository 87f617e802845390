// Package faults injects faults into the processes of a cluster on this machine, and records
// when. It touches nothing but that cluster's processes, folders and network namespaces.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify/record"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// recoveryTimeout is how long a process may take to come back.
const recoveryTimeout = 90 * time.Second

// Canary is an actor that is given unsaved work before each fault, so that the fault has something to strike.
type Canary interface {
	// Work sets the canary working, on node if that is not empty. It returns the node where the canary works.
	Work(ctx context.Context, node string) (string, error)
	// StartRequest returns while the canary is serving a slow request, sent through a router other than those given.
	StartRequest(ctx context.Context, avoid []string) (wait func(), err error)
	// StartSlowRequest is StartRequest with a longer request, or a stream, through one router.
	StartSlowRequest(ctx context.Context, router string, stream bool) (wait func(), err error)
	// Where returns the node that has the canary on a worker, if any does.
	Where(ctx context.Context) (string, error)
	// CallUntilAnswered calls the canary until it answers, through routers other than those given.
	CallUntilAnswered(ctx context.Context, avoid []string) error
	// Pause pauses the canary, which ends its work and frees its worker.
	Pause(ctx context.Context) error
	// SuspendLoad keeps the other actors from getting new requests, until resume is called.
	SuspendLoad() (resume func())
	// PlayPairs replaces the load with one of two actors on each node, until ctx ends.
	PlayPairs(ctx context.Context) error
	// Park has a node park it, unless that node has no room for its image.
	Park(ctx context.Context, node string) error
	// Audit wakes it on a node, and has it check all of its memory and files. It returns once it has been saved.
	Audit(ctx context.Context, node string) error
	// DropAndHint wakes the nth of the other actors on a node, has that node park it and close it, and sends a hint for it.
	DropAndHint(ctx context.Context, node string, n int) error
	// SleepOn calls the canary on a node, and has that node park it or close it.
	SleepOn(ctx context.Context, node string, closed bool) error
	// Hint sends a hint for the canary.
	Hint(ctx context.Context)
	// AddSpares makes n other actors that only take room in the store, and returns a function that deletes them.
	AddSpares(ctx context.Context, n int) (deleteAll func(context.Context) error, err error)
}

// Injector plays scenarios on one cluster.
type Injector struct {
	Cluster *localcluster.Running
	Record  *record.Recorder
	Canary  Canary
	Rand    *rand.Rand
	Log     *slog.Logger
	// NewLightCanary makes another canary, which has no ballast. It works only in a scenario of the ladder.
	NewLightCanary func(context.Context) (Canary, error)
	// CheckpointEvery is the cluster's setting.
	CheckpointEvery time.Duration

	// busy is the name of the canary's node.
	busy string
	// begun is set once a fault has been injected.
	begun bool
	// arranged has an error for each fault that the load did not bring about.
	arranged []error
	// stayedFull is the result of StayedFull.
	stayedFull error
	// arrangedWakes counts, by node, the wakes of parked guests that a fault arranged. See arrangeWakes.
	arrangedWakes map[string]float64

	logSizes map[string]int64                       // by process; see noteLogs
	undos    map[string]func(context.Context) error // by process; see onHeal
}

// faultType is something that can be done to a process, and undone. undo may be nil.
type faultType struct {
	kind     string
	do, undo func(context.Context, *Injector, localcluster.Process) error
	// stopsRouter is set if a node's router owes its clients no answer while the fault lasts.
	stopsRouter bool
}

// selector picks the processes that a fault is injected into.
type selector func(context.Context, *Injector) ([]localcluster.Process, error)

// targetedFault is a type of fault, with the rule that picks its targets.
type targetedFault struct {
	faultType
	selector
}

// round is a set of faults that are injected together. They last for the round's length and, unless the round is an
// outage, until the canary has been served in spite of them.
type round struct {
	length time.Duration
	// intervals is how many times --checkpoint-every is added to the length.
	intervals int
	faults    []targetedFault
	// node is where the canary must work. If it is empty, any node will do.
	node string
	// asked is set if the faults are injected while the canary is in the middle of a request.
	asked bool
	// outage is set if the canary need not be served until the faults end.
	outage bool
	// noSaves is set if the store takes no checkpoint until the faults end.
	noSaves bool
	// via names the node whose router has a slow request to the canary in progress when the faults are injected.
	via string
	// stream is set if that slow request is a stream.
	stream bool
	// lapse is set if the faults also last until no node has a lease.
	lapse bool
	// needsLogs is set if the round begins only once every node has a log.
	needsLogs bool
}

// inject returns a round that injects one type of fault into the processes that the selectors pick.
func inject(length time.Duration, h faultType, selectors ...selector) round {
	return round{length: length}.and(h, selectors...)
}

// and adds faults to the round, after those that it has.
func (r round) and(h faultType, selectors ...selector) round {
	for _, a := range selectors {
		r.faults = append(r.faults, targetedFault{h, a})
	}
	return r
}

// on makes the canary work on the given node.
func (r round) on(node string) round {
	r.node = node
	return r
}

// withLogs makes sure that the round's faults strike logs.
func (r round) withLogs() round {
	r.needsLogs = true
	return r
}

// asOutage lets the round end on time, whether or not the canary has been served.
func (r round) asOutage() round {
	r.outage = true
	return r
}

// untilNoLease makes the faults last, if need be, beyond the round's length. A slow registry takes longer to end a lease.
func (r round) untilNoLease() round {
	r.lapse = true
	return r
}

// withoutSaves is asOutage for faults that keep the store from taking checkpoints.
func (r round) withoutSaves() round {
	r.noSaves = true
	return r.asOutage()
}

// untilRefusals is a round without saves. It lasts until they are overdue, and then for longer than a request's usual wait of 10 s.
func untilRefusals(h faultType, selectors ...selector) round {
	r := inject(14*time.Second, h, selectors...).withoutSaves()
	r.intervals = 3
	return r
}

// activeFault is one fault in one process, with its entry in the history.
type activeFault struct {
	faultType
	process localcluster.Process
	checker.Fault
}

// ErrNotBegun is wrapped by an error of Play that came before the first fault.
var ErrNotBegun = errors.New("no fault was injected")

// Play plays each round of s, and leaves the cluster whole.
func (in *Injector) Play(ctx context.Context, s Scenario) error {
	rounds := slices.Clone(s.rounds)
	for range s.draws {
		rounds = append(rounds, draw(in.Rand))
	}
	for _, r := range rounds {
		if !s.Gentle {
			wait.Sleep(ctx, 2*time.Second) // Let the load spread again.
		} else if err := in.awaitReady(ctx); err != nil {
			return fmt.Errorf("%w: %v", checker.ErrRecovery, err)
		}
		if err := in.play(ctx, r); err != nil && !in.begun {
			return fmt.Errorf("%w: %w", ErrNotBegun, err)
		} else if err != nil {
			return err
		}
	}
	if s.after != nil {
		return s.after(ctx, in)
	}
	return nil
}

// noteArranged records that a fault has to be arranged, since the load has not brought it about.
func (in *Injector) noteArranged(what string, p localcluster.Process) {
	in.Log.Info("the load has not brought a fault about, so it is arranged", "fault", what, "node", p.Name)
	in.arranged = append(in.arranged, fmt.Errorf("%w: the load did not bring about %s on %s", checker.ErrWeak, what, p.Name))
}

// Arranged returns an error if any fault had to be arranged, with the load suspended.
func (in *Injector) Arranged() error { return errors.Join(in.arranged...) }

// IsTimeout reports whether Play has failed because it waited in vain for the cluster, or for the load to bring a fault about.
func IsTimeout(err error) bool {
	return errors.Is(err, checker.ErrRecovery) || errors.Is(err, errStillRuns) || errors.Is(err, context.DeadlineExceeded)
}

// play gives the canary unsaved work, injects the faults of one round, undoes them, and waits for the cluster to recover.
func (in *Injector) play(ctx context.Context, r round) (err error) {
	if r.needsLogs {
		if err := awaitLogs(ctx, in); err != nil {
			return err
		}
	}
	if in.busy, err = in.Canary.Work(ctx, r.node); err != nil {
		return err
	}
	wait.Sleep(ctx, 300*time.Millisecond)
	active, struck, err := in.plan(ctx, r)
	if err != nil {
		return err
	}
	if r.asked {
		awaitAnswer, err := in.Canary.StartRequest(ctx, struck)
		if err != nil {
			return err
		}
		defer awaitAnswer()
	}
	answered := func() {}
	if via, ok := in.Cluster.Info().Process(r.via); ok {
		if answered, err = in.Canary.StartSlowRequest(ctx, via.Router, r.stream); err != nil {
			return err
		}
	}
	for i, w := range active {
		in.Log.Info("fault", "kind", w.kind, "target", w.Target, "at", in.Record.Now().Round(time.Millisecond))
		w.Start = in.Record.Now()
		in.begun = true
		if err := w.do(ctx, in, w.process); err != nil {
			return errors.Join(fmt.Errorf("%s %s: %w", w.kind, w.Target, err), in.abandon(ctx, r, active[:i+1], struck))
		}
	}
	injectedAt := in.Record.Now()
	var calling sync.WaitGroup
	var callErr error
	calling.Go(func() { callErr = in.Canary.CallUntilAnswered(ctx, struck) })
	wait.Sleep(ctx, r.length+time.Duration(r.intervals)*in.CheckpointEvery)
	if !r.outage {
		calling.Wait()
	}
	if r.lapse {
		err = in.awaitNoLease(ctx)
	}
	lasted := checker.Span{Start: injectedAt, End: in.Record.Now()}
	err = errors.Join(err, in.heal(ctx, active))
	if r.noSaves {
		in.Record.Add(checker.Event{Fault: &checker.Fault{Span: lasted, Kind: checker.FaultNoSaves}})
	}
	answered()
	calling.Wait()
	if err != nil || callErr != nil {
		return errors.Join(err, callErr)
	}
	return errors.Join(in.awaitNodes(ctx), in.Canary.Pause(ctx))
}

// abandon ends a round whose last fault has failed. That fault may have struck all the same: one that waits in vain for
// a crash has already restarted its node. So the canary is called as in any round, and the history shows what became of its work.
func (in *Injector) abandon(ctx context.Context, r round, active []*activeFault, struck []string) error {
	var calling sync.WaitGroup
	defer calling.Wait()
	calling.Go(func() { in.Canary.CallUntilAnswered(ctx, struck) }) // The checker judges these calls.
	if !r.outage {
		calling.Wait()
	}
	return in.heal(ctx, active)
}

// plan picks the target processes, and lists the routers among them.
func (in *Injector) plan(ctx context.Context, r round) (active []*activeFault, struck []string, err error) {
	for _, b := range r.faults {
		targets, err := b.selector(ctx, in)
		if err != nil {
			return nil, nil, fmt.Errorf("aim a %s: %w", b.kind, err)
		}
		for _, p := range targets {
			w := &activeFault{b.faultType, p, checker.Fault{Kind: b.kind, Target: p.Name, Node: p.Role == localcluster.RoleNode}}
			w.Registry = p.Role == localcluster.RoleRegistry
			if w.Node {
				struck = append(struck, p.Router)
			}
			if w.Node && b.stopsRouter {
				w.Routers = []string{p.Router}
			}
			active = append(active, w)
		}
	}
	return active, struck, nil
}

// heal undoes the faults, even if ctx has ended, and records them in the history.
func (in *Injector) heal(ctx context.Context, active []*activeFault) (err error) {
	for _, w := range active {
		if w.undo != nil {
			err = errors.Join(err, w.undo(context.WithoutCancel(ctx), in, w.process))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, w := range active {
		if late := in.Cluster.Ready(ctx, w.Target); late != nil {
			err = errors.Join(err, fmt.Errorf("%w: after %s: %v", checker.ErrRecovery, w.kind, late))
		}
		w.End = in.Record.Now()
		in.Record.Add(checker.Event{Fault: &w.Fault})
	}
	return err
}

// awaitNodes returns once every router lists every node.
func (in *Injector) awaitNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	info := in.Cluster.Info()
	for _, p := range info.APIs() {
		c := p.Client(info.Token)
		defer c.HTTP.CloseIdleConnections()
		for {
			nodes, err := c.Nodes(ctx)
			if len(nodes) == len(info.Role(localcluster.RoleNode)) {
				break
			}
			wait.Sleep(ctx, 100*time.Millisecond)
			if ctx.Err() != nil {
				return fmt.Errorf("%w: %s lists the nodes %v (error: %v)", checker.ErrRecovery, p.Router, nodes, err)
			}
		}
	}
	return nil
}
