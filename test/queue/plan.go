package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	// A test that takes less than shortTest shares a process with others of its package, and so shares their set-up.
	shortTest = 12.0
	// batchSeconds bounds the sum of those tests' times.
	batchSeconds = 60.0
	// Where a package's set-up is dear, those two limits are these multiples of its processor seconds.
	shortSetUps, batchSetUps = 2, 5
	// longestBatch keeps a batch far from its timeout, however slow the set-up was when it was measured.
	longestBatch = 240.0
	// In a whole run, a batch of unit tests starts as early as a job that takes quickLead seconds longer. So most failures show in
	// the first minutes, and only the few longest tests begin sooner. The checks of the source go before all.
	quickLead, checkLead = 120.0, 1000.0
	// leastCores is the claim of a job that mostly waits. Even that needs a processor on time when it wakes.
	leastCores = 0.5
)

// A job is one process, with all that it starts.
type job struct {
	name  string
	argv  []string
	needs needs
	after []*job  // after lists the jobs that must have passed first.
	rank  float64 // rank is the time from this job's start to the end of the longest chain of jobs that wait for it.
	lead  float64 // lead is added to the rank of a job whose verdict is wanted early.

	advisory  bool // An advisory job's output is shown, and its failure does not fail the run.
	last      bool // A last job waits until only such jobs are left.
	deadlines bool // See keepsDeadlines.
	large     bool // See hasLargeGuests.

	// These are set only in a job that runs tests.
	dir   string
	tests []string // tests lists what must run, each exactly once. It may name a subtest.
	split bool     // split is set if the job runs a part of one of splitTests.
}

// phase says when a job may start: only once every job of an earlier phase has ended.
// The scenarios fill the machine by themselves. Beside other tests they miss deadlines, and make those miss theirs.
func (j *job) phase() int {
	switch {
	case j.last:
		return 2
	case j.deadlines:
		return 1
	}
	return 0
}

// A planner turns tests into jobs.
type planner struct {
	table    table
	selected *regexp.Regexp
	setUp    bool // setUp has the make targets made that the tests need.
	lint     bool
	whole    bool // whole adds the check for known vulnerabilities, and puts quick tests first.

	jobs   []*job
	shared map[string]*job // shared holds the jobs that others wait for, by name.
}

// plan returns the jobs, in the order in which they should start.
func (p planner) plan(packages []testPackage) ([]*job, error) {
	p.shared = map[string]*job{}
	for _, pkg := range packages {
		p.addPackage(pkg)
	}
	if len(p.jobs) == 0 {
		return nil, errors.New("no test matches")
	}
	if p.lint {
		p.target("lint").lead = checkLead
	}
	if p.whole {
		p.target("vulncheck").advisory = true // Its database changes without us.
	}
	p.addWaits()
	for _, j := range p.jobs {
		raiseRank(j, j.needs.seconds+j.lead)
	}
	slices.SortStableFunc(p.jobs, func(a, b *job) int { return cmp.Compare(b.rank, a.rank) })
	return p.jobs, nil
}

// addWaits has each job wait for those of the run's targets that targetsBefore lists for it, or for its package.
func (p *planner) addWaits() {
	for _, j := range p.jobs {
		for _, name := range targetsBefore[cmp.Or(j.dir, j.name)] {
			if earlier := p.shared["make "+name]; earlier != nil {
				j.after = append(j.after, earlier)
			}
		}
	}
}

func raiseRank(j *job, rank float64) {
	j.rank = max(j.rank, rank)
	for _, earlier := range j.after {
		raiseRank(earlier, rank+earlier.needs.seconds)
	}
}

func (p *planner) addPackage(pkg testPackage) {
	setUp := p.table.setUpOf(pkg.dir)
	room := min(max(batchSeconds, batchSetUps*setUp.processorSeconds()), longestBatch)
	var batch *job
	for _, test := range pkg.tests {
		if slices.Contains(splitTests, pkg.dir+" "+test) {
			p.addSplit(pkg, test)
			continue
		}
		if !p.selected.MatchString(test) {
			continue
		}
		j := p.testJob(pkg, test)
		short := j.needs.seconds < max(shortTest, shortSetUps*setUp.processorSeconds()) && !j.last
		if short && batch != nil && slices.Equal(batch.after, j.after) && batch.needs.seconds+j.needs.seconds <= setUp.seconds+room {
			batch.absorb(j)
			continue
		}
		j.needs.seconds += setUp.seconds
		j.needs.mib = max(j.needs.mib, setUp.mib)
		p.jobs = append(p.jobs, j)
		if short {
			batch = j
		}
		switch {
		case p.whole && pkg.dir == plantedPackage:
			j.lead = checkLead
		case p.whole && short && !systemPackages.MatchString(pkg.dir):
			j.lead = quickLead
		}
	}
}

// addSplit adds a job for each known subtest, and one for whatever else the test has.
func (p *planner) addSplit(pkg testPackage, test string) {
	var known []string
	for _, subtest := range p.table.subtests(pkg.dir, test) {
		known = append(known, strings.TrimPrefix(subtest, test+"/"))
		if p.selected.MatchString(subtest) {
			j := p.testJob(pkg, subtest)
			j.split = true
			p.jobs = append(p.jobs, j)
		}
	}
	if p.selected.MatchString(test) {
		rest := p.testJob(pkg, test)
		rest.split = true
		rest.needs = unknownSystemTest // It ends at once unless there is a new subtest.
		rest.argv = append(rest.argv, "-test.skip="+exactly(test)+"/"+exactly(known...))
		p.jobs = append(p.jobs, rest)
	}
}

// testJob returns a job for one test or subtest.
func (p *planner) testJob(pkg testPackage, test string) *job {
	parent, _, _ := strings.Cut(test, "/")
	race := usesRaceDetector(pkg.dir, parent)
	n := p.table.needsOf(pkg.dir, test)
	n.cores = max(n.cores, leastCores)
	if failsOnOneCore(pkg.dir, test) {
		n.cores = coresPerScenario
	}
	j := &job{name: pkg.dir + " " + test, dir: pkg.dir, tests: []string{test}, needs: n}
	j.last = slices.Contains(wedgingTests, pkg.dir+" "+parent)
	j.deadlines = keepsDeadlines(pkg.dir, test)
	j.large = hasLargeGuests(pkg.dir, test)
	// The timeout only catches a hang. A job's needs were measured with this -parallel, so it is the same on every machine.
	j.argv = []string{programPath(pkg.dir, race), "-test.v=test2json", "-test.paniconexit0", "-test.timeout=15m", "-test.parallel=4"}
	j.after = []*job{p.link(pkg.dir, race)}
	if p.setUp {
		for _, target := range targetsOf(pkg, parent) {
			j.after = append(j.after, p.target(target))
		}
	}
	return j
}

// absorb adds another job's test to j.
func (j *job) absorb(other *job) {
	j.tests = append(j.tests, other.tests...)
	j.name = fmt.Sprintf("%s %s and %d more", j.dir, j.tests[0], len(j.tests)-1)
	j.needs.seconds += other.needs.seconds
	j.needs.cores = max(j.needs.cores, other.needs.cores)
	j.needs.mib = max(j.needs.mib, other.needs.mib)
}

// runFlag selects exactly j's tests.
func (j *job) runFlag() string {
	if parent, subtest, isSubtest := strings.Cut(j.tests[0], "/"); isSubtest {
		return "-test.run=" + exactly(parent) + "/" + exactly(subtest)
	}
	return "-test.run=" + exactly(j.tests...)
}

// exactly returns a pattern that matches these names and no other.
func exactly(names ...string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, regexp.QuoteMeta(name))
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}

// once returns the job of this name, and adds it if it is new.
func (p *planner) once(name string, n needs, argv ...string) (j *job, isNew bool) {
	if j := p.shared[name]; j != nil {
		return j, false
	}
	j = &job{name: name, argv: argv, needs: n}
	p.shared[name] = j
	p.jobs = append(p.jobs, j)
	return j, true
}

func (p *planner) target(name string) *job {
	j, _ := p.once("make "+name, cmp.Or(targetNeeds[name], unknownTarget), "make", "--no-print-directory", "--jobs=8", name)
	return j
}

// compilation fills the go command's cache. Without it, the links would each compile the packages that they share.
// It passes even if a package does not compile, which only that package's link then reports.
func (p *planner) compilation(race bool) *job {
	j, _ := p.once("compile"+raceSuffix(race), compileNeeds, goCommand(race, "list", "-e", "-test", "-export", "-f={{/* */}}")...)
	return j
}

// link makes a package's test program.
func (p *planner) link(dir string, race bool) *job {
	argv := goCommand(race, "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", programPath(dir, race), "./"+dir)
	j, isNew := p.once("link"+raceSuffix(race)+" "+dir, linkNeeds, argv...)
	if isNew {
		compilation := p.compilation(race)
		compilation.argv = append(compilation.argv, "./"+dir)
		j.after = []*job{compilation}
	}
	return j
}

func goCommand(race bool, verb string, args ...string) []string {
	if race {
		return slices.Concat([]string{"env", "CGO_ENABLED=1", "go", verb, "-race"}, args)
	}
	return slices.Concat([]string{"go", verb}, args)
}

func raceSuffix(race bool) string {
	if race {
		return "-race"
	}
	return ""
}

// programPath ends as `go test` would name the program, since some tests look for their own processes.
func programPath(dir string, race bool) string {
	return filepath.Join(programsDir+raceSuffix(race), dir, filepath.Base(dir)+".test")
}
