package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// takenHints is the series that counts the hints that a node has taken and trusts.
	takenHints = `torpor_prefetches_total{outcome="taken"}`
	// finishedFills is the series that counts a node's fills.
	finishedFills = `torpor_move_seconds_count{to="frozen"}`
	// finishedStarts is the series that counts the guests that a node has started for a hint.
	finishedStarts = `torpor_move_seconds_count{to="started"}`
	// canaryClients is how many clients call the canary at once while moves are arranged.
	canaryClients = 4
	// hintTimeout is how long a node has to act on an arranged hint before it gets another. A hint holds no longer.
	hintTimeout = 30 * time.Second
)

// crashInMove is crashAt for a step of a move between rungs.
//
// The load may not bring a node to that step often enough, since a node holds hints back while a wake waits for RAM.
// If the node outlives the load, the moves are arranged. A strict run then fails as too weak.
//
// Chance decides which node gets a hint, but it does not excuse nodes that finish no fills under load.
// So a crash at a fill is arranged only if the nodes have on average finished as many as that crash can need.
func crashInMove(step string) faultType {
	fault := crashAt(step)
	fault.do = func(ctx context.Context, in *Injector, p localcluster.Process) error {
		before, err := in.countFills(ctx, p.Name) // That node is about to restart, and to count from zero.
		if err != nil {
			return err
		}
		if err := in.crashUnderLoad(ctx, p, step); !errors.Is(err, errStillRuns) {
			return err
		}
		after, err := in.countFills(ctx, "")
		if !p.Alive() { // It has crashed just now.
			return nil
		} else if err != nil {
			return err
		}
		nodes := len(in.Cluster.Info().Role(localcluster.RoleNode))
		if fills := after - before; step == "fill" && int(fills) < mostPasses*nodes {
			return fmt.Errorf("%w, and all the nodes together have finished %v fills under load", errStillRuns, fills)
		}
		in.noteArranged("a crash at the step "+step, p)
		return in.arrangeMovesUntilCrash(ctx, p)
	}
	return fault
}

// countFills adds up the fills that the nodes have finished, but for the one that is named.
func (in *Injector) countFills(ctx context.Context, except string) (sum float64, err error) {
	for _, node := range in.Cluster.Info().Role(localcluster.RoleNode) {
		if node.Name == except {
			continue
		}
		fills, err := in.metric(ctx, node, finishedFills)
		if err != nil {
			return 0, err
		}
		sum += fills
	}
	return sum, nil
}

// arrangeMovesUntilCrash has a node lower, start and fill a guest, again and again, until the node dies.
//
// The usual load is suspended, so that no wake waits for RAM. In its place a canary is put on the node,
// and clients call it without a break. So the node dies with unsaved work, and with requests in progress.
//
// That canary has no ballast. A node has no room for two guests that have filled theirs, and a hint waits for a busy guest's RAM in vain.
func (in *Injector) arrangeMovesUntilCrash(ctx context.Context, p localcluster.Process) error {
	resume := in.Canary.SuspendLoad()
	defer resume()
	canary, err := in.NewLightCanary(ctx)
	if err != nil {
		return err
	}

	// These calls are not cancelled when the node dies, so the history shows what became of each.
	alive, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	errs := make([]error, canaryClients)
	for i := range canaryClients {
		all.Go(func() {
			for alive.Err() == nil && errs[i] == nil {
				errs[i] = canary.CallUntilAnswered(ctx, nil)
			}
		})
	}
	var moveErr error
	all.Go(func() { moveErr = in.arrangeMoves(alive, p, canary) })

	err = awaitEnd(ctx, p)
	stop()
	all.Wait()
	if err != nil {
		err = fmt.Errorf("%w, though its moves were arranged (they ended with: %v)", err, moveErr)
	}
	return errors.Join(err, errors.Join(errs...))
}

// arrangeMoves has a node lower, start and fill guests, while a canary is called there. It returns only with an error.
func (in *Injector) arrangeMoves(ctx context.Context, p localcluster.Process, canary Canary) error {
	for actor := 0; ; {
		if _, err := canary.Work(ctx, p.Name); err != nil {
			return err
		}
		taken, err := in.moveOnce(ctx, p, actor)
		if err != nil {
			return err
		}
		// The hint for a closed actor goes to a node beside its packs. This node may have none of this actor's.
		if !taken {
			in.Log.Info("the hint went elsewhere, so the next actor is tried", "node", p.Name)
			actor++
		}
	}
}

// moveOnce has a node lower and close an actor, and sends a hint. If the node takes the hint, moveOnce waits for the fill.
func (in *Injector) moveOnce(ctx context.Context, p localcluster.Process, actor int) (taken bool, err error) {
	hintsBefore, err := in.metric(ctx, p, takenHints)
	if err != nil {
		return false, err
	}
	fillsBefore, err := in.metric(ctx, p, finishedFills)
	if err != nil {
		return false, err
	}
	if err := in.Canary.DropAndHint(ctx, p.Name, actor); err != nil {
		return false, err
	}
	hints, err := in.metric(ctx, p, takenHints)
	if err != nil || hints == hintsBefore {
		return false, err
	}
	return true, in.awaitMove(ctx, p, finishedFills, fillsBefore)
}

// awaitMove waits until a node's count of some move has risen, or the hint that asked for it has expired.
func (in *Injector) awaitMove(ctx context.Context, p localcluster.Process, series string, before float64) error {
	for start := time.Now(); time.Since(start) < hintTimeout; wait.Sleep(ctx, 500*time.Millisecond) {
		moves, err := in.metric(ctx, p, series)
		if err != nil || moves > before {
			return err
		}
	}
	return nil
}
