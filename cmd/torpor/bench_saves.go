//go:build linux

package main

import (
	"cmp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

func init() { register("bench", benchSavesCommand, benchEditsCommand) }

const programUsage = "the `path` of another build's torpor, whose cluster is measured"

func benchSavesCommand() *cobra.Command {
	var w bench.Saves
	var program string
	const short = "The CPU time of a small save, and of a small cycle from each tier"
	cmd := benchCommand("saves", short, 4, 4, func(_ *cobra.Command, cfg *bench.Config) bench.Workload {
		cfg.Program = cmp.Or(program, cfg.Program)
		return w
	})
	f := cmd.Flags()
	f.StringSliceVar(&w.Tiers, "tiers", bench.SaveTiers, "where actors wait between requests")
	f.IntVar(&w.PerWorker, "per-worker", 5, "actors for each worker")
	f.Float64Var(&w.Rate, "rate", 0.5, "requests a second for each worker")
	f.DurationVar(&w.Length, "duration", 20*time.Second, "how long each tier's load lasts")
	f.StringVar(&program, "program", "", programUsage)
	return cmd
}

func benchEditsCommand() *cobra.Command {
	var w bench.Edits
	var program string
	const short = "The bytes that one edit of a workspace writes to the store's disks"
	cmd := workspaceCommand("edits", short, 3, func(cfg *bench.Config) bench.Workload {
		cfg.Program = cmp.Or(program, cfg.Program)
		return w
	})
	f := cmd.Flags()
	f.StringVar(&w.Kind, "kind", workspace.Kinds[0], "the project: one of "+strings.Join(workspace.Kinds, ", "))
	f.IntVar(&w.Count, "edits", 100, "how many edits")
	f.IntVar(&w.DropEvery, "drop-every", 25, "one edit in this many wakes the workspace from the store")
	f.StringVar(&program, "program", "", programUsage)
	return cmd
}
