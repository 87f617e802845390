package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

// play runs jobs that take no time, and calls check while each has just begun. Jobs whose names begin with "bad" fail.
func play(c capacity, short load, jobs []*job, check func(running []*job)) (results []result) {
	q := &queue{capacity: c, shortages: func(float64) load { return short }}
	q.execute = func(j *job) result {
		if strings.HasPrefix(j.name, "bad") {
			return result{job: j, err: errors.New("exit status 1")}
		}
		return result{job: j}
	}
	q.finished = func(r result) {
		check(append(slices.Clone(q.running), r.job))
		results = append(results, r)
	}
	q.run(jobs)
	return results
}

func TestJobsFillTheMachineAndNoMore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		job    job
		short  load
		atOnce int
	}{
		"cores":                       {job{needs: needs{cores: 3}}, load{}, 2},
		"RAM":                         {job{needs: needs{cores: 1, mib: 300}}, load{}, 3},
		"scenarios":                   {job{needs: needs{cores: 1}, deadlines: true}, load{}, 2},
		"tests on a busy machine":     {job{tests: []string{"T"}}, load{cores: true}, 1},
		"scenarios on a busy machine": {job{tests: []string{"T"}, deadlines: true}, load{cores: true}, 2},
		"little RAM available":        {job{}, load{ram: true}, 1},
		"larger than the machine":     {job{needs: needs{cores: 20}}, load{}, 1},
	} {
		var jobs []*job
		for range 10 {
			jobs = append(jobs, new(c.job))
		}
		most := 0
		results := play(capacity{cores: 8, mib: 1000}, c.short, jobs, func(running []*job) { most = max(most, len(running)) })
		rig.Equal(t, name+": jobs at once", most, c.atOnce)
		rig.Equal(t, name+": results", len(results), len(jobs))
	}
}

func TestAFailureStopsOnlyTheJobsThatNeedIt(t *testing.T) {
	t.Parallel()
	build := &job{name: "bad build"}
	link := &job{name: "link", after: []*job{build}}
	jobs := []*job{{name: "wedge", last: true}, {name: "test", after: []*job{link}}, link, build, {name: "other"}}
	results := play(capacity{cores: 8}, load{}, jobs, func(running []*job) {
		if slices.Contains(running, jobs[0]) && len(running) > 1 {
			t.Error("the last job ran beside others")
		}
	})
	rig.Equal(t, "results", len(results), len(jobs))
	rig.Equal(t, "the last job", results[len(results)-1].job.name, "wedge")
	for _, r := range results {
		rig.Equal(t, r.job.name+" failed", r.failed(), r.job.name != "other" && r.job.name != "wedge")
	}
}

func TestLightScenariosTakeThePlacesThatLargeOnesMayNot(t *testing.T) {
	t.Parallel()
	var jobs []*job
	for i := range 12 {
		jobs = append(jobs, &job{deadlines: true, large: i < 6})
	}
	most, large := 0, 0
	play(capacity{cores: 32}, load{}, jobs, func(running []*job) {
		most = max(most, len(running))
		large = max(large, len(slices.DeleteFunc(running, func(j *job) bool { return !j.large })))
	})
	rig.Equal(t, "the most scenarios at once", most, 8)
	rig.Equal(t, "the most large ones at once", large, 4)
}

func TestScenariosRunBesideEachOtherAndNothingElse(t *testing.T) {
	t.Parallel()
	link := &job{name: "link"}
	jobs := []*job{{name: "scenario", deadlines: true}, {name: "scenario", deadlines: true}, {name: "test", after: []*job{link}}, link}
	var together []string
	play(capacity{cores: 8}, load{}, jobs, func(running []*job) {
		var names []string
		for _, j := range running {
			names = append(names, j.name)
		}
		together = append(together, strings.Join(names, "+"))
	})
	rig.Equal(t, "what ran", strings.Join(together, ", "), "link, test, scenario+scenario, scenario")
}

func TestEachTestIsPlannedOnceAndTheLongestFirst(t *testing.T) {
	t.Parallel()
	packages := []testPackage{
		{dir: "internal/registry/server", tests: []string{"TestA", "TestManyActors", "TestB", "TestLong", "TestNew"}},
		{dir: "test/faults", tests: []string{"TestScenarios"}},
	}
	known := table{
		"internal/registry/server TestA":          {seconds: 1},
		"internal/registry/server TestB":          {seconds: 1},
		"internal/registry/server TestManyActors": {seconds: 3},
		"internal/registry/server TestLong":       {seconds: 500},
		"internal/registry/server TestGone":       {seconds: 900},
		"test/faults TestScenarios/kill":          {seconds: 100},
	}
	jobs, err := planner{table: known, selected: regexp.MustCompile("")}.plan(packages)
	rig.Check(t, err)
	var got []string
	for _, j := range jobs {
		if j.tests != nil {
			got = append(got, strings.Join(slices.Concat([]string{j.after[0].name, j.runFlag()}, j.argv[5:]), " "))
		}
	}
	rig.Equal(t, "the jobs", strings.Join(got, "\n"), strings.Join([]string{
		"link-race internal/registry/server -test.run=^(TestLong)$",
		"link test/faults -test.run=^(TestScenarios)$/^(kill)$",
		"link test/faults -test.run=^(TestScenarios)$ -test.skip=^(TestScenarios)$/^(kill)$",
		"link-race internal/registry/server -test.run=^(TestB|TestNew)$",
		"link internal/registry/server -test.run=^(TestManyActors)$",
		"link-race internal/registry/server -test.run=^(TestA)$",
	}, "\n"))
}

// planned returns the jobs of tests, in their order, each as its tests' names and its seconds.
func planned(t *testing.T, p planner, packages ...testPackage) string {
	p.selected = regexp.MustCompile("")
	jobs, err := p.plan(packages)
	rig.Check(t, err)
	var got []string
	for _, j := range jobs {
		if j.tests != nil {
			got = append(got, fmt.Sprint(strings.Join(j.tests, "+"), " ", j.needs.seconds))
		}
	}
	return strings.Join(got, ", ")
}

func TestTestsShareADearSetUp(t *testing.T) {
	t.Parallel()
	pkg := testPackage{dir: "test/agent", tests: []string{"TestA", "TestLong", "TestNew", "TestB", "TestC"}}
	known := table{"test/agent TestA": {seconds: 20}, "test/agent TestLong": {seconds: 100}}
	known["test/agent TestB"], known["test/agent TestC"] = needs{seconds: 70}, needs{seconds: 55}
	rig.Equal(t, "with no set-up", planned(t, planner{table: known}, pkg), "TestLong 100, TestB 70, TestNew 60, TestC 55, TestA 20")
	known["test/agent TestMain"] = needs{seconds: 20, cores: 2}
	rig.Equal(t, "with one of 20 s", planned(t, planner{table: known}, pkg), "TestA+TestNew+TestB 170, TestLong 120, TestC 75")
}

func TestAWholeRunBeginsWithTheChecksAndTheQuickTests(t *testing.T) {
	t.Parallel()
	packages := []testPackage{
		{dir: "test", tests: []string{"TestLongest", "TestSystem"}},
		{dir: "client", tests: []string{"TestQuick", "TestSlow"}},
		{dir: plantedPackage, tests: []string{"TestApplies"}},
	}
	known := table{
		"test TestLongest": {seconds: 300}, "test TestSystem": {seconds: 60},
		"client TestQuick": {seconds: 1}, "client TestSlow": {seconds: 30}, "test/planted TestApplies": {seconds: 2},
	}
	rig.Equal(t, "a whole run", planned(t, planner{table: known, whole: true}, packages...),
		"TestApplies 2, TestLongest 300, TestQuick 1, TestSystem 60, TestSlow 30")
	rig.Equal(t, "a part", planned(t, planner{table: known}, packages...),
		"TestLongest 300, TestSystem 60, TestSlow 30, TestApplies 2, TestQuick 1")
}

func TestTheLintWaitsOnlyForBuildsThatTheTestsNeed(t *testing.T) {
	t.Parallel()
	for dir, want := range map[string]int{"client": 0, "test": 2} {
		packages := []testPackage{{dir: dir, tests: []string{"T"}}, {dir: "internal/lint", tests: []string{"T"}}}
		jobs, err := planner{selected: regexp.MustCompile(""), setUp: true, lint: true}.plan(packages)
		rig.Check(t, err)
		for _, name := range []string{"make lint", "internal/lint T"} {
			after := jobs[slices.IndexFunc(jobs, func(j *job) bool { return j.name == name })].after
			targets := slices.DeleteFunc(after, func(j *job) bool { return !strings.HasPrefix(j.name, "make ") })
			rig.Equal(t, "the targets before "+name+", with a test in "+dir, len(targets), want)
		}
	}
}

// ended returns the result of a job for TestA and TestB, whose program has printed these lines and exited with 0.
func ended(t *testing.T, lines ...string) result {
	r := result{job: &job{name: "the job", dir: "p", tests: []string{"TestA", "TestB"}}, used: needs{9, 2, 100}}
	r.log = filepath.Join(t.TempDir(), "log")
	text := regexp.MustCompile(`(?m)^(===|---|PASS)`).ReplaceAllString(strings.Join(lines, "\n")+"\nPASS\n", "\x16$1")
	rig.Check(t, os.WriteFile(r.log, []byte(text), 0o600))
	r.readEvents()
	return r
}

const (
	passOfA    = "=== RUN   TestA\n    a_test.go:1: all is well\n--- PASS: TestA (1.00s)"
	passOfB    = "=== RUN   TestB\n=== RUN   TestB/x\n--- PASS: TestB/x (4.00s)\n--- PASS: TestB (0.00s)"
	failureOfB = "=== RUN   TestB\n    b_test.go:1: got 1, want 2\n--- FAIL: TestB (2.00s)"
)

func TestTheRunPassesOnlyIfEachTestPassedOnce(t *testing.T) {
	t.Parallel()
	for want, lines := range map[string][]string{
		"2 passed, 0 failed":               {passOfA, passOfB},
		"TestB ran to its end 0 times":     {passOfA},
		"TestA ran to its end 2 times":     {passOfA, passOfA, passOfB},
		"got 1, want 2\n--- FAIL: TestB (": {passOfA, failureOfB},
	} {
		var out strings.Builder
		result := ended(t, lines...)
		r := newReport(&out, []*job{result.job}, time.Now())
		r.add(result)
		rig.Equal(t, want+": a failure is named at once", strings.Contains(out.String(), "\nFAILED: "), want != "2 passed, 0 failed")
		passed := r.conclude("") == nil
		rig.Equal(t, want+": the run passed", passed, want == "2 passed, 0 failed")
		rig.Equal(t, want+": the package passed", strings.Contains(out.String(), "\nok  \t"+module+"/p\t"), passed)
		if !strings.Contains(out.String(), want) || strings.Contains(out.String(), "all is well") {
			t.Errorf("want %q, and no output of a test that passed, in:\n%s", want, &out)
		}
	}
}

func TestTheTableLearnsOnlyFromJobsThatPassed(t *testing.T) {
	t.Parallel()
	old := table{"p TestA": {50, 1, 10}, "p TestGone": {1, 1, 1}}
	for want, measured := range map[string]table{
		"p TestA 1 2.0 100\np TestB 4 2.0 100\n":                     old.updated([]result{ended(t, passOfA, passOfB)}, true),
		"p TestA 1 2.0 100\np TestB 4 2.0 100\np TestGone 1 1.0 1\n": old.updated([]result{ended(t, passOfA, passOfB)}, false),
		"p TestA 50 1.0 10\n":                                        old.updated([]result{ended(t, passOfA, failureOfB)}, true),
	} {
		path := filepath.Join(t.TempDir(), "needs.txt")
		rig.Check(t, measured.write(path))
		text, err := os.ReadFile(path)
		rig.Check(t, err)
		rig.Equal(t, "the file", string(text), tableHead+want)
		read, err := readTable(path)
		rig.Check(t, err)
		rig.Equal(t, "what is read back", read["p TestA"], measured["p TestA"])
	}
}

func TestAFailedJobAddsTheRowsOfItsTestsThatPassed(t *testing.T) {
	t.Parallel()
	got := table{}.updated([]result{ended(t, passOfA, failureOfB)}, true)
	rig.Equal(t, "the table", fmt.Sprint(got), fmt.Sprint(table{"p TestA": {1, 2, 100}}))
}

func TestASkipIsNoMeasurement(t *testing.T) {
	t.Parallel()
	results := []result{ended(t, "=== RUN   TestA\n--- SKIP: TestA (0.00s)", "=== RUN   TestB\n--- SKIP: TestB (0.00s)")}
	old := table{"p TestA": {50, 1, 10}}
	rig.Equal(t, "the table", fmt.Sprint(old.updated(results, true)), fmt.Sprint(old))
}

func TestTheTableHasTheQuickestSetUpOfAJobThatPassed(t *testing.T) {
	t.Parallel()
	after := func(setUp float64, lines ...string) result {
		r := ended(t, lines...)
		r.setUp = needs{seconds: setUp}
		return r
	}
	for want, results := range map[float64][]result{
		5:  {after(7, passOfA, passOfB), after(5, passOfA, passOfB), after(4, passOfA, failureOfB), after(6, passOfA, passOfB)},
		30: {after(4, passOfA, failureOfB)},
		0:  {after(1, passOfA, passOfB)},
	} {
		rig.Equal(t, "the set-up", table{"p TestMain": {seconds: 30}}.updated(results, true).setUpOf("p").seconds, want)
	}
}

func TestTheRulesNameTestsThatExist(t *testing.T) {
	t.Parallel()
	packages, err := listPackages(t.Context(), []string{module + "/..."})
	rig.Check(t, err)
	for _, name := range slices.Concat(countingTests, splitTests, wedgingTests, smokeTests) {
		dir, test, _ := strings.Cut(name, " ")
		if !slices.ContainsFunc(packages, func(p testPackage) bool { return p.dir == dir && slices.Contains(p.tests, test) }) {
			t.Errorf("rules.go names %s, which is no test", name)
		}
	}
}

func TestASecondRunInOneFolderIsRefused(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "test")
	rig.Check(t, lockUntilExit(dir))
	if err := lockUntilExit(dir); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("got %v, want a refusal that names the other run", err)
	}
}

// A test without a row runs alone and pays for its own set-up. The table once lacked a fifth of them, and nobody noticed.
func TestTheTableHasNearlyEveryTest(t *testing.T) {
	t.Parallel()
	known, err := readTable(filepath.Join(rig.Root, tablePath))
	rig.Check(t, err)
	packages, err := listPackages(t.Context(), []string{module + "/..."})
	rig.Check(t, err)
	all, missing := 0, 0
	for _, p := range packages {
		for _, name := range p.tests {
			all++
			if _, ok := known[p.dir+" "+name]; !ok {
				missing++
			}
		}
	}
	if missing > all*5/100 {
		t.Errorf("%s lacks %d of %d tests, which is over 5%%: run make test TESTS=-record, or that with their packages", tablePath, missing, all)
	}
}
