// Package audit proves that every template and head can be read, and counts their copies.
package audit

import (
	"context"
	"fmt"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/checkpoint"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/store"
)

const (
	actorsAtOnce, packsAtOnce = 8, 4
	// maxChases bounds how often a head that has moved is followed.
	maxChases = 20
)

// Finding is the state of one template or actor.
type Finding struct {
	Kind       string      `json:"kind"` // "template" or "actor"; the command adds "catalog"
	Name       string      `json:"name"`
	Checkpoint actor.Epoch `json:"checkpoint,omitempty"`
	Packs      int         `json:"packs"`
	Copies     int         `json:"copies"` // verified ones, of the pack that has fewest
	Problem    string      `json:"problem,omitempty"`
}

type auditor struct {
	registry *registry.Registry
	store    store.Counter
	key      *checkpoint.Key
	want     int
	// templates is not changed once the actors' turn has come.
	templates map[actor.UID]Finding
}

// Run calls report, one at a time, for each template and each actor. Fewer than
// want copies is a problem. An actor that has no checkpoint is as good as its template.
func Run(ctx context.Context, reg *registry.Registry, st store.Counter, key *checkpoint.Key, want int, report func(Finding)) error {
	a := &auditor{registry: reg, store: st, key: key, want: want, templates: map[actor.UID]Finding{}}
	templates, err := reg.Templates(ctx)
	if err != nil {
		return err
	}
	for _, t := range templates {
		f := a.check(ctx, Finding{Kind: "template", Name: t.Name}, t.Root, map[actor.PackID]int{})
		if f.Problem != "" {
			if now, err := reg.Owner(ctx, t.UID); err != nil {
				return err
			} else if now.Template == nil {
				continue
			}
		}
		a.templates[t.UID] = f
		report(f)
	}

	var mu sync.Mutex
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(actorsAtOnce + 1)
	work.Go(func() (err error) {
		for after, more := actor.ID(""), true; more; {
			var recs []actor.Record
			if recs, more, err = reg.List(ctx, after, 1000); err != nil {
				return err
			}
			for _, rec := range recs {
				after = rec.ID
				work.Go(func() error {
					f, exists, err := a.checkActor(ctx, rec)
					if exists && err == nil {
						mu.Lock()
						defer mu.Unlock()
						report(f)
					}
					return err
				})
			}
		}
		return nil
	})
	return work.Wait()
}

// checkActor believes a problem only if the head has not moved meanwhile, since the collector deletes what an old head named.
func (a *auditor) checkActor(ctx context.Context, rec actor.Record) (f Finding, exists bool, err error) {
	counted := map[actor.PackID]int{}
	for range maxChases {
		f = Finding{Kind: "actor", Name: string(rec.ID), Checkpoint: rec.Head.Epoch}
		root := rec.Head.Root
		if root.IsZero() {
			t, err := a.registry.TemplateOf(ctx, rec)
			if actor.CodeOf(err) == actor.NotFound {
				return f, false, nil
			} else if err != nil {
				return f, true, err
			}
			if known, ok := a.templates[t.UID]; ok {
				f.Packs, f.Copies, f.Problem = known.Packs, known.Copies, known.Problem
				return f, true, nil
			}
			root = t.Root
		}
		if f = a.check(ctx, f, root, counted); f.Problem == "" {
			return f, true, nil
		}
		now, err := a.registry.Owner(ctx, rec.UID)
		if err != nil || now.Actor == nil || now.Actor.Head.Root == rec.Head.Root {
			return f, now.Actor != nil, err
		}
		rec = *now.Actor
	}
	f.Problem = "its head moves too fast to be checked: pause it, and check again"
	return f, true, nil
}

// check fills in f. counted has the packs that are known to have enough copies.
func (a *auditor) check(ctx context.Context, f Finding, root actor.Root, counted map[actor.PackID]int) Finding {
	packs, err := checkpoint.Packs(ctx, a.store, a.key, root)
	if err != nil {
		f.Problem = err.Error()
		return f
	}
	verify := checkpoint.Verify
	copies := make([]int, len(packs))
	var work errgroup.Group
	work.SetLimit(packsAtOnce)
	// The newest come first, since they are the soonest to be dropped.
	for i := len(packs) - 1; i >= 0; i-- {
		id := packs[i]
		if t, ok := a.templates[id.Owner]; ok && t.Problem == "" {
			copies[i], verify = t.Copies, checkpoint.VerifyOwn
		} else if copies[i] = counted[id]; copies[i] == 0 {
			work.Go(func() (err error) {
				copies[i], err = a.store.Copies(ctx, id, func(data []byte) error { return checkPack(id, data) })
				return err
			})
		}
	}
	countErr := work.Wait()

	var worst actor.PackID
	f.Packs, f.Copies = len(packs), math.MaxInt
	for i, id := range packs {
		if copies[i] < f.Copies {
			f.Copies, worst = copies[i], id
		}
		if copies[i] >= a.want {
			counted[id] = copies[i]
		}
	}
	if len(packs) == 0 {
		f.Copies = a.want
	}
	switch err := verify(ctx, a.store, a.key, root); {
	case err != nil:
		f.Problem = "cannot be read: " + err.Error()
	case countErr != nil:
		f.Problem = countErr.Error()
	case f.Copies < a.want:
		f.Problem = fmt.Sprintf("can be read, but pack %s has %d of %d good copies", worst, f.Copies, a.want)
	}
	return f
}

func checkPack(id actor.PackID, data []byte) error {
	name, err := checkpoint.CheckPack(data)
	if err == nil && name != id {
		err = fmt.Errorf("it is a copy of %s", name)
	}
	return err
}
