package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/daemon/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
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
		Short: "Read the catalog, every template and every actor's newest checkpoint, and count good copies",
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

		summary, err := checkStore(ctx, reg, st, access.keys, storeCopies, cmp.Or(int(*want), storeCopies))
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
	timed := storecheck.Timed{Counter: st, Limit: readLimit, GiveUp: giveUp}
	err = storecheck.Run(ctx, reg, timed, key, want, func(f storecheck.Finding) {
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
	if _, err := (catalog.Catalog{Store: st, Key: key}).Verify(ctx, reg); err != nil {
		problem := "could not rebuild the registry: " + err.Error()
		summary.Problems = append(summary.Problems, storecheck.Finding{Kind: "catalog", Name: "of the registry", Problem: problem})
	}
	return summary, nil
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
