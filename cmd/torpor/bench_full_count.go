//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench/fullcount"
)

func init() { register("bench", benchFullCountCommand) }

func benchFullCountCommand() *cobra.Command {
	cmd := group("full-count", "Real counts: 2,000,000 actors and 600 wakes a second, on many machines")()
	cmd.Long = cmd.Short + `.

Run size on your own machine, and copy its folder, bin/ and the root file system to all the others. There, run setup, register,
fill, load and audit in that order, each on all machines at once. Then fetch the folders of --out, and run report.`
	cmd.AddCommand(
		fullCountSizeCommand(),
		fullCountSetupCommand(),
		fullCountStep("register", "Register the actors that get no request", (*fullcount.Machine).Register),
		fullCountStep("fill", "Fill the active actors, and the cold ones of the storm", (*fullcount.Machine).Fill),
		fullCountLoadCommand(),
		fullCountStep("audit", "Compare every byte of every actor, and keep the ends of the logs", (*fullcount.Machine).Audit),
		fullCountStep("stop", "Kill this machine's processes, and delete its data", (*fullcount.Machine).Stop),
		fullCountReportCommand(),
	)
	return cmd
}

func fullCountSizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "size --plan DIR [--rehearsal DIR] [--servers N] [--hundredth]",
		Short: "Work out the machines, cores and disk that a run needs, and write its plan",
		Args:  takes(0),
	}
	order := fullcount.Order{Disk: 32 << 30}
	f := cmd.Flags()
	dir := f.String("plan", "", "`folder` for the plan and the cluster's secret")
	rehearsal := f.StringSlice("rehearsal", nil, "`folders` with the records of a rehearsal (default: the costs of earlier runs, and guesses)")
	f.IntVar(&order.Servers, "servers", 0, "plan a rehearsal on this many servers, each as busy as at the full count")
	f.IntVar(&order.Cores, "cores", 8, "cores of each machine")
	f.Var((*size)(&order.Disk), "disk", "disk space that the run may use on each machine")
	f.IntVar(&order.Registered, "registered", fullcount.FullRegistered, "how many actors to register")
	hundredth := f.Bool("hundredth", false, "plan a hundredth of the count, with actors of the real size")
	cmd.MarkFlagRequired("plan")
	cmd.MarkFlagsMutuallyExclusive("hundredth", "rehearsal")
	cmd.MarkFlagsMutuallyExclusive("hundredth", "servers")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *hundredth {
			plan, err := fullcount.Hundredth(order)
			if err != nil {
				return err
			}
			if err := plan.Write(*dir); err != nil {
				return err
			}
			return plan.Describe(cmd.OutOrStdout())
		}
		costs := fullcount.Unrehearsed
		if len(*rehearsal) > 0 {
			result, err := fullcount.Merge(*rehearsal...)
			if err != nil {
				return err
			}
			if costs, err = result.Costs(); err != nil {
				return fmt.Errorf("size from the rehearsal: %w", err)
			}
		}
		plan, err := fullcount.Size(order, costs)
		if err != nil {
			return err
		}
		if err := plan.Write(*dir); err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), costs)
		return plan.Describe(cmd.OutOrStdout())
	}
	return cmd
}

// fullCountStep returns the command of a step that every machine runs.
func fullCountStep(name, short string, step func(*fullcount.Machine, context.Context) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " --plan DIR --machines HOST,... --place N --out DIR", Short: short, Args: takes(0)}
	var cfg fullcount.Config
	f := cmd.Flags()
	f.StringVar(&cfg.PlanDir, "plan", "", "the `folder` that size wrote")
	f.StringSliceVar(&cfg.Hosts, "machines", nil, "the `HOST` of every machine, in the same order on each")
	f.IntVar(&cfg.Place, "place", 0, "where this machine is in --machines, from 0")
	f.StringVar(&cfg.Out, "out", "", "`folder` for this machine's records")
	f.StringVar(&cfg.Dir, "dir", "/var/tmp", "`folder` in which to make one for this machine's data")
	f.StringVar(&cfg.Rootfs, "rootfs", "", "a `tar` with python3, and node for a hundredth (default: the small one from make rootfs)")
	f.DurationVar(&cfg.Limit, "limit", 9*time.Minute, "give up after this long")
	for _, required := range []string{"plan", "machines", "place", "out"} {
		cmd.MarkFlagRequired(required)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		cfg.Verdict = cmd.OutOrStdout()
		cfg.Progress = cmd.ErrOrStderr()
		if cfg.Program, err = os.Executable(); err != nil {
			return err
		}
		if cfg.Rootfs == "" {
			cfg.Rootfs = filepath.Join(cfg.Program, "../../build/python.tar")
		}
		machine, err := fullcount.Open(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		return step(machine, cmd.Context())
	}
	return cmd
}

func fullCountSetupCommand() *cobra.Command {
	var roomy bool
	cmd := fullCountStep("setup", "Start this machine's processes, found the cluster and make the template",
		func(m *fullcount.Machine, ctx context.Context) error { return m.Setup(ctx, roomy) })
	cmd.Flags().BoolVar(&roomy, "roomy", false, "give the nodes three times the plan's workers and RAM, for a quicker fill or audit")
	return cmd
}

func fullCountLoadCommand() *cobra.Command {
	var (
		at    int64
		times float64
		cmd   *cobra.Command
	)
	cmd = fullCountStep("load", "Play phases of the load, with their faults", func(m *fullcount.Machine, ctx context.Context) error {
		return m.Load(ctx, time.Unix(at, 0), times, cmd.Flags().Args())
	})
	cmd.Use += " --at TIME PHASE[=LENGTH]..."
	cmd.Long = cmd.Short + `. The active actors' traffic goes on through all but thrash.

  steady  5m     nothing else happens; 10m in a hundredth
  storm   1m30s  the cold actors wake in its first two thirds
  stall   1m     the last server but one stops for a third of it
  cut     1m     the same server reaches only the clients for a third of it; this needs nft
  loss    2m     the last server falls silent, and is then killed
  leader  1m     the registry's leader falls silent for a third of it, and is then killed and started again
  writer  1m     the same befalls the server whose node writes the catalog
  power   1m     you cut a member's power when a sixth of it has passed, and run setup there after half
  thrash  1m40s  30 actors for each worker are called in turn, at up to twice what the workers could serve`
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.Flags().Int64Var(&at, "at", 0, "when to begin, in Unix `seconds`: the same on every machine, and after the last has this command")
	cmd.Flags().Float64Var(&times, "times", 1, "multiplies the plan's rate")
	cmd.MarkFlagRequired("at")
	return cmd
}

func fullCountReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report DIR... [--rehearsal DIR]",
		Short: "Merge the machines' records into one report, and judge the histories",
		Args:  cobra.MinimumNArgs(1),
	}
	rehearsal := cmd.Flags().StringSlice("rehearsal", nil, "`folders` with the records of a smaller run, from which to give the growth")
	printReport := reportFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, dirs []string) error {
		result, err := fullcount.Merge(dirs...)
		if err != nil {
			return err
		}
		if len(*rehearsal) > 0 {
			smaller, err := fullcount.Merge(*rehearsal...)
			if err != nil {
				return err
			}
			result.CompareWith(smaller)
		}
		return errors.Join(printReport(result.Report), result.Err)
	}
	return cmd
}
