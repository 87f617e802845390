package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	slowestShown = 15
	// progressPeriod is the least time between two lines that say how far the run has come.
	progressPeriod = time.Minute
)

var errFailed = errors.New("the run has failed")

// A report prints each failure as it comes, a line like that of `go test` for each package, and the sums at the end.
// Each failure has a line that begins with "FAILED: ", at once and again at the end.
type report struct {
	out     io.Writer
	began   time.Time
	results []result
	left    map[string]int // left counts each package's jobs that have not ended.

	jobs       int
	failures   []string  // failures has those lines.
	progressAt time.Time // progressAt is when the run last said how far it had come.
}

func newReport(out io.Writer, jobs []*job, began time.Time) *report {
	r := &report{out: out, began: began, left: map[string]int{}, jobs: len(jobs), progressAt: began}
	for _, j := range jobs {
		r.left[j.dir]++
	}
	fmt.Fprintf(out, "Running %d jobs, with their logs in %s/logs\n", len(jobs), workDir)
	return r
}

func (r *report) add(ended result) {
	r.results = append(r.results, ended)
	j := ended.job
	switch {
	case errors.Is(ended.err, errInterrupted):
	case j.advisory:
		fmt.Fprint(r.out, ended.failureOutput())
	case ended.failed():
		fmt.Fprintf(r.out, "%sThe job %q failed: %v\n", ended.failureOutput(), j.name, ended.err)
	case strings.HasPrefix(j.name, "make "):
		fmt.Fprintf(r.out, "%s took %.0f s\n", j.name, ended.used.seconds)
	}
	failures := ended.failureLines()
	r.failures = append(r.failures, failures...)
	if !errors.Is(ended.err, errInterrupted) {
		fmt.Fprint(r.out, strings.Join(failures, ""))
	}
	r.left[j.dir]--
	if j.tests != nil && r.left[j.dir] == 0 {
		r.printPackage(j.dir)
	}
	if time.Since(r.progressAt) >= progressPeriod {
		r.progressAt = time.Now()
		fmt.Fprintf(r.out, "After %v, %d of %d jobs have ended. Failures so far: %d\n",
			time.Since(r.began).Round(time.Second), len(r.results), r.jobs, len(r.failures))
	}
}

// failureLines names each test that ran and failed, or else a job that fails by itself.
func (r *result) failureLines() (lines []string) {
	if !r.failed() || r.job.advisory {
		return nil
	}
	verdicts := r.verdicts()
	for _, test := range r.job.tests {
		if verdicts[test] == "fail" && r.log != "" {
			lines = append(lines, fmt.Sprintf("FAILED: %s %s, see %s\n", r.job.dir, test, r.log))
		}
	}
	if r.failsByItself() {
		lines = append(lines, fmt.Sprintf("FAILED: %s, see %s\n", r.job.name, cmp.Or(r.log, "above")))
	}
	return lines
}

// failsByItself reports whether a job has failed though none of its tests has. It is a build, or a package's clean-up has failed.
func (r *result) failsByItself() bool {
	return r.failed() && !r.job.advisory && !slices.Contains(slices.Collect(maps.Values(r.verdicts())), "fail")
}

// printPackage gives the sum of the times of the package's jobs.
func (r *report) printPackage(dir string) {
	verdict, seconds := "ok  ", 0.0
	for _, ended := range r.results {
		if ended.job.dir != dir {
			continue
		}
		seconds += ended.used.seconds
		if ended.failed() {
			verdict = "FAIL"
		}
	}
	fmt.Fprintf(r.out, "%s\t%s/%s\t%.3fs\n", verdict, module, dir, seconds)
}

// writeTimeline writes when each job ran, and what it used.
func (r *report) writeTimeline(path string) error {
	var text strings.Builder
	text.WriteString("# start seconds cores claimed MiB MiB-written passed job\n")
	for _, ended := range r.results {
		if ended.log != "" {
			fmt.Fprintf(&text, "%4.0f %4.0f %4.1f %4.1f %5d %5d %-5t %s\n", ended.began.Sub(r.began).Seconds(),
				ended.used.seconds, ended.used.cores, ended.job.needs.cores, ended.used.mib, ended.written>>20, !ended.failed(), ended.job.name)
		}
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// conclude prints the closing lines, with a note on what the run has left out. It returns errFailed unless every job has passed.
func (r *report) conclude(note string) error {
	r.printSlowest()
	r.printKnownBugs()
	counts := map[string]int{}
	for _, ended := range r.results {
		for _, verdict := range ended.verdicts() {
			counts[verdict]++
		}
		if ended.failsByItself() {
			counts["fail"]++
		}
	}
	fmt.Fprint(r.out, note, strings.Join(r.failures, ""))
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped in %.0fs\n",
		counts["pass"], counts["fail"], counts["skip"], time.Since(r.began).Seconds())
	if counts["fail"] > 0 {
		return errFailed
	}
	return nil
}

func (r *report) printSlowest() {
	seconds := map[string]float64{}
	for _, ended := range r.results {
		for test, took := range ended.secondsByTest() {
			seconds[ended.job.dir+" "+test] = took
		}
	}
	names := slices.SortedFunc(maps.Keys(seconds), func(a, b string) int { return cmp.Compare(seconds[b], seconds[a]) })
	fmt.Fprintf(r.out, "The slowest tests (%s/needs.txt has them all):\n", workDir)
	for _, name := range names[:min(len(names), slowestShown)] {
		fmt.Fprintf(r.out, "%6.0f s  %s\n", seconds[name], name)
	}
}

// knownBugLine matches what test/knownbug logs, up to the error.
var knownBugLine = regexp.MustCompile(`^\s*\w+\.go:\d+: (known bug [^:\n]*)`)

func (r *report) printKnownBugs() {
	var lines []string
	for _, ended := range r.results {
		for _, e := range ended.events {
			if match := knownBugLine.FindStringSubmatch(e.Output); match != nil {
				lines = append(lines, match[1]+"\n")
			}
		}
	}
	slices.Sort(lines)
	fmt.Fprint(r.out, strings.Join(slices.Compact(lines), ""))
}
