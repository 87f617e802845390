package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

// omittedTimeout is how long store servers that the registry omits get to start, before they are taken to be gone.
// It is the time after which repair gives a server up.
const omittedTimeout = 30 * time.Second

// Witness reads the store without asking the registry, for a node or for a member of the registry.
type Witness struct {
	Dir   string // Dir is the process's own folder, which holds its list of store servers.
	Store string // Store is as in Config.
	Keys  *trust.Keys
	Log   *slog.Logger

	held store.Scanner // held is Store, if this process holds that open.
}

// ReadStore returns the last point of the registry's log that the store's catalog has. It is a kv.StoreReader.
func (w Witness) ReadStore(ctx context.Context) (logmark.Point, error) {
	if w.held != nil {
		return w.findEnd(ctx, w.held)
	}
	if w.Store != "" {
		st, err := store.Find(ctx, w.Store)
		if err != nil {
			return logmark.Point{}, err
		}
		defer st.Close()
		return w.findEnd(ctx, st)
	}
	servers, err := roster.Load(w.Dir)
	if err != nil {
		return logmark.Point{}, err
	}
	if len(servers) == 0 {
		return logmark.Point{}, fmt.Errorf("%s has no list of store servers", w.Dir)
	}
	st := w.open(servers)
	defer st.Close()
	return w.findEnd(ctx, st)
}

func (w Witness) findEnd(ctx context.Context, st store.ObjectStore) (logmark.Point, error) {
	c, err := w.openCatalog(ctx, st)
	if err != nil {
		return logmark.Point{}, err
	}
	end, err := catalog.FindEnd(ctx, c.Store, c.Key)
	return end.Point, err
}

func (w Witness) openCatalog(ctx context.Context, st store.ObjectStore) (catalog.Catalog, error) {
	key, err := datakey.Load(ctx, st, w.Keys)
	return catalog.Catalog{Store: st, Key: key}, err
}

// KeepRoster saves the registry's list of store servers: once before it returns, and then after each change until ctx ends.
// It calls behind, and keeps the list that it has, whenever it finds the registry to be old.
func (w Witness) KeepRoster(ctx context.Context, reg *registry.Registry, behind func(error)) error {
	return reg.Stores().Watch(ctx, func(servers []actor.StoreServer) {
		err := w.checkOmitted(ctx, reg, servers)
		if errors.Is(err, catalog.ErrBehind) {
			behind(fmt.Errorf("%w: run `torpor registry rebuild`", err))
			return
		}
		if err != nil { // The watch has ended, or this is not the store's registry.
			return
		}
		if err := roster.Save(w.Dir, servers); err != nil {
			w.Log.Warn("this process may not find the store if the registry is lost", "error", err)
		}
	})
}

// checkOmitted checks the registry against the catalog, if it omits servers that this process knows and has not seen retire.
// An old registry may list none of the servers that hold the catalog now, and would then pass the ordinary check.
func (w Witness) checkOmitted(ctx context.Context, reg *registry.Registry, listed []actor.StoreServer) error {
	known, _ := roster.Load(w.Dir) // A damaged list is replaced.
	// This process's folder may be as old as the registry.
	own, announced, err := reg.Stores().Lists(ctx)
	if err != nil {
		return err
	}
	for _, list := range announced {
		if list.Cluster == own.Cluster && own.Reached != 0 && !own.Supersedes(list) {
			known = roster.Union(known, list.Servers)
		}
	}
	omitted := slices.DeleteFunc(known, func(s actor.StoreServer) bool {
		return s.Retiring || slices.ContainsFunc(listed, func(l actor.StoreServer) bool { return l.Name == s.Name || l.Addr == s.Addr })
	})
	if len(omitted) == 0 {
		return nil
	}
	began := time.Now()
	warned := began
	for {
		err := w.check(ctx, reg, slices.Concat(listed, omitted))
		// Several may have been retired while this process was away. A listing that includes them would then never succeed.
		if !isVerdict(err) && time.Since(began) > omittedTimeout {
			err = w.check(ctx, reg, listed)
		}
		if isVerdict(err) || ctx.Err() != nil {
			return err
		}
		if time.Since(warned) >= checkWarning {
			warned = time.Now()
			w.Log.Warn("waiting to check a registry that omits some store servers", "error", err)
		}
		time.Sleep(checkRetry)
	}
}

// isVerdict reports whether the result of a check would be the same if it were tried again.
func isVerdict(err error) bool {
	final := []error{catalog.ErrBehind, catalog.ErrForeign, kv.ErrReplaced, datakey.ErrWrongSecret, datakey.ErrTwoKeys}
	return err == nil || slices.ContainsFunc(final, func(target error) bool { return errors.Is(err, target) })
}

func (w Witness) check(ctx context.Context, reg *registry.Registry, servers []actor.StoreServer) error {
	st := w.open(servers)
	defer st.Close()
	c, err := w.openCatalog(ctx, st)
	if errors.Is(err, datakey.ErrNone) {
		return nil // No node has used this store.
	} else if err != nil {
		return err
	}
	return c.Check(ctx, reg)
}

// open returns a client that logs nothing. Its errors name the servers that fail.
func (w Witness) open(servers []actor.StoreServer) *replica.Store {
	return roster.Open(w.Keys, servers, slog.New(slog.DiscardHandler))
}

func (d *daemon) witness() Witness {
	return Witness{Dir: d.Dir, Store: d.Store, Keys: d.Keys, Log: d.Log, held: d.single}
}

// keepRoster comes before the node's own use of the store, which trusts the registry's list.
func (d *daemon) keepRoster(ctx context.Context) error {
	if d.Store != "" {
		return nil
	}
	watch, started := d.watching(ctx)
	defer started()
	err := d.witness().KeepRoster(watch, d.registry, d.registry.Disown)
	return cmp.Or(d.registry.WhyReplaced(), err)
}
