//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/builds"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/cold"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("store", storeCheckCommand) }

// readLimit is how long one read may take before the whole check is given up. It is less than the minute after which the store's
// client drops a call and goes on to wait for the next server.
const readLimit = 50 * time.Second

// checkSummary is the result of `torpor store check`.
type checkSummary struct {
	Templates int                  `json:"templates"`
	Actors    int                  `json:"actors"`
	Copies    int                  `json:"least_copies"`
	Problems  []storecheck.Finding `json:"problems"`
}

func storeCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check (--dir DIR | --join HOST[:PORT])",
		Short: "Read the catalog, every template, every actor's newest checkpoint and sandbox build, and count good copies",
		Args:  takes(0),
	}
	access := directAccessFlags(cmd)
	access.storeFlag(cmd)
	want := cmd.Flags().Uint("copies", 0, "fail below this `number` of copies (default: all that the store keeps)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, giveUp := context.WithCancelCause(cmd.Context())
		defer giveUp(nil)
		reg, err := access.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		go func() { giveUp(watchRegistry(ctx, reg)) }()
		var st checkableStore
		storeCopies := 1
		if access.store == "" {
			servers := replica.New(access.keys, hostname(), newLog())
			defer servers.Close()
			st = servers
			storeCopies = replica.Copies
			servers.Lister = reg.Stores
			if err = reg.WatchStores(ctx, servers.SetServers); err == nil && len(servers.Servers()) == 0 {
				err = errNoServers
			}
		} else {
			st, err = access.openStore(ctx)
		}
		if err != nil {
			return err
		}

		summary, err := checkSteadyStore(ctx, reg, st, access.keys, storeCopies, cmp.Or(int(*want), storeCopies))
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		return summary.show(cmd)
	}
	return cmd
}

type checkableStore interface {
	store.Counter
	store.ObjectStore
}

// checkSteadyStore is checkStore, but it begins again if that fails while the list of servers changes. Such a change breaks off
// listings and calls, so the failure may say nothing of the data.
func checkSteadyStore(
	ctx context.Context, reg *registry.Registry, st checkableStore, keys *trust.Keys, storeCopies, want int,
) (checkSummary, error) {
	const tries, pause = 8, 250 * time.Millisecond // The pause lets the news of a change arrive.
	servers, ok := st.(*replica.Store)
	if !ok {
		return checkStore(ctx, reg, st, keys, storeCopies, want)
	}
	for try := 1; ; try++ {
		before := servers.Servers()
		summary, err := checkStore(ctx, reg, st, keys, storeCopies, want)
		if err == nil && len(summary.Problems) == 0 || try == tries {
			return summary, err
		}
		if same, listErr := servers.Current(ctx, before); same || listErr != nil || wait.Sleep(ctx, pause) != nil {
			return summary, err
		}
	}
}

// checkStore reads the catalog, every template and every head from a store that keeps storeCopies copies. A pack with fewer
// than want is a problem.
func checkStore(
	ctx context.Context, reg *registry.Registry, st checkableStore, keys *trust.Keys, storeCopies, want int,
) (checkSummary, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	key, err := datakey.Load(ctx, st, keys)
	if err != nil {
		return checkSummary{}, err
	}

	summary := checkSummary{Copies: storeCopies, Problems: []storecheck.Finding{}}
	timed := storecheck.Timed{Counter: cold.Tiered(st, reg), Limit: readLimit, GiveUp: giveUp}
	needed := map[string]bool{}
	err = storecheck.Run(ctx, reg, timed, key, want, func(f storecheck.Finding) {
		needed[f.Build] = true
		summary.Copies = min(summary.Copies, f.Copies)
		if f.Kind == "actor" {
			summary.Actors++
		} else {
			summary.Templates++
		}
		if f.Problem != "" {
			summary.Problems = append(summary.Problems, f)
		}
	})
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return checkSummary{}, err
	}
	delete(needed, "")
	count := countAuthentic(timed, keys, key)
	want = min(want, storeCopies)
	ofBuilds := storecheck.Builds(ctx, builds.Shelf{Store: st, Key: key}, slices.Collect(maps.Keys(needed)), want, count)
	for _, f := range append(ofBuilds, checkObjects(ctx, reg, st, count, keys, key, want)...) {
		summary.Copies = min(summary.Copies, f.Copies)
		if f.Problem != "" {
			summary.Problems = append(summary.Problems, f)
		}
	}
	return summary, context.Cause(ctx)
}

// countAuthentic returns a function that counts those copies of an object that this cluster has written.
func countAuthentic(counter store.Counter, keys *trust.Keys, key *checkpoint.Key) storecheck.CountObject {
	authentic := datakey.Authenticator(keys, key)
	return func(ctx context.Context, o store.Object) (int, error) {
		return counter.Copies(ctx, o.ID(), func(data []byte) error {
			if id, _ := checkpoint.CheckPack(data); id != o.ID() || !authentic(data) {
				return actor.ErrDamaged
			}
			return nil
		})
	}
}

// checkObjects returns the findings for the catalog and the data key.
func checkObjects(
	ctx context.Context, reg *registry.Registry, st store.ObjectStore, count storecheck.CountObject,
	keys *trust.Keys, key *checkpoint.Key, want int,
) []storecheck.Finding {
	ofCatalog := storecheck.Finding{Kind: "catalog", Name: "of the registry"}
	least, err := catalog.Catalog{Store: st, Key: key}.VerifyCopies(ctx, reg, want, count)
	ofCatalog.Copies = min(least, want)
	switch {
	case err == nil:
		ofCatalog.Copies = least
	case least < want:
		ofCatalog.Problem = "can be read, but " + err.Error()
	default:
		ofCatalog.Problem = "could not rebuild the registry: " + err.Error()
	}

	ofKey := storecheck.Finding{Kind: "key", Name: "of the data"}
	wrappings, err := datakey.Wrappings(ctx, st, keys, key)
	for _, o := range wrappings {
		n, countErr := count(ctx, o)
		ofKey.Copies = max(ofKey.Copies, n)
		err = cmp.Or(err, countErr)
	}
	if ofKey.Copies < want {
		ofKey.Problem = errors.Join(fmt.Errorf("it has %d of %d good copies", ofKey.Copies, want), err).Error()
	}
	return []storecheck.Finding{ofCatalog, ofKey}
}

// watchRegistry returns an error once the registry has stopped answering. The check's own calls would wait for ever.
func watchRegistry(ctx context.Context, reg *registry.Registry) error {
	for ; ; time.Sleep(5 * time.Second) {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		_, err := reg.Stores(asking)
		cancel()
		if err != nil {
			return fmt.Errorf("the registry has stopped answering, so the check is incomplete: %w", err)
		}
	}
}

func (summary checkSummary) show(cmd *cobra.Command) (err error) {
	slices.SortFunc(summary.Problems, func(a, b storecheck.Finding) int {
		return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Name, b.Name))
	})
	out := cmd.OutOrStdout()
	if wantsJSON(cmd) {
		err = printJSON(cmd, summary)
	} else {
		for _, f := range summary.Problems {
			fmt.Fprintf(out, "%s %s: %s\n", f.Kind, f.Name, f.Problem)
		}
		fmt.Fprintf(out, "Checked %d templates and %d actors. The least count of good copies is %d.\n",
			summary.Templates, summary.Actors, summary.Copies)
	}
	if len(summary.Problems) > 0 {
		return fmt.Errorf("%d of them failed the check", len(summary.Problems))
	}
	return err
}
