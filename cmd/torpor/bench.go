//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

func init() {
	register("", group("bench", "Measure how long clients wait for sleeping actors"))
	register("bench", benchFullCommand,
		benchCrowdCommand("packed", "Real ratios: 27 actors to a worker, with the traffic of coding agents", 27,
			"--nodes=2", "--scale=0.05", "--duration=100s"),
		benchCrowdCommand("storm", "Packed, and 10 cold actors for each worker wake within a minute", 27,
			"--nodes=2", "--scale=0.05", "--duration=70s"),
		benchCrowdCommand("thrash", "The worst order for LRU, at up to twice what the workers can serve", 30,
			"--nodes=1", "--scale=0.05", "--loads=0.75,0.9,1.5"))
}

// nodeRate is the default of --rate with --node. At 3, an actor's requests came before its last cycle had ended, and the queue grew for as
// long as the run lasted. See journal/true-benchmarks.md.
const nodeRate = 2

func benchFullCommand() *cobra.Command {
	var w bench.Full
	var withStock bool
	access := new(directAccess)
	const short = "Real size: 400 MiB of memory and 1 GiB of files, woken from each tier"
	cmd := benchCommand("full", short, 1, 8, func(cmd *cobra.Command, cfg *bench.Config) bench.Workload {
		if withStock {
			w.Runsc = filepath.Join(cfg.Program, "../stock/runsc")
		}
		if len(cfg.Routers) > 0 && !cmd.Flags().Changed("twin") { // This machine may be unlike the nodes', or unable to run a sandbox.
			w.Twin = false
		}
		if w.Node && !cmd.Flags().Changed("rate") {
			w.Rate = nodeRate
		}
		if len(cfg.Routers) == 0 || len(access.join) > 0 || access.store != "" {
			cfg.OpenStore = func(ctx context.Context, dir string) (store.Store, error) { return benchStore(ctx, cmd, access, dir) }
		}
		return w
	})
	access.readSecret = secretFlag(cmd)
	f := cmd.Flags()
	// --peer adds stock gVisor's times to the report. It is off because it needs a second build, and lengthens the run. Turn it on to
	// see what paging gains. It makes nothing faster. See journal/peer-and-floor.md.
	f.BoolVar(&withStock, "peer", false, "compare with stock gVisor and whole images; needs make stock")
	f.IntVar(&w.StockWakes, "peer-wakes", 5, "requests for the peer")
	f.StringSliceVar(&access.join, "join", nil, "for the floor and the peer on a running cluster: `HOST[:PORT]` of its registry")
	f.StringVar(&access.store, "store", "", "or else its nodes' --store: a `folder` or s3://BUCKET")
	f.IntVar(&w.Actors, "actors", 6, "how many actors")
	f.Float64SliceVar(&w.Scales, "scale", []float64{1},
		"multiplies each actor's memory and files, but not what a request uses; actors take several in turn")
	f.Lookup("scale").DefValue = "1"
	// --scatter and --node each give the guest a harder heap to page in. They are off because most figures are for the plain heap.
	// Turn one on to judge a change to the pager. They make nothing faster: journal/wakes-from-packs.md has their times.
	f.BoolVar(&w.Scatter, "scatter", false, "use memory in scattered 4 KiB pages, not 64 KiB runs")
	f.BoolVar(&w.Node, "node", false, "use a garbage-collected heap of small objects, in Node.js")
	f.StringSliceVar(&w.Tiers, "tiers", bench.Tiers[:4], "where actors wait between requests: any of "+strings.Join(bench.Tiers, ", "))
	f.IntVar(&w.Wakes, "wakes", bench.MinForP99, "requests for each tier")
	f.BoolVar(&w.Twin, "twin", true, "repeat each request in an actor that never sleeps, on this machine; off for a running cluster")
	f.IntVar(&w.Files, "files", model.Full.Files, "files of 52 KiB in each actor")
	shortForm(cmd, "--tiers=store", "--files=2000")
	f.Float64Var(&w.Rate, "rate", 3, "requests a second, or 2 with --node; at 0, each follows its actor's last at once")
	return cmd
}

// benchStore opens a cluster's store until ctx ends. dir is empty unless the benchmark started the cluster.
func benchStore(ctx context.Context, cmd *cobra.Command, access *directAccess, dir string) (store.Store, error) {
	machine := hostname()
	if dir != "" {
		*access = directAccess{dir: dir, readSecret: access.readSecret}
		machine = "machine-1" // The benchmark counts as being on a local cluster's first machine.
		if err := access.readDir(cmd); err != nil {
			return nil, err
		}
		access.dir = ""
	}
	if access.store != "" {
		return store.Open(ctx, access.store)
	}
	reg, err := access.connect(cmd)
	if err != nil {
		return nil, err
	}
	servers := replica.New(access.keys, machine, newLog())
	servers.Lister = reg.Stores().List
	context.AfterFunc(ctx, func() {
		servers.Close()
		reg.Close()
	})
	return servers, reg.Stores().Watch(ctx, servers.SetServers)
}

// benchCrowdCommand returns the constructor of the command for one kind of bench.Crowd.
func benchCrowdCommand(kind, short string, perWorker int, shortFlags ...string) func() *cobra.Command {
	return func() *cobra.Command {
		w := bench.Crowd{Kind: kind}
		cmd := benchCommand(kind, short, 4, 4, func(*cobra.Command, *bench.Config) bench.Workload { return w })
		f := cmd.Flags()
		f.IntVar(&w.PerWorker, "per-worker", perWorker, "active actors for each worker")
		f.Float64Var(&w.Scale, "scale", 1, "multiplies the size of the template")
		// --varied makes wakes hard to predict. It is off because the plain actors are the simpler run, and most figures are for them. Turn
		// it on to judge a change to prefetching. It makes nothing faster: journal/true-benchmarks.md has its times.
		f.BoolVar(&w.Varied, "varied", false, "give each actor several processes; each request starts a tool, and uses other pages")
		if kind == "thrash" {
			f.DurationVar(&w.Length, "duration", 0, "how long the steps last together (default: long enough for a p99 of each up to 100%)")
			f.Float64SliceVar(&w.Loads, "loads", bench.ThrashLoads, "the steps, as `shares` of what the workers could serve")
			f.Lookup("loads").DefValue = strings.ReplaceAll(fmt.Sprint(bench.ThrashLoads), " ", ",")
		} else {
			f.DurationVar(&w.Length, "duration", 2*time.Minute, "how long the load lasts")
			f.Float64Var(&w.Rate, "rate", 0.4, "requests a second for each worker")
			f.Float64SliceVar(&w.Climb, "climb", nil, "first try each of these `rates`, to find the highest with a p99 under 500 ms")
			f.DurationVar(&w.Step, "step", time.Minute, "how long each rate of --climb lasts")
			// --no-hold leaves only the cost of wakes in the figures. It is off because the workload is meant to keep its workers for a while.
			// Turn it on to find how many wakes a core serves. See journal/small-wakes.md, which has such runs.
			f.BoolVar(&w.NoHold, "no-hold", false, "do not ask guests to go on computing after their work")
		}
		if kind == "storm" {
			f.Float64Var(&w.StoreRate, "store-rate", 0, "cap what the store's servers send, all together, at this many `MB` a second")
			// --first-wakes shows a storm with no working sets to prefetch. It is off because such actors are not ordinary ones. Turn it on to
			// judge that worst case. The figures differed little: see journal/admission.md.
			f.BoolVar(&w.FirstWakes, "first-wakes", false,
				"the storm's actors have not woken since they were filled, so little is known of what they touch")
		}
		if kind == "packed" {
			f.StringVar(&w.Fault, "fault", "", "kill or stall one node for 20 s, a third of the way in")
			f.IntVar(&w.Slow, "slow", 0, "play the load on even nodes, and again with this many at half speed")
		}
		shortForm(cmd, shortFlags...)
		return cmd
	}
}

// shortForm adds --short, which stands for some flags. Those that are given outright keep their values.
func shortForm(cmd *cobra.Command, flags ...string) {
	// --short trades size for time. It is off because the published figures are for the workloads' true sizes, unless they say otherwise.
	// Turn it on to judge a change from day to day. journal/true-benchmarks.md has the time of each.
	short := cmd.Flags().Bool("short", false, "a form for daily use, which stands for "+strings.Join(flags, " "))
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		for _, flag := range flags {
			name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
			if f := cmd.Flags().Lookup(name); *short && !f.Changed {
				err = errors.Join(err, f.Value.Set(value)) // The flag stays unchanged, so that --nodes does not start a cluster.
			}
		}
		return err
	}
}

// workloadFunc returns a command's workload once the flags have been parsed. It may also change the configuration.
type workloadFunc func(*cobra.Command, *bench.Config) bench.Workload

// benchCommand returns a command with the flags that all workloads share. nodes and workers are its defaults.
func benchCommand(name, short string, nodes, workers int, workload workloadFunc) *cobra.Command {
	var cfg bench.Config
	cmd := &cobra.Command{
		Use:   name + " [flags] [-- FLAGS OF torpor up]",
		Short: short,
		Long: short + ".\n\nIt uses the cluster at TORPOR_URL, which may list several routers with commas.\n" +
			"Without TORPOR_URL, or with --nodes or --program, it starts a cluster of its own.",
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Nodes, "nodes", nodes, "start a cluster of this many nodes")
	f.IntVar(&cfg.Workers, "workers", workers, "workers on each node that it starts")
	f.StringVar(&cfg.Dir, "dir", "", "`folder` for the cluster that it starts, kept with its logs (default: a temporary one)")
	f.StringVar(&cfg.Rootfs, "rootfs", "", "a `tar` with python3 and node (default: the one from make rootfs)")
	f.StringVar(&cfg.Program, "program", "", "start the cluster with the `torpor` at this path, such as an older build (default: this one)")
	printReport := reportFlags(cmd)

	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg.UpArgs = args
		cfg.Progress = cmd.ErrOrStderr()
		self, err := os.Executable()
		if err != nil {
			return err
		}
		cfg.Program = cmp.Or(cfg.Program, self)
		if cfg.Rootfs == "" {
			cfg.Rootfs = filepath.Join(self, "../../build/rootfs.tar")
		}
		if os.Getenv("TORPOR_URL") != "" && !f.Changed("nodes") && !f.Changed("program") {
			c, err := newClient()
			if err != nil {
				return err
			}
			for url := range strings.SplitSeq(c.URL, ",") {
				router := client.New(url, c.Token)
				router.HTTP.Transport = c.HTTP.Transport
				cfg.Routers = append(cfg.Routers, router)
			}
		}
		if len(args) > 0 && (cmd.ArgsLenAtDash() != 0 || len(cfg.Routers) > 0) {
			return errors.New("arguments must follow --, and are only for a cluster that the benchmark starts")
		}

		w := workload(cmd, &cfg)
		if crowd, ok := w.(bench.Crowd); ok && crowd.StoreRate > 0 { // Its cluster has network namespaces.
			if err := localcluster.Isolate(); err != nil {
				return err
			}
		}
		report, err := bench.Run(cmd.Context(), cfg, w)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(report))
	}
	return cmd
}

// reportFlags adds --json and --html, and returns a function that prints a report as they ask.
func reportFlags(cmd *cobra.Command) func(*bench.Report) error {
	var (
		asJSON bool
		html   string
	)
	f := cmd.Flags()
	// --json gives every request's times to a script. It is off because people read the tables. It has no gain to measure. See
	// journal/measuring.md.
	f.BoolVar(&asJSON, "json", false, "print JSON, with every request in it")
	f.StringVar(&html, "html", "", "also write a report with charts to this `file`")
	return func(report *bench.Report) (err error) {
		if html != "" {
			err = report.WriteHTML(html)
		}
		if asJSON {
			return errors.Join(err, printJSON(cmd, report))
		}
		return errors.Join(err, report.WriteText(cmd.OutOrStdout()))
	}
}
