package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

var errInterrupted = errors.New("the run was interrupted")

// A result is what became of a job.
type result struct {
	job     *job
	began   time.Time
	used    needs
	setUp   needs   // setUp is the part of that which came before the first test.
	written int64   // written counts the bytes that went to disks, from the processes that were waited for.
	err     error   // err says why the job failed.
	log     string  // log is the file with its output. It is empty if the job did not start.
	events  []event // events is that output, in a job that runs tests.
}

// An event is a line of `go tool test2json`.
type event struct {
	Action, Test, Output string
	Elapsed              float64
}

func (e event) endsTest() bool {
	return e.Test != "" && (e.Action == "pass" || e.Action == "fail" || e.Action == "skip")
}

func (r *result) failed() bool { return r.err != nil }

// hasBegunATest reports whether a job that is still running has come through its package's set-up.
func (r *result) hasBegunATest() bool {
	text, _ := os.ReadFile(r.log)
	return bytes.Contains(text, []byte("=== RUN "))
}

// readEvents reads the log, and fails the job unless that shows each of its tests to have run exactly once.
func (r *result) readEvents() {
	var err error
	r.events, err = convertLog(r.log)
	r.err = errors.Join(r.err, err, r.checkEachRanOnce())
}

func convertLog(path string) ([]event, error) {
	log, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	convert := exec.Command("go", "tool", "test2json", "-t") // Without -t it gives no times.
	convert.Stdin = log
	out, err := convert.Output()
	var events []event
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil && decoder.More(); {
		var e event
		err = decoder.Decode(&e)
		events = append(events, e)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return events, nil
}

func (r *result) checkEachRanOnce() error {
	ends := map[string]int{}
	var errs []error
	for _, e := range r.events {
		if e.endsTest() {
			ends[e.Test]++
		}
		if e.Test != "" && e.Action == "fail" && r.err == nil {
			errs = append(errs, fmt.Errorf("%s failed, though its program did not", e.Test))
		}
	}
	for _, test := range r.job.tests {
		switch {
		case ends[test] == 0 && r.err == nil && strings.Contains(test, "/"):
			errs = append(errs, fmt.Errorf("%s did not run: if it is gone, take its line out of %s", test, tablePath))
		case ends[test] != 1:
			errs = append(errs, fmt.Errorf("%s ran to its end %d times", test, ends[test]))
		}
	}
	return errors.Join(errs...)
}

// verdicts returns "pass", "fail" or "skip" for each of the job's tests. A test that did not end has failed.
func (r *result) verdicts() map[string]string {
	verdicts := map[string]string{}
	for _, test := range r.job.tests {
		verdicts[test] = "fail"
	}
	for _, e := range r.events {
		if e.endsTest() && slices.Contains(r.job.tests, e.Test) {
			verdicts[e.Test] = e.Action
		}
	}
	return verdicts
}

// secondsByTest returns the time of each of the job's tests, and of each subtest of a split test.
func (r *result) secondsByTest() map[string]float64 {
	own := map[string]float64{}
	ofSubtests := map[string]float64{}
	seconds := map[string]float64{}
	for _, e := range r.events {
		if !e.endsTest() {
			continue
		}
		own[e.Test] = e.Elapsed
		if parent, subtest, ok := strings.Cut(e.Test, "/"); ok && !strings.Contains(subtest, "/") {
			ofSubtests[parent] += e.Elapsed
			if r.job.split {
				seconds[e.Test] = e.Elapsed
			}
		}
	}
	for _, test := range r.job.tests {
		// Go leaves parallel subtests out of their parent's time.
		seconds[test] = min(max(own[test], ofSubtests[test]), r.used.seconds)
	}
	return seconds
}

// failureOutput returns the job's output, without that of the tests that passed or were skipped.
func (r *result) failureOutput() string {
	if r.events == nil {
		text, _ := os.ReadFile(r.log) // A job that did not start has none.
		return string(text)
	}
	fine := map[string]bool{}
	for _, e := range r.events {
		if e.endsTest() && e.Action != "fail" {
			fine[e.Test] = true
		}
	}
	var text strings.Builder
	for _, e := range r.events {
		if !fine[e.Test] && !strings.HasPrefix(e.Output, "=== ") {
			text.WriteString(e.Output)
		}
	}
	return text.String()
}
