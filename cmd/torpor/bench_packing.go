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

func init() { register("bench", benchIdleCommand, benchForksCommand) }

// idleAgents is the default of --sandboxes with --agents, each of which holds several times as much RAM as a sandbox that polls.
const idleAgents = 20

func benchIdleCommand() *cobra.Command {
	const short = "What E2B sandboxes cost while nobody calls them: processors, saves, stored bytes and RAM"
	var w bench.Idle
	cmd := benchCommand("idle", short, 1, 8, func(cmd *cobra.Command, cfg *bench.Config) bench.Workload {
		if w.Agents && !cmd.Flags().Changed("rootfs") {
			cfg.Rootfs = filepath.Join(filepath.Dir(cfg.Rootfs), "agents.tar")
		}
		if w.Agents && !cmd.Flags().Changed("sandboxes") {
			w.Sandboxes = idleAgents
		}
		return w
	})
	cmd.Long = short + ".\n\nIt starts a cluster of its own."
	f := cmd.Flags()
	// --agents measures a real program. It is off because it needs another root file system. Turn it on beside the plain run, to judge a
	// change to how idle sandboxes rest. It makes nothing faster: journal/true-benchmarks.md has its figures.
	f.BoolVar(&w.Agents, "agents", false, "run a coding agent in each of 20, in place of a program that polls; needs make agents-rootfs")
	f.IntVar(&w.Sandboxes, "sandboxes", 200, "how many sandboxes")
	f.DurationVar(&w.Settle, "settle", 90*time.Second, "how long they are idle before the measurement")
	f.DurationVar(&w.Length, "duration", 10*time.Minute, "how long the measurement lasts")
	shortForm(cmd, "--settle=65s", "--duration=30s")
	return cmd
}

func benchForksCommand() *cobra.Command {
	const short = "The RAM of a workspace's forks, and the time in which all of them answer a command"
	var w bench.Forks
	cmd := workspaceCommand("forks", short, 1, 16, func(*bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringVar(&w.Kind, "kind", workspace.Kinds[0], "the project: one of "+strings.Join(workspace.Kinds, ", "))
	f.IntVar(&w.Count, "forks", 200, "how many forks")
	f.DurationVar(&w.Rest, "rest", 15*time.Second, "how long a fork has been idle when its RAM is measured")
	shortForm(cmd, "--forks=40")
	return cmd
}
