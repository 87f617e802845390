package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

var errStarting = errors.New("the node is starting")

// answerOverviewQuestions makes s answer the questions of the nodes that gather the cluster's overview, or count the store's copies.
func (d *daemon) answerOverviewQuestions(s *http.Server) {
	peer.ReportQuestion.Handle(s, d.report)
	peer.ShortageQuestion.HandleLong(s, d.answerShortage)
	peer.WakesQuestion.Handle(s, func(uid actor.UID) ([]actor.WakeTimes, error) { return d.metrics.Recent.WakesOf(uid), nil })
	peer.WarmQuestion.Handle(s, d.hasWarm)
	peer.OverviewQuestion.Handle(s, func(bool) (actor.Overview, error) {
		if board := d.board.Load(); board != nil {
			return board.Gather(), nil
		}
		return actor.Overview{}, errStarting
	})
}

func (d *daemon) startOverview(dialer *peer.Dialer) {
	d.board.Store(overview.New(overview.Config{
		Self:    d.self.Holder,
		Nodes:   d.router.Nodes,
		Count:   d.registry.Actors().Count,
		Examine: d.examineForOverview,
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

// examineForOverview examines the registry and the store, and finds the missing nodes.
// It goes by this node's own list of servers, since the registry may be down.
func (d *daemon) examineForOverview(ctx context.Context) ([]actor.Member, []actor.StoreServer) {
	var servers []actor.StoreServer
	var stores []actor.Member
	var examining sync.WaitGroup
	examining.Go(func() {
		switch st := d.store.(type) {
		case *store.Folder:
			stores = []actor.Member{d.examineFolder(st)}
		case *replica.Store:
			servers = st.Servers().Entries()
			stores, _ = d.examineServers(ctx, servers)
		}
	})
	members, err := d.registry.Members(ctx)
	if err != nil {
		members = []actor.Member{{Role: "registry", State: "down", Problem: "most of its members do not answer"}}
	}
	missing, unread := d.registry.Nodes().Missing(ctx)
	if err == nil && unread != nil {
		problem := fmt.Sprintf("it cannot read which nodes are missing: %v", unread)
		missing = []actor.Member{{Role: "node", Name: d.Name, State: "serving", Problem: problem}}
	}
	examining.Wait()
	return slices.Concat(members, stores, missing), servers
}

// report returns this node's part of the overview.
func (d *daemon) report(sample overview.Sample) (overview.Report, error) {
	if d.board.Load() == nil {
		return overview.Report{}, errStarting
	}
	r := d.node.Report(sample)
	r.Held = d.router.Held()
	d.metrics.Recent.AddTo(&r, time.Now())
	if d.runtime != nil {
		for uid, fence := range d.runtime.Engine.CachedOwners(sample.Has) {
			if fence != actor.TemplateFence {
				r.Copies = append(r.Copies, overview.Copy{UID: uid, Fence: fence, Place: overview.OnDisk})
			}
		}
	}
	return r, nil
}
