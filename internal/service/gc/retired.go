package gc

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// The collector looks for retired sandbox builds once in scansPerLook scans, and reads actorsPerPage records in one call.
const (
	scansPerLook  = 10
	actorsPerPage = 1000
)

// retiredBuilds is what the collector remembers of retired sandbox builds. It may be forgotten.
type retiredBuilds struct {
	due time.Time
	// usedAfter says, for each build, where the page of actors begins in which a user of it was last seen.
	usedAfter map[string]actor.ID
}

// freeRetiredBuilds deletes each retired sandbox build from the store, once no actor or snapshot needs it.
// Until then it stays, because to retire a build gives up no memory, and can be undone.
func (c *collector) freeRetiredBuilds(ctx context.Context) error {
	objects, ok := c.Store.(store.ObjectStore)
	if !ok || time.Now().Before(c.retired.due) {
		return nil
	}
	c.retired.due = time.Now().Add(scansPerLook * c.Every)
	retired, err := c.Registry.SandboxBuilds().Retired(ctx)
	if err != nil {
		return err
	}
	for _, build := range retired {
		if err := c.freeIfUnused(ctx, builds.Shelf{Store: objects, Key: c.Key}, build); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) freeIfUnused(ctx context.Context, shelf builds.Shelf, build string) error {
	if has, err := shelf.Has(ctx, build); !has || err != nil {
		return err
	}
	// The first search begins at the last known user, and so mostly ends at once. The others begin at the first actor.
	// There are two of those, since a fork or a snapshot may appear behind one search while its source is deleted ahead of it.
	for _, after := range []actor.ID{c.retired.usedAfter[build], "", ""} {
		if used, err := c.usesBuild(ctx, build, after); used || err != nil {
			return err
		}
	}
	// A registry that is rebuilt from the catalog must find the build unused too.
	if err := awaitFinal(ctx, c.Registry, c.Proof, 0); err != nil {
		return err
	}
	return shelf.Delete(ctx, build)
}

// usesBuild reports whether a snapshot, or an actor whose id follows after, has memory that needs a build.
func (c *collector) usesBuild(ctx context.Context, build string, after actor.ID) (bool, error) {
	templates, err := c.Registry.Templates().List(ctx)
	needsIt := func(t actor.Template) bool {
		// A rewind restores a snapshot's memory even if that is only a warm template's.
		return t.Build == build && (t.HoldsAnActor() || t.Snapshot && !actor.IsBuilders(t.Name))
	}
	if err != nil || slices.ContainsFunc(templates, needsIt) {
		return true, err
	}
	for {
		recs, more, err := c.Registry.Actors().List(ctx, after, actorsPerPage)
		if err != nil {
			return true, err
		}
		if slices.ContainsFunc(recs, func(rec actor.Record) bool { return rec.Head.Build == build }) {
			c.retired.usedAfter[build] = after
			return true, nil
		}
		if !more {
			return false, nil
		}
		after = recs[len(recs)-1].ID
	}
}
