//go:build linux

package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

func init() { register("bench", benchSavesCommand, benchEditsCommand) }

func benchSavesCommand() *cobra.Command {
	var w bench.Saves
	const short = "The CPU time of a small save, and of a small cycle from each tier"
	cmd := benchCommand("saves", short, 4, 4, func(*cobra.Command, *bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringSliceVar(&w.Tiers, "tiers", bench.SaveTiers, "where actors wait between requests")
	f.IntVar(&w.PerWorker, "per-worker", 5, "actors for each worker")
	f.Float64Var(&w.Rate, "rate", 0.5, "requests a second for each worker")
	f.DurationVar(&w.Length, "duration", 20*time.Second, "how long each tier's load lasts")
	shortForm(cmd, "--workers=2", "--duration=15s")
	return cmd
}

func benchEditsCommand() *cobra.Command {
	var w bench.Edits
	const short = "The bytes that one edit of a workspace writes to the store's disks"
	cmd := workspaceCommand("edits", short, 3, 4, func(*bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringVar(&w.Kind, "kind", workspace.Kinds[0], "the project: one of "+strings.Join(workspace.Kinds, ", "))
	f.IntVar(&w.Count, "edits", 100, "how many edits")
	f.IntVar(&w.DropEvery, "drop-every", 25, "one edit in this many wakes the workspace from the store")
	shortForm(cmd, "--edits=25")
	return cmd
}
