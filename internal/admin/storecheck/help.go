package storecheck

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// helpEvery is how often a node that has done its parts looks whether it has been dealt others. It is a judgement.
const helpEvery = 10 * time.Second

// A Helper does one node's parts of the shared checks.
type Helper struct {
	Registry *registry.Registry
	Key      *checkpoint.Key
	// Self is this node's name, and Nodes returns those of the live nodes, in order.
	Self  string
	Nodes func() []string
	// Open returns the store that a check is to read, and a function that closes it. It returns nil for a check of another store.
	Open func(context.Context, storelist.SharedCheck) (store.Counter, func())
	// Pace slows the reads of a store, so that they leave room for the node's actors.
	Pace func(store.Counter) store.Counter
	Log  *slog.Logger
}

// Run helps with each check until ctx ends. It does one part at a time.
func (h Helper) Run(ctx context.Context) {
	news := make(chan []storelist.SharedCheck)
	var helping sync.WaitGroup
	defer helping.Wait()
	helping.Go(func() {
		pass := func(checks []storelist.SharedCheck) {
			select {
			case news <- checks:
			case <-ctx.Done():
			}
		}
		for h.Registry.StoreChecks().Watch(ctx, pass) != nil && wait.Sleep(ctx, helpEvery) == nil {
		}
	})
	var turn sync.Mutex
	stops := map[string]func(){}
	for {
		select {
		case <-ctx.Done():
			return
		case checks := <-news:
			ended := stops
			stops = map[string]func(){}
			for _, check := range checks {
				id := check.Name + check.Began.String()
				stops[id] = ended[id]
				delete(ended, id)
				if stops[id] == nil {
					ctx, stop := context.WithCancel(ctx)
					stops[id] = stop
					helping.Go(func() { h.keepHelping(ctx, check, &turn) })
				}
			}
			for _, stop := range ended {
				stop()
			}
		}
	}
}

func (h Helper) keepHelping(ctx context.Context, check storelist.SharedCheck, turn *sync.Mutex) {
	for ok := true; ok; ok = wait.Sleep(ctx, helpEvery) == nil {
		nodes := h.Nodes()
		first := slices.Index(nodes, h.Self)
		var err error
		if first == 0 {
			err = h.endIfUnwanted(ctx, check)
		}
		for number := first; first >= 0 && number <= len(check.Ends) && err == nil; number += len(nodes) {
			err = h.doPart(ctx, check, number, turn)
		}
		if err != nil && ctx.Err() == nil {
			h.Log.Warn("cannot do this node's part of a check of the store", "error", err)
		}
	}
}

// doPart does a part that has no result yet.
func (h Helper) doPart(ctx context.Context, check storelist.SharedCheck, number int, turn *sync.Mutex) error {
	turn.Lock()
	defer turn.Unlock()
	if done, err := h.Registry.StoreChecks().IsPartChecked(ctx, check, number); done || err != nil {
		return err
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	st, closeStore := h.Open(ctx, check)
	if st == nil {
		return nil
	}
	defer closeStore()
	timed := Timed{Counter: cold.Tiered(st, h.Registry), Limit: ReadLimit, GiveUp: giveUp}
	c := newChecker(h.Registry, scoped{h.Pace(timed), check}, h.Key, check.Want)
	c.inNode = true
	part, err := c.checkPart(ctx, check, number, func(Finding) {})
	if err != nil {
		return err
	}
	return h.Registry.StoreChecks().PutCheckedPart(ctx, check, number, part)
}

// endIfUnwanted ends a check that is stale, or is the proof of a retirement that is over.
func (h Helper) endIfUnwanted(ctx context.Context, check storelist.SharedCheck) error {
	if ended, err := endIfStale(ctx, h.Registry, check); ended || err != nil || len(check.Leaving) == 0 {
		return err
	}
	servers, err := h.Registry.Stores().List(ctx)
	if err != nil {
		return err
	}
	for _, leaving := range check.Leaving {
		isStill := func(s actor.StoreServer) bool {
			return s.Name == leaving.Name && s.Retirement == leaving.Retirement && s.Relieved == leaving.Relieved
		}
		if !slices.ContainsFunc(servers, isStill) {
			return h.Registry.StoreChecks().End(ctx, check.Name)
		}
	}
	return nil
}

// learnTemplateOf checks an actor's template, unless that has been done. So a helper reads only the templates that its actors use.
func (c *checker) learnTemplateOf(ctx context.Context, rec actor.Record) error {
	t, err := c.registry.Templates().Of(ctx, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return nil
	}
	if _, known := c.templates[t.UID]; known || err != nil {
		return err
	}
	done := newProgress(t.UID)
	f, _ := c.checkTemplate(ctx, Finding{Kind: "template", Name: t.Name}, t, done)
	c.templates[t.UID] = checkedTemplate{f, done}
	return nil
}
