//go:build linux

package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/workspace"
)

func init() { register("bench", benchColdCommand, benchCoolingCommand) }

func benchColdCommand() *cobra.Command {
	w := bench.Cold{Edits: bench.Edits{DropEvery: 5}}
	const short = "What a cold workspace takes on the servers and in a bucket, and its wake from there"
	cmd := workspaceCommand("cold", short, 3, 4, func(*bench.Config) bench.Workload { return w })
	f := cmd.Flags()
	f.StringVar(&w.Kind, "kind", workspace.Kinds[0], "the project: one of "+strings.Join(workspace.Kinds, ", "))
	f.IntVar(&w.Count, "edits", 20, "how many edits the workspace has before it goes cold")
	f.IntVar(&w.Wakes, "wakes", 9, "wakes from the store, and from the bucket")
	shortForm(cmd, "--kind=cpp", "--edits=5", "--wakes=3")
	farBucketFlags(cmd, &w.Bucket)
	return cmd
}

func benchCoolingCommand() *cobra.Command {
	w := bench.Cooling{Crowd: bench.Crowd{Kind: "packed", PerWorker: 27, Rate: 0.4}}
	const short = "Packed, by itself and while other actors move to a bucket"
	cmd := benchCommand("cooling", short, 4, 4, func(*cobra.Command, *bench.Config) bench.Workload { return w })
	cmd.Flags().DurationVar(&w.Length, "duration", 2*time.Minute, "how long each of the two phases lasts")
	cmd.Flags().Float64Var(&w.Scale, "scale", 1, "multiplies the size of the template")
	cmd.Flags().IntVar(&w.Sleepers, "sleepers", 200, "how many actors there are to move")
	shortForm(cmd, "--nodes=3", "--workers=1", "--scale=0.05", "--sleepers=40", "--duration=30s")
	farBucketFlags(cmd, &w.Bucket)
	return cmd
}

func farBucketFlags(cmd *cobra.Command, b *bench.FarBucket) {
	cmd.Flags().StringVar(&b.URL, "bucket", "", "`s3://BUCKET?endpoint=URL`, of a near service; empty it afterwards")
	cmd.Flags().DurationVar(&b.Delay, "delay", 30*time.Millisecond, "added to each call to the bucket")
	cmd.Flags().Float64Var(&b.Rate, "link", 1250, "the `MB` a second that the bucket sends")
}
