// Suites looks for things that a sleep breaks, with test suites that we did not write: CPython's own, and stress-ng.
// It needs root, and `make suites` runs it.
//
// A job is one module of CPython's tests, or one stressor. Each job runs in two new actors: one that never sleeps,
// and one that is dropped from every cache and moved to another node each second. Suites prints each test that
// passes only in the first, and each job whose actor crashed or could not be saved or woken. It fails if there is any.
//
// The result and the output of each run are kept in a folder. A run with no sleeps that is already there is not repeated.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
)

var (
	program  = flag.String("torpor", "bin/torpor", "the program to test")
	rootfs   = flag.String("rootfs", "build/suites.tar", "a root file system that has the suites")
	results  = flag.String("results", "build/suites", "the folder for the results, and for the nodes' logs")
	pattern  = flag.String("run", "", "run only the jobs that match this regular expression, such as cpython/test_os$ or ^stress-ng/")
	command  = flag.String("command", "", "run this shell command in place of the suites, to narrow down a failure")
	every    = flag.Duration("every", time.Second, "how long an actor runs between two sleeps")
	park     = flag.Bool("park", false, "in three sleeps of four, park the actor and leave it on its node; prefetch it before some wakes")
	parallel = flag.Int("parallel", 4, "how many jobs run at once")
)

//go:embed guest.py
var guestScript []byte

const template = "suites"

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "suites:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	if err := os.MkdirAll(*results, 0o755); err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "torpor-suites-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	path, err := filepath.Abs(*program)
	if err != nil {
		return err
	}
	// The long lease outlasts a stall of the machine, which would roll actors back.
	running, err := localcluster.Launch(ctx, localcluster.Options{
		Program: path,
		Dir:     dir,
		Nodes:   3,
		Workers: *parallel,
		Args:    []string{"--deny-egress", "0.0.0.0/0,::/0", "--lease", "1m", "--node-memory", "4GiB", "--node-cache", "1GiB"},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, running.Stop(), keepLogs(running)) }()

	r := &runner{client: running.Client(0)}
	for _, node := range running.Info().Role(localcluster.RoleNode) {
		r.nodes = append(r.nodes, node.Name)
	}
	if err := createTemplate(ctx, r.client); err != nil {
		return err
	}
	jobs, err := chooseJobs(ctx, r)
	if err != nil {
		return err
	}
	return compareAll(ctx, r, jobs)
}

func createTemplate(ctx context.Context, c *client.Client) error {
	tree, err := os.Open(*rootfs)
	if err != nil {
		return err
	}
	defer tree.Close()
	// The limits are small because stressors fill memory and disk, and every sleep stores what they wrote.
	spec := client.Spec{Command: []string{"python3", "/guest.py"}, Memory: 1 << 30, Disk: 1 << 30, CPUs: 2, Processes: 512}
	_, err = c.CreateTemplate(ctx, template, spec, io.MultiReader(model.TarEntry("guest.py", guestScript), tree))
	return err
}

// chooseJobs returns the jobs that -command or -run ask for.
func chooseJobs(ctx context.Context, r *runner) ([]string, error) {
	if *command != "" {
		return []string{"shell/" + *command}, nil
	}
	wanted, err := regexp.Compile(*pattern)
	if err != nil {
		return nil, err
	}
	jobs, err := r.listJobs(ctx)
	if err != nil {
		return nil, err
	}
	jobs = slices.DeleteFunc(jobs, func(job string) bool { return !wanted.MatchString(job) })
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no job matches %q", *pattern)
	}
	return jobs, nil
}

// compareAll runs each job without sleeps and with them, and prints what differs.
func compareAll(ctx context.Context, r *runner, jobs []string) error {
	var total tally
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(*parallel)
	for _, job := range jobs {
		group.Go(func() error {
			awake, err := r.runAwake(ctx, job)
			if err != nil {
				return err
			}
			asleep, err := r.runAndKeep(ctx, job, true)
			if err != nil {
				return err
			}
			total.add(job, awake, asleep)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return total.finish()
}

// keepLogs copies the nodes' logs, which have the output of any sentry that crashed, to the results.
func keepLogs(running *localcluster.Running) error {
	for _, node := range running.Info().Role(localcluster.RoleNode) {
		log, err := os.ReadFile(node.Log())
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(*results, node.Name+".log"), log, 0o644); err != nil {
			return err
		}
	}
	return nil
}
