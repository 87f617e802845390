//go:build linux

package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
)

func init() { register("bench", benchRequestsCommand) }

func benchRequestsCommand() *cobra.Command {
	var w bench.Requests
	const short = "Small requests to actors that are awake or in RAM: their time, their rate, and what faults do to them"
	cmd := benchCommand("requests", short, 4, 64, func(*cobra.Command, *bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringSliceVar(&w.Parts, "parts", bench.RequestParts, "what to measure: any of "+strings.Join(bench.RequestParts, ", "))
	f.IntVar(&w.Actors, "actors", 256, "how many actors")
	f.Float64Var(&w.Rate, "rate", 250, "requests a second under faults, and at the start of the climb")
	f.DurationVar(&w.Step, "step", 10*time.Second, "how long each phase lasts")
	shortForm(cmd, "--actors=64", "--step=2s")
	return cmd
}
