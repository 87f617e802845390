package daemon

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/logged"
)

// This file gives the node its log. See docs/protocol.md. The times are judgements.
const (
	// firstLogWait is how long a start waits for the first log. A node starts even while the store refuses the catalog.
	firstLogWait = 2 * time.Second
	// leaveLogWait is how long a stop tries to leave no log behind.
	leaveLogWait = 3 * time.Second
	// holderWait is how long a holder has to answer a question.
	holderWait = 500 * time.Millisecond
)

// useLog has the node's steps go through a log, unless the cluster has no keepers.
func (d *daemon) useLog(cfg *node.Config) {
	if d.logClient == nil {
		return
	}
	d.logged = logged.New(logged.Config{Self: d.self.Holder, Registry: d.registry, Keepers: d.logClient, Lease: d.Lease, Log: d.Log})
	cfg.Registry = d.logged
	cfg.HasLog = d.logged.HasLog
}

// nextRound paces the guests' outbound streams. They begin only once useLog has been called.
func (d *daemon) nextRound() <-chan struct{} {
	if d.logged == nil {
		return d.registry.Steps().NextRound()
	}
	return d.logged.NextRound()
}

// startLog takes the node's first log, and gives up its last at the stop.
func (d *daemon) startLog(ctx context.Context) error {
	if d.logged == nil {
		return nil
	}
	d.registry.NodeLogs().SetHooks(registry.LogHooks{Acknowledged: d.logged.Acknowledged, WarnHolder: d.warnHolder})
	d.metrics.Gauge("torpor_log", "1 while this node has a log, so that its requests need no registry.",
		func() int64 { return boolToInt(d.logged.HasLog()) })
	d.metrics.Counter("torpor_log_changes_total", "Times that this node took a new log, or gave its log up.", d.logged.Changes.Load)
	d.atExit(func() error {
		leaving, cancel := context.WithTimeout(d.lifetime, leaveLogWait)
		defer cancel()
		_ = d.logged.Leave(leaving) // If this fails, the log is dissolved as a dead node's is.
		return nil
	})
	first, tried := context.WithTimeout(ctx, firstLogWait)
	d.background(func(ctx context.Context) { d.logged.Run(ctx, tried) })
	d.background(func(ctx context.Context) { d.logged.Dissolve(ctx, d.dissolvesLogs) })
	<-first.Done()
	return ctx.Err()
}

// dissolvesLogs reports whether it is this node's turn to clear away the logs of dead nodes.
func (d *daemon) dissolvesLogs() bool {
	return d.isSteward() && !d.session.Recovering()
}

// answerHeld answers peer.HeldQuestion.
func (d *daemon) answerHeld(q peer.Held) ([]peer.Progress, error) {
	if q.Holder != d.self.Holder || d.logged == nil {
		return nil, errors.New("this is another process than the one that holds the actor")
	}
	answers := make([]peer.Progress, len(q.UIDs))
	for i, uid := range q.UIDs {
		if q.MayEnd {
			d.logged.Warn(uid)
		}
		answers[i] = peer.Progress(d.logged.Progress(uid))
	}
	return answers, nil
}

func (d *daemon) askHolder(ctx context.Context, q peer.Held) ([]peer.Progress, error) {
	if q.Holder == d.self.Holder {
		return d.answerHeld(q)
	}
	addr, err := d.addrOf(q.Holder)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, holderWait)
	defer cancel()
	return peer.HeldQuestion.Ask(ctx, d.dialer, addr, q)
}

// addrOf returns the address of a node that has a lease.
func (d *daemon) addrOf(h actor.Holder) (string, error) {
	nodes := d.router.Nodes()
	i := slices.IndexFunc(nodes, func(n actor.Node) bool { return n.Holder == h })
	if i < 0 {
		return "", errors.New("it has no lease")
	}
	return nodes[i].Addr, nil
}

// warnHolder implements that of registry.LogHooks.
func (d *daemon) warnHolder(ctx context.Context, rec actor.Record) error {
	_, err := d.askHolder(ctx, peer.Held{Holder: rec.Holder, UIDs: []actor.UID{rec.UID}, MayEnd: true})
	return err
}

// catchUp raises the epoch and the seq in each held record to those that its holder has given out, if that answers.
// It returns the actors whose records may still lag: their holders are silent, or have let them go since the records were read.
func (d *daemon) catchUp(ctx context.Context, recs []actor.Record) (stale map[actor.UID]bool) {
	if d.logged == nil && !d.nodesHaveLogs {
		return nil
	}
	byHolder := map[actor.Holder][]*actor.Record{}
	for i, rec := range recs {
		if rec.Held() {
			byHolder[rec.Holder] = append(byHolder[rec.Holder], &recs[i])
		}
	}
	stale = map[actor.UID]bool{}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for holder, held := range byHolder {
		asking.Go(func() {
			q := peer.Held{Holder: holder}
			for _, rec := range held {
				q.UIDs = append(q.UIDs, rec.UID)
			}
			answers, err := d.askHolder(ctx, q)
			mu.Lock()
			defer mu.Unlock()
			for i, rec := range held {
				if err != nil || i >= len(answers) || answers[i].Fence != rec.Fence {
					stale[rec.UID] = true
					continue
				}
				rec.Epoch = max(rec.Epoch, answers[i].Epoch)
				rec.Seq = max(rec.Seq, answers[i].Seq)
			}
		})
	}
	asking.Wait()
	return stale
}
