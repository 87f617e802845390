package daemon

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/service/upkeep"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// checkedPacksPerSecond holds a node's part in a check of the store to about the 64 MiB/s of repair, since each pack is read four times.
const checkedPacksPerSecond = 4

// startUpkeep has this node help with checks of the store, share its claims to room, and watch for servers that stay down.
// It returns nil if the store has no servers.
func (d *daemon) startUpkeep(nodes func() []string) *repair.Census {
	d.background(storecheck.Helper{
		Registry: d.registry,
		Key:      d.packKey,
		Self:     d.Name,
		Nodes:    nodes,
		Open:     d.openForCheck,
		Pace:     d.pace,
		Log:      d.Log,
	}.Run)
	if d.runtime != nil {
		d.background(func(ctx context.Context) {
			upkeep.ShareRoomClaims(ctx, d.registry, d.runtime.Engine, d.self.Holder, d.router.Nodes)
		})
	}
	servers, ok := d.store.(*replica.Store)
	if !ok {
		return nil
	}
	census := &repair.Census{Store: servers, Self: d.Name, Nodes: nodes, Ask: d.askForShortage}
	d.census.Store(census)
	often := &rate.Sometimes{Interval: time.Minute}
	tell := func(news string) {
		often.Do(func() { d.Log.Info("retiring store servers that are down", "progress", news) })
	}
	d.background(upkeep.Warden{
		Cluster: upkeep.Cluster{Registry: d.registry, Keys: d.Keys, Tell: tell, Pace: d.pace},
		Census:  census,
		Leads:   func() bool { return slices.Index(nodes(), d.Name) == 0 },
		Log:     d.Log,
	}.Run)
	return census
}

func (d *daemon) askForShortage(ctx context.Context, node string, q actor.ShortageQuery) (actor.Shortage, error) {
	for _, n := range d.router.Nodes() {
		if n.Node == node {
			return peer.ShortageQuestion.Ask(ctx, d.dialer, n.Addr, q)
		}
	}
	return actor.Shortage{}, errors.New("it has just left")
}

func (d *daemon) answerShortage(ctx context.Context, q actor.ShortageQuery) (actor.Shortage, error) {
	census := d.census.Load()
	if census == nil {
		return actor.Shortage{}, errStarting
	}
	return census.Answer(ctx, q)
}

// nodesByMachine returns a function for repair.Config.NodesOn. That is called for every server, so it sorts the nodes only once a second.
func (d *daemon) nodesByMachine() func(machine string) []string {
	var mu sync.Mutex
	var byMachine map[string][]string
	often := &rate.Sometimes{Interval: time.Second}
	return func(machine string) []string {
		mu.Lock()
		defer mu.Unlock()
		often.Do(func() {
			byMachine = map[string][]string{}
			for _, n := range d.router.Nodes() {
				byMachine[n.Machine] = append(byMachine[n.Machine], n.Node)
			}
		})
		return byMachine[machine]
	}
}

// openForCheck is storecheck.Helper.Open. The node's own client would not do for servers, since it reads their files directly.
func (d *daemon) openForCheck(ctx context.Context, check storelist.SharedCheck) (store.Counter, func()) {
	if check.Store != d.Store {
		return nil, nil
	}
	own, ok := d.store.(*replica.Store)
	if !ok {
		return d.store.(store.Counter), func() {}
	}
	if len(check.Leaving) > 0 {
		st := upkeep.OpenStaying(ctx, own, check.Leaving, d.Keys)
		return st, st.Close
	}
	st := replica.New(d.Keys, "", slog.New(slog.DiscardHandler))
	st.SetServers(own.Servers().Entries())
	return st, st.Close
}

// pace makes a check leave the link to the node's actors.
func (d *daemon) pace(st store.Counter) store.Counter {
	return pacedStore{st, &d.link, rate.NewLimiter(checkedPacksPerSecond, 16*checkedPacksPerSecond)}
}

type pacedStore struct {
	store.Counter
	link    *iopriority.Link
	limiter *rate.Limiter
}

// Copies implements store.Counter.
func (p pacedStore) Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (copies int, err error) {
	if err := p.limiter.Wait(ctx); err != nil {
		return 0, err
	}
	err = p.link.Do(iopriority.With(ctx, iopriority.Background), replica.Copies*store.UsualPack, func() (err error) {
		copies, err = p.Counter.Copies(ctx, id, check)
		return err
	})
	return copies, err
}

// Read implements store.Store.
func (p pacedStore) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) (data []byte, err error) {
	err = p.link.Do(iopriority.With(ctx, iopriority.Background), max(n, 1), func() (err error) {
		data, err = p.Counter.Read(ctx, id, off, n, check)
		return err
	})
	return data, err
}
