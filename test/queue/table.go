package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// needs is what a test or a job takes.
type needs struct {
	seconds float64
	cores   float64 // cores is the processor time divided by the time that passed.
	mib     int     // mib is the most RAM, with the job's disk and without files' cache.
}

// processorSeconds counts a test that the table rounds to no time as half a second of it.
func (n needs) processorSeconds() float64 { return max(n.seconds, 0.5) * n.cores }

// A table has the needs of each test, under its package's folder, a space, and its name.
// A test that shared its job has its own time, and the whole job's cores and RAM.
type table map[string]needs

const (
	// setUpRow is the name under which the table has what a package's jobs take before their first test.
	setUpRow = "TestMain"
	// leastSetUp is the seconds below which a package gets no such row. Any program may take that long to start on a busy machine.
	leastSetUp = 3.0
)

// needsOf returns a test's row, or a guess if it has none.
func (t table) needsOf(dir, test string) needs {
	n, known := t[dir+" "+test]
	switch {
	case known:
		return n
	case systemPackages.MatchString(dir):
		return unknownSystemTest
	}
	return unknownTest
}

func (t table) setUpOf(dir string) needs { return t[dir+" "+setUpRow] }

const tableHead = "# What each test took when it was last measured. `make test TESTS=-record` writes this file.\n" +
	"# package test seconds cores MiB\n"

func readTable(path string) (table, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	t := table{}
	for i, line := range strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n") {
		if strings.HasPrefix(line, "#") || strings.TrimSpace(line) == "" {
			continue
		}
		var dir, test string
		var n needs
		if _, err := fmt.Sscan(line, &dir, &test, &n.seconds, &n.cores, &n.mib); err != nil {
			return nil, fmt.Errorf("%s:%d: want a package, a test, seconds, cores and MiB: %w", path, i+1, err)
		}
		t[dir+" "+test] = n
	}
	return t, nil
}

func (t table) write(path string) error {
	var text strings.Builder
	text.WriteString(tableHead)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(&text, "%s %.0f %.1f %d\n", name, t[name].seconds, t[name].cores, t[name].mib)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}

// subtests returns the full names of the known subtests of a test.
func (t table) subtests(dir, test string) (names []string) {
	for name := range t {
		if strings.HasPrefix(name, dir+" "+test+"/") {
			names = append(names, strings.TrimPrefix(name, dir+" "))
		}
	}
	slices.Sort(names)
	return names
}

// updated returns the table with what a run has measured. After a whole run it drops the tests that are gone.
// A failure can cut a job short or draw it out. So a job that failed changes no row, and adds rows only for its tests that passed.
// A skip changes no row either: some of the largest tests are skipped unless `make test-known-bugs` runs them.
func (t table) updated(results []result, whole bool) table {
	updated := table{}
	if !whole {
		updated = maps.Clone(t)
	}
	for _, r := range results {
		verdicts := r.verdicts()
		for test, seconds := range r.secondsByTest() {
			if !r.failed() && verdicts[test] != "skip" || verdicts[test] == "pass" {
				updated[r.job.dir+" "+test] = needs{seconds: seconds, cores: r.used.cores, mib: r.used.mib}
			}
		}
		for _, test := range r.job.tests {
			name := r.job.dir + " " + test
			if old, known := t[name]; known && (r.failed() || verdicts[test] == "skip") {
				updated[name] = old
			}
		}
	}
	for dir, setUp := range t.setUpsIn(results) {
		delete(updated, dir+" "+setUpRow)
		if setUp.seconds >= leastSetUp {
			updated[dir+" "+setUpRow] = setUp
		}
	}
	return updated
}

// setUpsIn returns the set-up of each package that had a job: the quickest in a job that passed, or else the table's.
func (t table) setUpsIn(results []result) map[string]needs {
	setUps := map[string]needs{}
	for _, r := range results {
		if r.job.tests != nil {
			setUps[r.job.dir] = t.setUpOf(r.job.dir)
		}
	}
	slowestFirst := func(a, b result) int { return cmp.Compare(b.setUp.seconds, a.setUp.seconds) }
	for _, r := range slices.SortedFunc(slices.Values(results), slowestFirst) {
		if r.job.tests != nil && !r.failed() {
			setUps[r.job.dir] = r.setUp
		}
	}
	return setUps
}
