// Planted shows that the tests catch a bug in each step that a promise rests on.
//
// For each bug in bugs.go it runs the test that is named for it, which must pass. Then it plants the bug in
// a copy of the tree, and runs the test there. Now the test must fail by an assertion of its own: a build
// error, a crash and a timeout do not count. Run it from the top of the tree, as root:
//
//	make test-planted
//	make test-planted PLANTED='-bugs replay -v'
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

var (
	chosen  = flag.String("bugs", "", "plant only the bugs whose names match this regular expression")
	atOnce  = flag.Int("parallel", max(1, runtime.NumCPU()/8), "how many bugs to try at once")
	verbose = flag.Bool("v", false, "print all the output of each test that catches a bug")
	table   = flag.Bool("table", false, "only write the table in README.md again")
	list    = flag.Bool("list", false, "only print each bug's file, and the folder and name of its test")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	source, err := readTree(".")
	if err != nil {
		return err
	}
	if *table {
		return writeTable(source)
	}
	if *list {
		printPlaces(source)
		return nil
	}
	wanted, err := regexp.Compile(*chosen)
	if err != nil {
		return err
	}

	// Many bugs share a test, which need pass only once.
	passes := map[string]func() error{}
	var trials errgroup.Group
	trials.SetLimit(*atOnce)
	var missed atomic.Int64
	tried := 0
	for _, b := range bugs {
		if !wanted.MatchString(b.name) {
			continue
		}
		if passes[b.test] == nil {
			passes[b.test] = sync.OnceValue(func() error { return wantPass(source, b) })
		}
		passesWithoutBug := passes[b.test]
		tried++
		trials.Go(func() error {
			var evidence string
			err := passesWithoutBug()
			if err == nil {
				evidence, err = wantCaught(source, b)
			}
			if err != nil {
				missed.Add(1)
				fmt.Printf("MISSED  %s, by %s: %v\n", b.name, b.test, err)
			} else {
				fmt.Printf("caught  %s, by %s: %s\n", b.name, b.test, evidence)
			}
			return nil
		})
	}
	_ = trials.Wait() // Each trial has printed its own error.
	if tried == 0 {
		return errors.New("no bug has such a name: see test/planted/README.md")
	}
	if missed.Load() > 0 {
		return fmt.Errorf("%d of %d planted bugs were not caught", missed.Load(), tried)
	}
	fmt.Printf("All %d planted bugs were caught.\n", tried)
	return nil
}

// wantPass checks that a bug's test passes without the bug.
func wantPass(source *tree, b bug) error {
	result, err := source.runTest(source.root, b.test)
	if err != nil {
		return err
	}
	if result.outcome != "pass" {
		return fmt.Errorf("the test does not pass without the bug:\n%s", result.output)
	}
	return nil
}

// wantCaught plants a bug in a copy of the tree, and runs the bug's test there. It returns the assertion that failed.
func wantCaught(source *tree, b bug) (string, error) {
	dir, err := os.MkdirTemp("", "planted-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	if err := source.copyWithBug(dir, b); err != nil {
		return "", err
	}
	result, err := source.runTest(dir, b.test)
	if err != nil {
		return "", err
	}
	assertion, err := result.failedAssertion()
	if err == nil && *verbose {
		return "\n" + result.output, nil
	}
	return assertion, err
}
