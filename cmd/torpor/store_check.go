package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/audit"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/datakey"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/store"
	"github.com/torpor-dev/torpor/internal/store/replica"
)

func init() { register("store", storeCheckCommand) }

// readLimit is under the minute after which the store's client drops a call, and would go on to wait for the next.
const readLimit = 50 * time.Second

type checkSummary struct {
	Templates int             `json:"templates"`
	Actors    int             `json:"actors"`
	Copies    int             `json:"least_copies"`
	Problems  []audit.Finding `json:"problems"`
}

func storeCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check (--dir DIR | --join HOST[:PORT])",
		Short: "Read the catalog, every template and every actor's newest checkpoint, and count good copies",
		Args:  takes(0),
	}
	where := reachFlags(cmd)
	where.storeFlag(cmd)
	want := cmd.Flags().Uint("copies", 0, "fail below this `number` of copies (default: all that the store keeps)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, giveUp := context.WithCancelCause(cmd.Context())
		defer giveUp(nil)
		reg, err := where.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		go func() { giveUp(untilSilent(ctx, reg)) }()
		var st interface {
			store.Counter
			store.ObjectStore
		}
		keeps := 1
		if where.store == "" {
			servers := replica.New(where.keys, hostname(), newLog())
			defer servers.Close()
			st, keeps, servers.Lister = servers, replica.Copies, reg.Stores
			if err = reg.WatchStores(ctx, servers.SetServers); err == nil && len(servers.Servers()) == 0 {
				err = errNoServers
			}
		} else {
			st, err = where.openStore(ctx)
		}
		if err != nil {
			return err
		}

		key, err := datakey.Load(ctx, st, where.keys)
		if err != nil {
			return err
		}

		sum := checkSummary{Copies: keeps, Problems: []audit.Finding{}}
		err = audit.Run(ctx, reg, audit.Timed{Counter: st, Limit: readLimit, GiveUp: giveUp}, key, cmp.Or(int(*want), keeps), func(f audit.Finding) {
			if sum.Copies = min(sum.Copies, f.Copies); f.Kind == "actor" {
				sum.Actors++
			} else {
				sum.Templates++
			}
			if f.Problem != "" {
				sum.Problems = append(sum.Problems, f)
			}
		})
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		if _, err := (catalog.Catalog{Store: st, Key: key}).Verify(ctx, reg); err != nil {
			problem := "could not rebuild the registry: " + err.Error()
			sum.Problems = append(sum.Problems, audit.Finding{Kind: "catalog", Name: "of the registry", Problem: problem})
		}
		return sum.show(cmd)
	}
	return cmd
}

// untilSilent returns once the registry has stopped answering, which its calls would wait out for ever.
func untilSilent(ctx context.Context, reg *registry.Registry) error {
	for ; ; time.Sleep(5 * time.Second) {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		_, err := reg.Stores(asking)
		if cancel(); err != nil {
			return fmt.Errorf("the registry has stopped answering, so the check is incomplete: %w", err)
		}
	}
}

func (sum checkSummary) show(cmd *cobra.Command) (err error) {
	slices.SortFunc(sum.Problems, func(a, b audit.Finding) int { return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Name, b.Name)) })
	if out := cmd.OutOrStdout(); wantsJSON(cmd) {
		err = printJSON(cmd, sum)
	} else {
		for _, f := range sum.Problems {
			fmt.Fprintf(out, "%s %s: %s\n", f.Kind, f.Name, f.Problem)
		}
		fmt.Fprintf(out, "Checked %d templates and %d actors. The least count of good copies is %d.\n", sum.Templates, sum.Actors, sum.Copies)
	}
	if len(sum.Problems) > 0 {
		return fmt.Errorf("%d of them failed the check", len(sum.Problems))
	}
	return err
}
