//go:build linux

package main

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

func init() { register("bench", benchWorkspaceCommand) }

func benchWorkspaceCommand() *cobra.Command {
	const short = "Real programs: a language server, a dev server, git, rg, a compiler and tests, in random order"
	var w bench.Workspaces
	cmd := workspaceCommand("workspace", short, 1, 4, func(*bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringSliceVar(&w.Kinds, "kinds", workspace.Kinds,
		"the projects, which actors take in turn: any of "+strings.Join(workspace.Kinds, ", "))
	f.StringSliceVar(&w.Tiers, "tiers", bench.Tiers[:4], "where one actor of each kind waits between requests")
	f.IntVar(&w.Wakes, "wakes", bench.MinForP99/len(workspace.Kinds), "requests for each kind in each tier")
	// --crowd measures wakes while actors compete for RAM. It is off because the tiers, which show one rung at a time, are the simpler
	// run. Turn it on to judge the scheduler. It makes nothing faster: journal/crowd.md has its times.
	f.BoolVar(&w.Crowd, "crowd", false, "in place of the tiers, give many actors the traffic of coding agents, with RAM for half of them")
	f.IntVar(&w.PerWorker, "per-worker", 27, "actors in the crowd for each worker")
	f.Float64Var(&w.Rate, "rate", 0.4, "the crowd's requests a second for each worker")
	f.DurationVar(&w.Length, "duration", 5*time.Minute, "how long each phase of the crowd is measured; 0 only starts a crowd for --keep")
	f.DurationSliceVar(&w.Prefetch, "prefetch", []time.Duration{0},
		"send a prefetch this long before each request of the crowd, or none at 0; each of several `times` has a phase")
	f.Lookup("prefetch").DefValue = "0"
	f.IntVar(&w.Actors, "actors", 0, "the size of the crowd, in place of --per-worker")
	f.StringVar(&w.Keep, "keep", "", "keep the crowd, and describe it in this `file`; if the file exists, use the crowd that it describes")
	shortForm(cmd, "--kinds=typescript", "--tiers=store", "--wakes=20", "--workers=1", "--per-worker=8", "--duration=40s")
	return cmd
}

// workspaceCommand is benchCommand for a workload that runs on the workspaces' root file system.
func workspaceCommand(name, short string, nodes, workers int, workload func(*bench.Config) bench.Workload) *cobra.Command {
	cmd := benchCommand(name, short, nodes, workers, func(cmd *cobra.Command, cfg *bench.Config) bench.Workload {
		if !cmd.Flags().Changed("rootfs") {
			cfg.Rootfs = filepath.Join(filepath.Dir(cfg.Rootfs), "workspace.tar")
		}
		return workload(cfg)
	})
	cmd.Flags().Lookup("rootfs").Usage = "a `tar` with the projects and their tools (default: the one from make workspace-rootfs)"
	return cmd
}
