// Command queue runs the test suite: its builds, its lint and every test, as jobs of one queue. It needs root.
//
//	make test
//	make test TESTS='-run Fork ./test ./internal/router'
//	make test-affected
//	make soak
//
// A job is a make target, a compilation, or a process that runs one long test or a few short ones. needs.txt says how
// long each takes, and how many cores and how much RAM it uses. The longest job that is ready goes first, as soon as
// the machine has room for it, but a whole run begins with its quick tests. No job is tried twice, and a failure stops
// only the jobs that need its result. journal/test-queue.md has the reasons.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"
)

const (
	// tablePath is the table of needs. Like every path here, it is relative to the top of the repository.
	tablePath = "test/queue/needs.txt"
	// workDir holds the last run's logs and its measured table, and each test program while it is needed.
	workDir = "build/test"
	// leftOutPath lists the tests that a run of -affected had no time for.
	leftOutPath = workDir + "/left-out.txt"
)

var (
	runPattern = flag.String("run", "", "run only the tests whose names match this `pattern`, such as Fork or TestScenarios/ladder")
	cores      = flag.Float64("cores", float64(runtime.NumCPU()), "how many cores the jobs may claim together")
	noSetUp    = flag.Bool("no-set-up", false, "use bin/ and build/ as they are")
	record     = flag.Bool("record", false, "write what this run measures to "+tablePath)
	affected   = flag.Bool("affected", false, "run the lint, and the tests that the changes since a base reach most closely")
	since      = flag.String("since", "", "the base `commit` of -affected (default origin/main, or else main, or else HEAD)")
	budget     = flag.Float64("budget", defaultBudget, "the processor `seconds` that -affected may spend on tests")
	soakFor    = flag.Duration("soak", 0, "repeat the tests on crowded cores for this `time`, and keep the failures' logs in "+soakDir)
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == isolateCommand {
		exit(execIsolated(os.Args[2:]))
	}
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "Usage: make test TESTS='[FLAGS] [PACKAGES]'")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	exit(runSuite(ctx, flag.Args()))
}

func exit(err error) {
	if err != nil {
		if err != errFailed { // The report has said so, in its last line.
			fmt.Fprintln(os.Stderr, err)
		}
		os.Exit(1)
	}
	os.Exit(0)
}

func runSuite(ctx context.Context, patterns []string) error {
	began := time.Now()
	selected, err := regexp.Compile(*runPattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	known, err := readTable(tablePath)
	if err != nil {
		return err
	}
	packages, err := listPackages(ctx, patterns)
	if err != nil {
		return err
	}
	var chosen selection
	if *affected {
		if chosen, err = chooseAffected(ctx, packages, known); err != nil {
			return err
		}
		packages = chosen.narrow(packages)
	}
	whole := len(patterns) == 0 && *runPattern == "" && !*affected && *soakFor == 0
	jobs, err := planner{table: known, selected: selected, setUp: !*noSetUp, lint: whole || *affected, whole: whole}.plan(packages)
	if err != nil {
		return err
	}
	m, err := newMachine(workDir, *cores)
	if err != nil {
		return err
	}
	defer m.close()
	if *soakFor > 0 {
		return runSoak(ctx, m, jobs, *soakFor)
	}

	r := newReport(os.Stdout, jobs, began)
	q := queue{capacity: m.capacity, shortages: new(loadMeter).shortages, finished: r.add}
	q.execute = func(j *job) result { return m.execute(ctx, j) }
	q.run(jobs)

	measured := known.updated(r.results, whole)
	if err := measured.write(workDir + "/needs.txt"); err != nil {
		return err
	}
	if *record {
		if err := measured.write(tablePath); err != nil {
			return err
		}
	}
	if err := r.writeTimeline(workDir + "/jobs.txt"); err != nil {
		return err
	}
	if !*affected {
		return r.conclude("")
	}
	if err := os.WriteFile(leftOutPath, chosen.list(), 0o644); err != nil {
		return err
	}
	return r.conclude(chosen.summary())
}

func chooseAffected(ctx context.Context, packages []testPackage, known table) (selection, error) {
	c, err := readChange(ctx, ".", *since)
	if err != nil {
		return selection{}, err
	}
	source, err := readTree(ctx, packages)
	if err != nil {
		return selection{}, err
	}
	s := choose(source.reach(c), known, *budget)
	fmt.Printf("Files changed since %s: %d. They can reach %d tests, of which %d are chosen, for about %.0f processor seconds.\n",
		c.base, len(c.files), len(s.chosen)+len(s.leftOut), len(s.chosen), s.cost)
	return s, nil
}
