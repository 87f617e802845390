package daemon

import (
	"context"
	"errors"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

var errStarting = errors.New("the node is starting")

// answerOverviewQuestions makes s answer the questions of the nodes that gather the cluster's overview, or count the store's copies.
func (d *daemon) answerOverviewQuestions(s *http.Server) {
	peer.ReportQuestion.Handle(s, d.report)
	peer.ShortageQuestion.HandleLong(s, d.answerShortage)
	peer.OverviewQuestion.Handle(s, func(bool) (actor.Overview, error) {
		if board := d.board.Load(); board != nil {
			return board.Gather(), nil
		}
		return actor.Overview{}, errStarting
	})
}

func (d *daemon) startOverview(dialer *peer.Dialer) {
	d.board.Store(overview.New(overview.Config{
		Self:  d.self.Holder,
		Nodes: d.router.Nodes,
		Count: d.registry.Count,
		Report: func(ctx context.Context, n actor.Node, sample overview.Sample) (overview.Report, error) {
			if n.Holder == d.self.Holder {
				return d.report(sample)
			}
			return peer.ReportQuestion.Ask(ctx, dialer, n.Addr, sample)
		},
		Gather: func(ctx context.Context, n actor.Node) (actor.Overview, error) {
			return peer.OverviewQuestion.Ask(ctx, dialer, n.Addr, true)
		},
	}))
}

// report returns this node's part of the overview.
func (d *daemon) report(sample overview.Sample) (overview.Report, error) {
	if d.board.Load() == nil {
		return overview.Report{}, errStarting
	}
	r := d.node.Report(sample)
	r.Held = d.router.Held()
	if d.runtime != nil {
		for uid, fence := range d.runtime.Engine.CachedOwners(sample.Has) {
			if fence != actor.TemplateFence {
				r.Copies = append(r.Copies, overview.Copy{UID: uid, Fence: fence, Place: overview.OnDisk})
			}
		}
	}
	return r, nil
}
