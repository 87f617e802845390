// Package faults harms the processes of a cluster on this machine, and records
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

	"github.com/torpor-dev/torpor/internal/cluster"
	"github.com/torpor-dev/torpor/internal/history"
	"github.com/torpor-dev/torpor/internal/verify/record"
)

// patience is how long a process may take to come back.
const patience = 90 * time.Second

// Canary is an actor that is given unsaved work before each fault, so that the fault has something to strike.
type Canary interface {
	// Work sets it working, on node if that is not empty, and returns where it works.
	Work(ctx context.Context, node string) (string, error)
	// Ask returns while it is at a slow request, sent through a router other than those given.
	Ask(ctx context.Context, avoid []string) (wait func(), err error)
	// Dawdle is Ask with a longer request, or a stream, through one router.
	Dawdle(ctx context.Context, router string, stream bool) (wait func(), err error)
	// Where returns the node that has it on a worker, if any does.
	Where(ctx context.Context) (string, error)
	// Chase calls it until it answers, through routers other than those given.
	Chase(ctx context.Context, avoid []string) error
	// Rest ends its work.
	Rest(ctx context.Context) error
	// AddSpares makes n other actors that only take room in the store, and returns a function that deletes them.
	AddSpares(ctx context.Context, n int) (deleteAll func(context.Context) error, err error)
}

// Injector plays scenarios on one cluster.
type Injector struct {
	Cluster *cluster.Running
	Record  *record.Recorder
	Canary  Canary
	Rand    *rand.Rand
	Log     *slog.Logger
	// CheckpointEvery is the cluster's setting.
	CheckpointEvery time.Duration

	busy string // the canary's node

	logSizes map[string]int64                       // by process; see noteLogs
	undos    map[string]func(context.Context) error // by process; see onHeal
}

// harm is something that can be done to a process, and undone.
type harm struct {
	kind     string
	do, undo func(context.Context, *Injector, cluster.Process) error
	// silences is set if a node's router owes its clients nothing meanwhile.
	silences bool
}

// aim picks the victims of a harm.
type aim func(context.Context, *Injector) ([]cluster.Process, error)

type blow struct {
	harm
	aim
}

// round is some blows that fall at once. They last for a time, and until the canary has been served in spite of them.
type round struct {
	length    time.Duration
	intervals int // so many times --checkpoint-every are added to the length
	blows     []blow
	node      string // where the canary must work, if that matters
	asked     bool   // the blows fall while the canary owes an answer
	outage    bool   // the canary need not be served until they end
	noSaves   bool   // the store takes no checkpoint until they end
	via       string // the node through which the canary has got a slow request, when they fall
	stream    bool   // that request is a stream
}

func hit(length time.Duration, h harm, aims ...aim) round {
	r := round{length: length}
	for _, a := range aims {
		r.blows = append(r.blows, blow{h, a})
	}
	return r
}

func (r round) on(node string) round {
	r.node = node
	return r
}

func (r round) asOutage() round {
	r.outage = true
	return r
}

// withoutSaves is asOutage for blows that keep the store from taking checkpoints.
func (r round) withoutSaves() round {
	r.noSaves = true
	return r.asOutage()
}

// untilRefusals is a round without saves. It lasts until they are overdue, and then for longer than a request's usual wait of 10 s.
func untilRefusals(h harm, aims ...aim) round {
	r := hit(14*time.Second, h, aims...).withoutSaves()
	r.intervals = 3
	return r
}

// wound is one harm done to one process.
type wound struct {
	harm
	victim cluster.Process
	history.Fault
}

// Play plays each round of s, and leaves the cluster whole.
func (in *Injector) Play(ctx context.Context, s Scenario) error {
	rounds := slices.Clone(s.rounds)
	for range s.draws {
		rounds = append(rounds, draw(in.Rand))
	}
	for _, r := range rounds {
		if !s.Gentle {
			sleep(ctx, 2*time.Second) // for the load to spread again
		} else if err := in.awaitReady(ctx); err != nil {
			return fmt.Errorf("%w: %v", history.ErrRecovery, err)
		}
		if err := in.play(ctx, r); err != nil {
			return err
		}
	}
	if s.after != nil {
		return s.after(ctx, in)
	}
	return nil
}

func (in *Injector) play(ctx context.Context, r round) (err error) {
	if in.busy, err = in.Canary.Work(ctx, r.node); err != nil {
		return err
	}
	sleep(ctx, 300*time.Millisecond)
	wounds, struck, err := in.plan(ctx, r)
	if err != nil {
		return err
	}
	if r.asked {
		wait, err := in.Canary.Ask(ctx, struck)
		if err != nil {
			return err
		}
		defer wait()
	}
	answered := func() {}
	if via, ok := in.Cluster.Info().Process(r.via); ok {
		if answered, err = in.Canary.Dawdle(ctx, via.Router, r.stream); err != nil {
			return err
		}
	}
	for i, w := range wounds {
		in.Log.Info("fault", "kind", w.kind, "target", w.Target, "at", in.Record.Now().Round(time.Millisecond))
		w.Start = in.Record.Now()
		if err := w.do(ctx, in, w.victim); err != nil {
			return errors.Join(fmt.Errorf("%s %s: %w", w.kind, w.Target, err), in.heal(ctx, wounds[:i+1]))
		}
	}
	struckAll := in.Record.Now()
	var chase sync.WaitGroup
	var lost error
	chase.Go(func() { lost = in.Canary.Chase(ctx, struck) })
	sleep(ctx, r.length+time.Duration(r.intervals)*in.CheckpointEvery)
	if !r.outage {
		chase.Wait()
	}
	lasted := history.Span{Start: struckAll, End: in.Record.Now()}
	err = in.heal(ctx, wounds)
	if r.noSaves {
		in.Record.Add(history.Event{Fault: &history.Fault{Span: lasted, Kind: history.FaultNoSaves}})
	}
	answered()
	chase.Wait()
	if err != nil || lost != nil {
		return errors.Join(err, lost)
	}
	return errors.Join(in.awaitNodes(ctx), in.Canary.Rest(ctx))
}

// plan picks the victims, and lists the routers among them.
func (in *Injector) plan(ctx context.Context, r round) (wounds []*wound, struck []string, err error) {
	for _, b := range r.blows {
		victims, err := b.aim(ctx, in)
		if err != nil {
			return nil, nil, fmt.Errorf("aim a %s: %w", b.kind, err)
		}
		for _, p := range victims {
			w := &wound{b.harm, p, history.Fault{Kind: b.kind, Target: p.Name, Node: p.Role == cluster.RoleNode}}
			if w.Node {
				struck = append(struck, p.Router)
			}
			if w.Node && b.silences {
				w.Routers = []string{p.Router}
			}
			wounds = append(wounds, w)
		}
	}
	return wounds, struck, nil
}

// heal undoes the harms, even if ctx has ended, and records them.
func (in *Injector) heal(ctx context.Context, wounds []*wound) (err error) {
	for _, w := range wounds {
		if w.undo != nil {
			err = errors.Join(err, w.undo(context.WithoutCancel(ctx), in, w.victim))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, w := range wounds {
		if late := in.Cluster.Ready(ctx, w.Target); late != nil {
			err = errors.Join(err, fmt.Errorf("%w: after %s: %v", history.ErrRecovery, w.kind, late))
		}
		w.End = in.Record.Now()
		in.Record.Add(history.Event{Fault: &w.Fault})
	}
	return err
}

// awaitNodes returns once every router lists every node.
func (in *Injector) awaitNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	routers := in.Cluster.Info().Routers
	for i, router := range routers {
		c := in.Cluster.Client(i)
		defer c.HTTP.CloseIdleConnections()
		for {
			nodes, err := c.Nodes(ctx)
			if len(nodes) == len(routers) {
				break
			}
			sleep(ctx, 100*time.Millisecond)
			if ctx.Err() != nil {
				return fmt.Errorf("%w: %s lists the nodes %v (error: %v)", history.ErrRecovery, router, nodes, err)
			}
		}
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
