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

const slowestShown = 15

var errFailed = errors.New("the run has failed")

// A report prints each failure as it comes, a line like that of `go test` for each package, and the sums at the end.
type report struct {
	out     io.Writer
	began   time.Time
	results []result
	left    map[string]int // left counts each package's jobs that have not ended.
}

func newReport(out io.Writer, jobs []*job, began time.Time) *report {
	r := &report{out: out, began: began, left: map[string]int{}}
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
	r.left[j.dir]--
	if j.tests != nil && r.left[j.dir] == 0 {
		r.printPackage(j.dir)
	}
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

// conclude prints the closing lines. It returns errFailed unless every job has passed.
func (r *report) conclude() error {
	r.printSlowest()
	r.printKnownBugs()
	counts := map[string]int{}
	for _, ended := range r.results {
		failures := counts["fail"]
		verdicts := ended.verdicts()
		for _, test := range ended.job.tests {
			counts[verdicts[test]]++
			if verdicts[test] == "fail" && ended.log != "" {
				fmt.Fprintf(r.out, "FAILED: %s %s, see %s\n", ended.job.dir, test, ended.log)
			}
		}
		// A build has failed, or a package's set-up or clean-up.
		if ended.failed() && !ended.job.advisory && counts["fail"] == failures {
			counts["fail"]++
			fmt.Fprintf(r.out, "FAILED: %s, see %s\n", ended.job.name, cmp.Or(ended.log, "above"))
		}
	}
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
