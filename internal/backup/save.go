package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// These are judgements.
const (
	// saveWait is how long a backup waits for an actor's request in progress to begin its response.
	saveWait = time.Minute
	// saveLimit bounds that wait and the save together.
	saveLimit = 3 * time.Minute
	// Each node is asked for savesPerNode saves at a time, so that its own work goes on. One that has taken slowSave no longer counts.
	savesPerNode   = 2
	slowSave       = 500 * time.Millisecond
	recordsPerPage = 1000
	// nodeSilence is how long a node may say nothing during a save.
	nodeSilence = 10 * time.Second
)

// saveHeld returns once every actor that a node holds has a checkpoint with all the requests that it had been given before the call.
// It wakes no actor, and puts none to sleep. It returns a line for each that could not be saved.
func saveHeld(ctx context.Context, from Source, p *Progress) (unsaved []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := peer.NewDialer(registry.RecordCodec{}, from.Keys.ResumingTLS(), nodeSilence)
	defer dialer.Close()
	onlooker := from.Registry.Nodes().Onlooker()
	through := router.New(router.Config{
		Self:       actor.Holder{Node: "backup", Boot: uint64(time.Now().UnixNano())},
		Registry:   from.Registry.Serving(),
		Reach:      func(n actor.Node) peer.Node { return dialer.Node(n.Addr) },
		Machines:   func(actor.UID) []string { return nil },
		Recovering: onlooker.Recovering,
		Lease:      nodeSilence,
		Metrics:    metrics.New(),
		Log:        slog.New(slog.DiscardHandler),
	})
	err := onlooker.Watch(ctx, func(nodes []actor.Node) {
		dialer.SetNodes(nodes)
		through.SetNodes(nodes)
	})
	if err != nil {
		return nil, err
	}
	// The router may end a dead node's incarnation, and that step tells the webhooks which it knows.
	if err := from.Registry.Tenants().Watch(ctx); err != nil {
		return nil, err
	}
	byNode, before, err := listHeld(ctx, from.Registry)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	save := func(id actor.ID) {
		defer p.Unsaved.Add(-1)
		ctx, cancel := context.WithTimeout(ctx, saveLimit)
		defer cancel()
		err := through.Save(ctx, id, saveWait)
		if err == nil {
			err = checkNoRollback(ctx, from.Registry, id, before[id])
		}
		if err != nil && actor.CodeOf(err) != actor.NotFound {
			mu.Lock()
			defer mu.Unlock()
			unsaved = append(unsaved, fmt.Sprintf("actor %s: %v", id, err))
		}
	}
	var nodes sync.WaitGroup
	for _, ids := range byNode {
		p.Unsaved.Add(int64(len(ids)))
		nodes.Go(func() { saveInTurn(ctx, ids, save) })
	}
	nodes.Wait()
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	slices.Sort(unsaved)
	return unsaved, nil
}

// saveInTurn calls save for each of one node's actors. A slow save most likely waits for a guest's response, so those waits overlap.
func saveInTurn(ctx context.Context, ids []actor.ID, save func(actor.ID)) {
	var saves sync.WaitGroup
	defer saves.Wait()
	_ = inParallel(ctx, ids, savesPerNode, func(ctx context.Context, id actor.ID) error { // It fails only if ctx has ended.
		turn, endTurn := context.WithTimeout(ctx, slowSave)
		saves.Go(func() {
			defer endTurn()
			save(id)
		})
		<-turn.Done()
		return nil
	})
}

// checkNoRollback returns an error if an actor has been rolled back unasked. A save succeeds then too, with nothing left to save.
func checkNoRollback(ctx context.Context, reg *registry.Registry, id actor.ID, before registry.RollbackMark) error {
	rec, _, err := reg.Serving().Get(ctx, id)
	if err != nil {
		return err
	}
	unasked, err := reg.Actors().RolledBackUnasked(ctx, before, rec)
	if unasked {
		return errors.New("it was rolled back while the backup waited for its save")
	}
	return err
}

// listHeld returns the actors that each node holds, and their rollbacks so far.
func listHeld(ctx context.Context, reg *registry.Registry) (map[string][]actor.ID, map[actor.ID]registry.RollbackMark, error) {
	byNode := map[string][]actor.ID{}
	rollbacks := map[actor.ID]registry.RollbackMark{}
	for after := actor.ID(""); ; {
		recs, more, err := reg.Actors().List(ctx, after, recordsPerPage)
		for _, rec := range recs {
			after = rec.ID
			if rec.Held() {
				byNode[rec.Holder.Node] = append(byNode[rec.Holder.Node], rec.ID)
				rollbacks[rec.ID] = registry.MarkRollbacks(rec)
			}
		}
		if err != nil || !more {
			return byNode, rollbacks, err
		}
	}
}
