package main

import (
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

// A table has the needs of each test, under its package's folder, a space, and its name.
// A test that shared its job has its own time, and the whole job's cores and RAM.
type table map[string]needs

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

// updated returns the table with what the jobs that passed have measured. After a whole run it drops the tests that are gone.
func (t table) updated(results []result, whole bool) table {
	updated := table{}
	if !whole {
		updated = maps.Clone(t)
	}
	for _, r := range results {
		for _, test := range r.job.tests {
			name := r.job.dir + " " + test
			if old, known := t[name]; known && r.failed() {
				updated[name] = old
			}
		}
		if r.failed() {
			continue
		}
		for test, seconds := range r.secondsByTest() {
			updated[r.job.dir+" "+test] = needs{seconds: seconds, cores: r.used.cores, mib: r.used.mib}
		}
	}
	return updated
}
