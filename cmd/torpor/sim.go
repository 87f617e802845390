//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/sim"
	"github.com/torpor-dev/torpor/internal/support/textfile"
)

func init() {
	register("", group("sim", "Run Torpor's own decisions on virtual time, at any size"))
	register("sim",
		simCommand("steady", "Coding agents at 600 wakes a second"),
		simCommand("storm", "Steady, and 15,000 cold actors wake within a minute"),
		simCommand("stall", "Steady, and the 50 busiest machines stop for 20 s"),
		simCommand("thrash", "The worst order for LRU, at up to twice what the workers can serve"),
		simFaultsCommand, simCellsCommand, simCompareCommand)
}

// simCommand returns the constructor of the command that runs one scenario.
func simCommand(scenario, short string) func() *cobra.Command {
	return func() *cobra.Command {
		c := sim.Target(scenario)
		cmd := &cobra.Command{Use: scenario, Short: short, Args: takes(0)}
		f := cmd.Flags()
		f.SortFlags = false
		jsonFlag(cmd)
		f.Uint64Var(&c.Seed, "seed", c.Seed, "the same seed and flags give the same run")
		f.DurationVar(&c.Length, "duration", c.Length, "how long the load lasts, in simulated time")
		f.IntVar(&c.Nodes, "nodes", c.Nodes, "machines, each with a node and a store server")
		f.IntVar(&c.Workers, "workers", c.Workers, "workers on all nodes together")
		f.IntVar(&c.Registered, "registered", c.Registered, "actors in the registry")
		f.IntVar(&c.Active, "active", c.Active, "those that get requests")
		if scenario != "thrash" {
			f.Float64Var(&c.Rate, "rate", c.Rate, "wakes a second")
		}
		f.DurationVar(&c.Hold, "hold", c.Hold, "the mean time that a request keeps its worker")
		switch scenario {
		case "storm":
			f.IntVar(&c.Storm, "storm", c.Storm, "cold actors that wake")
			// --read-all shows the worst storm, in which the store is the limit. It is off because a request seldom touches all of an actor's
			// memory. Turn it on to size a store. It gains no speed: journal/simulator.md has its runs, which fetched 6.3 TB.
			f.BoolVar(&c.ReadAll, "read-all", false, "they go on to read all their memory")
		case "stall":
			f.IntVar(&c.Stalled, "stalled", c.Stalled, "machines that stop; at most half of them do")
			f.DurationVar(&c.StallFor, "stall-for", c.StallFor, "for how long")
		}

		f.IntVar(&c.Cores, "cores", c.Cores, "of each machine")
		f.IntVar(&c.Slow, "slow", 0, "machines that compute at half speed")
		f.IntVar(&c.Apart, "apart", 0, "copies of each actor, of three, that have no node beside them")
		f.Var((*size)(&c.NodeMemory), "node-memory", "each node's RAM for guests; unless it is given, they hold a fifth of the active actors")
		f.Var((*size)(&c.NodeCache), "node-cache", "each node's disk cache")
		link := f.Float64("link", c.Link*8/1e9, "each machine's link, in `Gbit/s`")
		disk := f.Float64("disk", c.Disk/1e6, "each machine's disk, in `MB/s`")
		f.DurationVar(&c.RoundTrip, "round-trip", c.RoundTrip, "between two machines")
		f.DurationVar(&c.Lease, "lease", c.Lease, "as for torpor node")
		f.DurationVar(&c.CheckpointEvery, "checkpoint-every", c.CheckpointEvery, "as for torpor node")

		f.Var((*size)(&c.Actor.Memory), "actor-memory", "all of an actor's memory")
		f.Var((*size)(&c.Actor.WorkingSet), "working-set", "what a wake fetches ahead")
		f.Var((*size)(&c.Actor.Fresh), "fresh", "what a request reads at new places")
		f.IntVar(&c.Actor.Faults, "faults", c.Actor.Faults, "the serial reads that this takes")
		f.IntVar(&c.Actor.FileFaults, "file-faults", 0, "serial reads of files in each request, which no fill spares")
		f.Var((*size)(&c.Actor.Stored), "stored", "what a checkpoint stores for each request")
		f.DurationVar(&c.Costs.Restore, "restore", c.Costs.Restore, "the time to restore a sandbox")
		f.DurationVar(&c.Costs.Load, "load", c.Costs.Load, "the time to load a working set that has arrived")
		f.DurationVar(&c.Costs.Warm, "warm", c.Costs.Warm, "the guest's own time for a request")

		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			// The simulator takes bytes a second.
			c.Link = *link * 1e9 / 8
			c.Disk = *disk * 1e6
			if scenario == "thrash" && !f.Changed("active") {
				c.Active = 30 * c.Workers
			}
			return simulate(cmd, c)
		}
		return cmd
	}
}

func simFaultsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "A small cluster of random size, with random faults",
		Args:  takes(0),
	}
	jsonFlag(cmd)
	seed := cmd.Flags().Uint64("seed", 1, "decides all of the run")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return simulate(cmd, sim.Faults(*seed)) }
	return cmd
}

func simCompareCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "compare FIT.json RUN.json", Args: takes(2),
		Short: "Take costs from one report of `torpor bench packed --json`, and replay another with them"}
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var runs [2]*sim.Bench
		for i, path := range args {
			text, err := textfile.Read(path)
			if err != nil {
				return err
			}
			if runs[i], err = sim.ReadBench(bytes.NewReader(text)); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
		}
		fitted, err := sim.Fit(cmd.Context(), runs[0])
		if err != nil {
			return fmt.Errorf("take costs from %s: %w", args[0], err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "costs: %+v\n", fitted.Costs)
		c, err := sim.Compare(cmd.Context(), fitted, runs[1])
		if err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, c)
		}
		return c.WriteText(cmd.OutOrStdout())
	}
	return cmd
}

func simulate(cmd *cobra.Command, c sim.Config) error {
	report, err := sim.Run(cmd.Context(), c)
	if err != nil {
		return err
	}
	if report.Violations > 0 {
		err = fmt.Errorf("%d promises were broken:\n%s", report.Violations, strings.Join(report.Broken, "\n"))
	}
	if wantsJSON(cmd) {
		return errors.Join(printJSON(cmd, report), err)
	}
	return errors.Join(report.WriteText(cmd.OutOrStdout()), err)
}
