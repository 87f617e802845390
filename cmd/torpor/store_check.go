//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/storecheck"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/service/upkeep"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("store", storeCheckCommand) }

func storeCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check (--dir DIR | --join HOST[:PORT])",
		Short: "Read the catalog, every template, every actor's newest checkpoint and sandbox build, and count good copies",
		Long: "Read the catalog, every template, every actor's newest checkpoint and sandbox build, and count good copies.\n" +
			"The nodes share a large check, and go on if this command is stopped. Run it with --resume within a day for the result.",
		Args: takes(0),
	}
	access := directAccessFlags(cmd)
	access.storeFlag(cmd)
	want := cmd.Flags().Uint("copies", 0, "fail below this `number` of copies (default: all that the store keeps)")
	// --cancel spares the nodes the rest of a check. It is off because it checks nothing.
	// Turn it on after stopping a check that is no longer wanted. See journal/dead-servers.md.
	cancel := cmd.Flags().Bool("cancel", false, "end the check that was begun with the same flags, and forget its results")
	// --resume spares the reading that a stopped check has done. It is off because it misses damage that came after that reading.
	// Turn it on to finish a long check. See journal/bugs/NEW-1110.md.
	resume := cmd.Flags().Bool("resume", false, "go on with a check that was stopped, and trust what it has read")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx, giveUp := context.WithCancelCause(cmd.Context())
		defer giveUp(nil)
		reg, err := access.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		go func() { giveUp(watchRegistry(ctx, reg)) }()
		storeCopies := replica.Copies
		if access.store != "" {
			storeCopies = 1
		}
		check := storelist.SharedCheck{Store: access.store, Want: cmp.Or(int(*want), storeCopies)}
		if *cancel {
			return reg.StoreChecks().End(ctx, storecheck.NameOf(check))
		}
		st, closeStore, err := access.reachStore(ctx, reg)
		if err != nil {
			return err
		}
		defer closeStore()

		cluster := upkeep.Cluster{Registry: reg, Keys: access.keys, Tell: newsTo(cmd.ErrOrStderr())}
		if !*resume {
			cluster.Since = time.Now()
		}
		summary, err := checkSteadyStore(ctx, cluster, st, storeCopies, check)
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		return showCheck(cmd, summary)
	}
	return cmd
}

type checkableStore = upkeep.CheckableStore

// checkSteadyStore is c.Check, but it begins again if that fails while the list of servers changes. Such a change breaks off
// listings and calls, so the failure may say nothing of the data.
func checkSteadyStore(
	ctx context.Context, c upkeep.Cluster, st checkableStore, storeCopies int, check storelist.SharedCheck,
) (storecheck.Summary, error) {
	const tries, pause = 8, 250 * time.Millisecond // The pause lets the news of a change arrive.
	servers, ok := st.(*replica.Store)
	if !ok {
		return c.Check(ctx, st, storeCopies, check)
	}
	for try := 1; ; try++ {
		before := servers.Servers()
		summary, err := c.Check(ctx, st, storeCopies, check)
		if err == nil && len(summary.Problems) == 0 || try == tries {
			return summary, err
		}
		if same, listErr := servers.Current(ctx, before); same || listErr != nil || wait.Sleep(ctx, pause) != nil {
			return summary, err
		}
	}
}

// watchRegistry returns an error once the registry has stopped answering. The check's own calls would wait for ever.
func watchRegistry(ctx context.Context, reg *registry.Registry) error {
	for ; ; time.Sleep(5 * time.Second) {
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		_, err := reg.Stores().List(asking)
		cancel()
		if err != nil {
			return fmt.Errorf("the registry has stopped answering, so the check is incomplete: %w", err)
		}
	}
}

func showCheck(cmd *cobra.Command, summary storecheck.Summary) (err error) {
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
