//go:build linux

package main

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

func init() { register("bench", benchAgentsCommand) }

func benchAgentsCommand() *cobra.Command {
	const short = "Real programs: a coding agent inside each actor calls a scripted model, while a client follows its stream"
	var w bench.Agents
	cmd := benchCommand("agents", short, 1, 1, func(cmd *cobra.Command, cfg *bench.Config) bench.Workload {
		if !cmd.Flags().Changed("rootfs") {
			cfg.Rootfs = filepath.Join(filepath.Dir(cfg.Rootfs), "agents.tar")
		}
		return w
	})
	cmd.Long = short + ".\n\nIt starts a cluster of its own, because the model runs on this machine."
	f := cmd.Flags()
	f.Lookup("rootfs").Usage = "a `tar` with the coding agent (default: the one from make agents-rootfs)"
	f.StringSliceVar(&w.Phases, "phases", bench.AgentPhases[:4],
		"any of "+strings.Join(bench.AgentPhases, ", ")+"; the last two need --nodes 3 or more")
	f.IntVar(&w.PerWorker, "per-worker", 27, "agents for each worker")
	f.Float64Var(&w.Share, "mid-turn", 0.25, "the `share` of the agents that are in the middle of a turn")
	f.DurationVar(&w.Length, "duration", 3*time.Minute, "how long each phase lasts")
	f.DurationVar(&w.DrainDeadline, "drain-deadline", 2*time.Minute,
		"how long a drain waits for streams; at 0, a restart is a SIGTERM with no drain before it")
	// --secret adds the nodes' proxy for secrets to each turn. It is off so that the figures are those of waiting alone. Turn it on to
	// try both together. It makes nothing faster. See journal/agents.md.
	f.BoolVar(&w.Secret, "secret", false, "keep the model's key out of the agents, and have the nodes add it to each call")
	shortForm(cmd, "--phases=own-worker,shared", "--per-worker=12", "--duration=40s")
	return cmd
}
