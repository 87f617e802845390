//go:build linux

package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/sim"
)

func simCellsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "cells", Short: "Steady, in ten cells with tenants of uneven size: 6,000 wakes a second", Args: takes(0)}
	c := sim.Target("steady")
	f := cmd.Flags()
	jsonFlag(cmd)
	cells := f.Int("cells", 10, "how many there are")
	tenants := f.Int("tenants", 10_000, "in all cells together. The nth has 1/n of the first one's load")
	f.Uint64Var(&c.Seed, "seed", c.Seed, "the same seed and flags give the same run")
	f.DurationVar(&c.Length, "duration", 2*time.Minute, "how long the load lasts, in simulated time")
	f.IntVar(&c.Nodes, "nodes", c.Nodes, "machines in each cell")
	f.IntVar(&c.Workers, "workers", c.Workers, "workers in each cell")
	f.Var((*size)(&c.NodeMemory), "node-memory", "each node's RAM for guests; unless it is given, they hold a fifth of the active actors")
	f.IntVar(&c.Active, "active", c.Active, "active actors in an average cell")
	f.Float64Var(&c.Rate, "rate", c.Rate, "wakes a second in an average cell")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := sim.RunCells(cmd.Context(), c, *cells, *tenants)
		if err != nil {
			return err
		}
		if report.All.Violations > 0 {
			err = fmt.Errorf("%d promises were broken", report.All.Violations)
		}
		if wantsJSON(cmd) {
			return errors.Join(printJSON(cmd, report), err)
		}
		return errors.Join(report.WriteText(cmd.OutOrStdout()), err)
	}
	return cmd
}
