package fullcount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
)

// judgedServers is how many of the last servers the judged actors are moved to and called through, in a load that has a fault.
// Among all the servers of a large cluster, hardly one of those actors would be where it strikes. In other loads
// they are spread out, since a few servers that were busier than the rest would set the p99.
const judgedServers = 4

// recordHistory runs the clients, the guests and the witness of `torpor verify` for as long as a load lasts.
// The history has no faults yet, because only the machines that did them know when they really began and ended.
func (m *Machine) recordHistory(ctx context.Context, load bench.Load) (*checker.History, error) {
	cfg := verify.Config{
		Bin: filepath.Dir(m.cfg.Program), Dir: filepath.Join(m.dir, fmt.Sprint("history-", load.Start.UnixMilli())),
		Actors: m.plan.JudgedActors, Rate: m.plan.JudgedRate, Seed: uint64(load.Start.Unix()), For: load.End().Sub(load.Start),
		Lease: lease, CheckpointEvery: checkpointEvery, Log: slog.New(slog.DiscardHandler),
	}
	target := verify.Target{Token: m.token, Witness: m.addr(m.cfg.Place, witnessPort), Skew: skew}
	hasFault := slices.ContainsFunc(load.Parts, func(p bench.Part) bool { return p.Fault })
	first := m.plan.firstServer()
	if hasFault {
		first = max(first, m.plan.Machines()-judgedServers)
	}
	for place := first; place < m.plan.Machines(); place++ {
		target.MoveTo = append(target.MoveTo, nameOf(place))
		if place != m.plan.lost() { // In the end, each router that these clients use must serve.
			target.Routers = append(target.Routers, m.routerURL(place))
		}
	}
	session, err := verify.Open(ctx, cfg, target, checker.Run{Name: "The judged actors", Calm: !hasFault})
	if err != nil {
		return nil, fmt.Errorf("make the judged actors: %w", err)
	}
	err = sleepUntil(ctx, load.Start.Add(-load.LeadIn))
	if err == nil {
		err = session.Drive(ctx, func(ctx context.Context) error { return m.aimCanary(ctx, load, session) })
	}
	err = errors.Join(err, session.Close())
	history, unread := verify.Load(filepath.Join(cfg.Dir, verify.HistoryFile), "")
	if err := errors.Join(err, unread); err != nil {
		return history, fmt.Errorf("the judged actors: %w", err)
	}
	return history, nil
}

// canaryNotice is how long before a fault the canary is put to work. It works for half a minute.
const canaryNotice = 10 * time.Second

// canaryNode returns the node that a part's fault will strike. If that is a fault of the registry, any node will do.
func (m *Machine) canaryNode(ctx context.Context, part bench.Part) string {
	for place := m.plan.firstServer(); place < m.plan.Machines(); place++ {
		if m.isTarget(ctx, part, place) {
			return nameOf(place)
		}
	}
	return nameOf(m.plan.stalled())
}

// aimCanary sees to it that each fault strikes unsaved work, for which a client is waiting. It returns when the load ends.
func (m *Machine) aimCanary(ctx context.Context, load bench.Load, session *verify.Session) error {
	canary := session.Canary
	for i, part := range load.Parts {
		if !part.Fault {
			continue
		}
		if err := sleepUntil(ctx, load.EventOf(i).Add(-canaryNotice)); err != nil {
			return err
		}
		if _, err := canary.Work(ctx, m.canaryNode(ctx, part)); err != nil {
			return err
		}
		if err := sleepUntil(ctx, load.EventOf(i).Add(skew)); err != nil {
			return err
		}
		if err := canary.CallUntilAnswered(ctx, []string{m.routerURL(m.plan.stalled())}); err != nil {
			return err
		}
		if err := canary.Pause(ctx); err != nil {
			return err
		}
	}
	return sleepUntil(ctx, load.End())
}
