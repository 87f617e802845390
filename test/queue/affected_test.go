package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// checkout returns a repository whose branch "work" has left main, with changes of every kind. Main has gone on meanwhile.
func checkout(t *testing.T, last string) string {
	const script = `
		git init -q -b main; mkdir p; echo built >.gitignore; echo text >moved; echo text >"a name"
		printf 'package p\nfunc TestSame() {}\nfunc TestEdited() {}\n' >p/p_test.go
		git add .; git commit -qm first; git branch work
		touch theirs; git add .; git commit -qm theirs
		git checkout -q work; git mv moved committed; git commit -qm ours
		echo more >>"a name"; touch untracked built
		printf 'package p\nfunc TestNew() {}\nfunc TestSame() {}\nfunc TestEdited() { edit() }\n' >p/p_test.go
	`
	cmd := exec.Command("sh", "-ec", script+last)
	cmd.Dir = t.TempDir()
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_AUTHOR_NAME=a", "GIT_COMMITTER_NAME=a", "EMAIL=a@localhost"}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return cmd.Dir
}

func TestAChangeIsAllThatDiffersFromTheBase(t *testing.T) {
	t.Parallel()
	const uncommitted, all = "a name,p/p_test.go,untracked", "a name,committed,moved,p/p_test.go,untracked"
	for name, c := range map[string]struct{ prepare, named, base, files string }{
		"a remote":     {"git update-ref refs/remotes/origin/main main; git branch -f main work", "", "origin/main", all},
		"no remote":    {"", "", "main", all},
		"no main":      {"git branch -qD main", "", "HEAD", uncommitted},
		"a named base": {"", "work", "work", uncommitted},
	} {
		got, err := readChange(t.Context(), checkout(t, c.prepare), c.named)
		rig.Check(t, err)
		rig.Equal(t, name+": the base", got.base, c.base)
		rig.Equal(t, name+": the files", strings.Join(slices.Sorted(slices.Values(got.files)), ","), c.files)
		rig.Equal(t, name+": the tests", namesOf(got.tests), "TestEdited TestNew")
	}
	if _, err := readChange(t.Context(), checkout(t, ""), "mian"); err == nil || !strings.Contains(err.Error(), "mian") {
		t.Errorf("a base that does not exist: got %v", err)
	}
}

func TestAFileThatDoesNotParseIsLeftToTheCompiler(t *testing.T) {
	t.Parallel()
	const whole = "package p\nfunc TestA(t *T) { if x { y(`z`) } }\nfunc TestB() {}\n"
	for end := range len(whole) {
		for name, text := range functionsIn(whole[:end]) {
			if !strings.Contains(whole, text) {
				t.Errorf("%s in %q: got %q", name, whole[:end], text)
			}
		}
	}
}

func namesOf(tests []test) string {
	var names []string
	for _, found := range tests {
		names = append(names, found.name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

// smallTree has a chain of imports from cmd/torpor to internal/leaf, and a package beside it.
func smallTree() *tree {
	const scripts = `package scripts
		func TestScript() { run("cut.py") }
		func TestOtherScript() { run("shortcut.py") }`
	return &tree{
		packages: []testPackage{
			{dir: "internal/leaf", tests: []string{"TestLeaf", "TestLong"}},
			{dir: "internal/near", tests: []string{"TestNear"}},
			{dir: "internal/far", tests: []string{"TestFar"}},
			{dir: "internal/beside", tests: []string{"TestBeside"}},
			{dir: "test", tests: []string{"TestStorage", "TestForksWake", "TestAimed", "TestAny"}},
			{dir: "test/faults", tests: []string{"TestScenarios"}},
			{dir: "test/scripts", tests: []string{"TestScript", "TestOtherScript"}},
		},
		imports: map[string][]string{
			"internal/leaf": nil, "internal/beside": nil, "test": nil, "test/faults": nil, "test/scripts": nil,
			"internal/near": {"internal/leaf"}, "internal/far": {"internal/near"}, "cmd/torpor": {"internal/far"},
		},
		testFiles: map[string]testFile{"test/scripts/a_test.go": {scripts, functionsIn(scripts)}},
		planted:   []plantedBug{{"internal/leaf/fork.go", test{"test", "TestAimed"}}},
	}
}

func TestTheClosestTestsAreChosenAndTheRestAreNamed(t *testing.T) {
	t.Parallel()
	known := table{}
	for _, p := range smallTree().packages {
		for _, name := range p.tests {
			known[p.dir+" "+name] = needs{seconds: 100, cores: 1}
		}
	}
	known["internal/leaf TestLong"] = needs{seconds: longestAffected + 1, cores: 1}
	of := func(file string, tests ...test) change { return change{files: []string{file}, tests: tests} }
	for name, c := range map[string]struct {
		change       change
		room         float64 // room is how many tests the budget holds.
		chosen, left string
	}{
		"code, with all the time": {of("internal/leaf/fork.go"), 99,
			"TestAimed TestLeaf TestStorage TestNear TestForksWake TestFar TestAny TestOtherScript TestScript", "TestLong TestScenarios"},
		"code, with little": {of("internal/leaf/fork.go"), 3.5,
			"TestAimed TestLeaf TestStorage", "TestLong TestNear TestForksWake TestFar TestAny TestOtherScript TestScenarios TestScript"},
		"code that nothing imports": {of("internal/beside/page.html"), 99, "TestBeside", ""},
		"a long test, with no time": {of("internal/leaf/a_test.go", test{"internal/leaf", "TestLong"}, test{"internal/leaf", "helper"}), 0,
			"TestLong", "TestLeaf"},
		"a script":                {of("test/scripts/testdata/cut.py"), 1.5, "TestScript", "TestOtherScript"},
		"a document":              {of("internal/leaf/README.md"), 99, "", ""},
		"a name that is no UTF-8": {of("notes/\xff(.txt"), 99, "", ""},
		"nothing":                 {change{}, 99, "", ""},
	} {
		s := choose(smallTree().reach(c.change), known, 100*c.room)
		var chosen []string
		for _, found := range s.chosen {
			chosen = append(chosen, found.name)
		}
		rig.Equal(t, name+": chosen", strings.Join(chosen, " "), c.chosen)
		rig.Equal(t, name+": left out", namesOf(s.leftOut), strings.Join(slices.Sorted(strings.FieldsSeq(c.left)), " "))
		rig.Equal(t, name+": lines of the list", strings.Count(string(s.list()), "\n"), len(s.leftOut))
		var planned []test
		for _, p := range s.narrow(smallTree().packages) {
			for _, name := range p.tests {
				planned = append(planned, test{p.dir, name})
			}
		}
		rig.Equal(t, name+": planned", namesOf(planned), namesOf(s.chosen))
	}
}

// The figures that this logs are in journal/test-affected.md. Those without test/planted's own list say how other bugs would fare.
func TestAChangeToAPlantedBugsFileChoosesItsTest(t *testing.T) {
	t.Chdir(rig.Root)
	known, err := readTable(tablePath)
	rig.Check(t, err)
	packages, err := listPackages(t.Context(), nil)
	rig.Check(t, err)
	source, err := readTree(t.Context(), packages)
	rig.Check(t, err)
	blind := *source
	blind.planted = nil

	catchers := map[string][]test{}
	for _, bug := range source.planted {
		if bug.file != "" && bug.catcher.dir != "" { // TestEveryBugStillApplies reports the others.
			catchers[bug.file] = append(catchers[bug.file], bug.catcher)
		}
	}
	var bugs, found, foundBlind int
	for file, tests := range catchers {
		c := change{files: []string{file}}
		chosen, chosenBlind := choose(source.reach(c), known, defaultBudget).chosen, choose(blind.reach(c), known, defaultBudget).chosen
		for _, catcher := range tests {
			bugs++
			if slices.Contains(chosen, catcher) {
				found++
			} else {
				t.Logf("a change to %s leaves out %s", file, catcher)
			}
			if slices.Contains(chosenBlind, catcher) {
				foundBlind++
			} else {
				t.Logf("without the list, a change to %s leaves out %s", file, catcher)
			}
		}
	}
	t.Logf("of %d bugs, %d have their test chosen, and %d without the list", bugs, found, foundBlind)
	if found <= bugs*95/100 { // The rest are scenarios, or too long.
		t.Error("that is too few")
	}
}

func TestTheRulesNameFoldersThatExist(t *testing.T) {
	t.Parallel()
	for prefix, dirs := range packagesOfOtherFiles {
		for _, path := range append([]string{prefix}, dirs...) {
			_, err := os.Stat(filepath.Join(rig.Root, path))
			rig.Check(t, err)
		}
	}
}
