//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/lab/verify"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
)

func init() {
	register("", verifyCommand)
	register("verify", verifyLoadCommand, verifyJudgeCommand)
}

// verifyFlags adds the flags that all runs share, and returns a function that completes them.
func verifyFlags(cmd *cobra.Command, length, checkpointEvery time.Duration) func() (verify.Config, error) {
	cfg := verify.Config{Log: newLog(), Strict: true}
	f := cmd.Flags()
	f.StringVar(&cfg.Dir, "dir", "", "`folder` for the history and the logs (default: a new temporary one)")
	f.DurationVar(&cfg.For, "for", length, "keep the load and the faults going for at least this long")
	f.IntVar(&cfg.Actors, "actors", 16, "number of actors; use more than there are workers")
	f.Float64Var(&cfg.Rate, "rate", 20, "visits a second")
	f.Uint64Var(&cfg.Seed, "seed", 0, "fixes what is asked, though not its timing (default: random)")
	f.DurationVar(&cfg.Lease, "lease", 5*time.Second, "the cluster's lease time")
	f.DurationVar(&cfg.CheckpointEvery, "checkpoint-every", checkpointEvery, "the cluster's time between checkpoints")
	return func() (verify.Config, error) {
		if cfg.Actors < 4 || cfg.Rate <= 0 {
			return cfg, errors.New("--actors must be at least 4, and --rate above 0")
		}
		if cfg.Seed == 0 {
			cfg.Seed = uint64(rand.Uint32())
		}
		program, err := os.Executable()
		cfg.Bin = filepath.Dir(program)
		if err == nil && cfg.Dir == "" {
			cfg.Dir, err = os.MkdirTemp("", "torpor-verify-")
		}
		return cfg, err
	}
}

func verifyCommand() *cobra.Command {
	var list strings.Builder
	for _, s := range faults.Scenarios {
		fmt.Fprintf(&list, "\n  %-18s %s", s.Name, s.About)
	}
	cmd := &cobra.Command{
		Use:   "verify [SCENARIO]...",
		Short: "Test the promises under load and faults",
		Long: "Verify starts a cluster on this machine for each scenario (by default, all), puts it under load,\n" +
			"injects the faults, and judges what clients and an outside witness saw. It needs root.\n\nScenarios:" + list.String(),
		Args: cobra.ArbitraryArgs,
	}
	config := verifyFlags(cmd, 0, 2*time.Second)
	// --keep-data leaves each cluster's disks to be examined. It is off because they take much room. Turn it on to look into a
	// failure. It has no gain to measure. See journal/verify.md.
	keep := cmd.Flags().Bool("keep-data", false, "keep each cluster's data as well as its logs")
	// --hurry makes the faults meet the races of the store's upkeep. It is off so that the cluster runs as a real one does. Turn it on
	// for the scenarios of storage. Its gain was not measured: journal/verify.md lists the runs that used it.
	hurry := cmd.Flags().Bool("hurry", false, "have the cluster collect, scrub, vacuum and repair with hardly a rest")
	direct := cmd.Flags().Bool("direct-reads", true, "as for a node; without it, every read goes through a store server and feels its faults")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		scenarios, err := faults.Find(names...)
		if err != nil {
			return err
		}
		if err := localcluster.Isolate(); err != nil {
			return err
		}
		cfg, err := config()
		if err != nil {
			return err
		}
		var failed []string
		for _, s := range scenarios {
			one := cfg
			one.Dir = filepath.Join(cfg.Dir, s.Name)
			one.KeepData = *keep
			one.Hurry = *hurry
			one.AskServers = !*direct
			if err := verify.Conclude(cmd.OutOrStdout(), one.Dir, verify.Play(cmd.Context(), one, s)); err != nil {
				fmt.Fprintf(cmd.OutOrStdout(), "FAIL %s\n%v\n", s.Name, err)
				failed = append(failed, s.Name)
			} else {
				fmt.Fprintln(cmd.OutOrStdout(), "ok  ", s.Name)
			}
			if err := cmd.Context().Err(); err != nil {
				return err
			}
		}
		if len(failed) > 0 {
			return fmt.Errorf("%s failed; the histories and logs are in %s", strings.Join(failed, ", "), cfg.Dir)
		}
		return nil
	}
	return cmd
}

func verifyLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load --router URL... --witness HOST:PORT",
		Short: "Record a history of a running cluster, while you inject the faults",
		Long: "Load drives a cluster for a time, audits every actor, and prints the path of the history, for\n" +
			"`torpor verify judge`. End your faults before the time is up. It reads TORPOR_TOKEN.",
		Args: takes(0),
	}
	config := verifyFlags(cmd, time.Minute, 10*time.Second)
	var target verify.Target
	run := checker.Run{Name: "outside faults"}
	cmd.Flags().StringSliceVar(&target.Routers, "router", nil, "`URL` of a router; give them all")
	cmd.Flags().StringVar(&target.Witness, "witness", "", "`IP:PORT` of this machine at which the nodes can reach it")
	cmd.Flags().DurationVar(&target.Skew, "skew", time.Second, "how far the nodes' clocks may be from this machine's")
	// --harmless and --gentle each make the checker stricter. They are off because a crash may rightly roll an actor back, or fail a
	// request. Turn them on for faults that should do neither, such as drains. They have no gain to measure. See journal/deploying.md.
	cmd.Flags().BoolVar(&run.Harmless, "harmless", false, "the faults must roll back no actor")
	cmd.Flags().BoolVar(&run.Gentle, "gentle", false,
		"nor fail a request, as befits drains and orderly restarts; adds slow requests to the load")
	cmd.MarkFlagRequired("router")
	cmd.MarkFlagRequired("witness")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := newClient()
		if err != nil {
			return err
		}
		target.Token = c.Token
		run.Harmless = run.Harmless || run.Gentle
		cfg, err := config()
		if err != nil {
			return err
		}
		s, err := verify.Open(cmd.Context(), cfg, target, run)
		if err != nil {
			return err
		}
		cfg.Log.Info("the load begins", "for", cfg.For)
		fmt.Fprintln(cmd.OutOrStdout(), filepath.Join(cfg.Dir, verify.HistoryFile))
		return errors.Join(s.Drive(cmd.Context(), func(context.Context) error { return nil }), s.Close())
	}
	return cmd
}

func verifyJudgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "judge HISTORY [FAULTS]",
		Short: "Judge a saved history",
		Long: `Judge checks a saved history against the promises. FAULTS has a line for each fault that came from outside:

  {"start": 1799078400.5, "end": 1799078420, "kind": "kill", "target": "node-2", "routers": ["http://10.0.0.2:7420"]}

Times are Unix seconds by the clock of the machine that ran the load, and a fault ends when its target serves again.
"routers" lists those
that were dead, frozen or out of the client's reach. The kind is free text, but "kill" of a
node times the failover, and "clock" says that a node's wall clock was set.`,
		Args: takes(1, 2),
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		faultsFile := ""
		if len(args) == 2 {
			faultsFile = args[1]
		}
		h, err := verify.Load(args[0], faultsFile)
		if err != nil {
			return err
		}
		return verify.Judge(cmd.OutOrStdout(), h)
	}
	return cmd
}
