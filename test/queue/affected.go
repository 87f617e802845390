package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Nearly every change reaches every system test, and those take half an hour. So `make test-affected` sorts the tests
// that a change reaches by how closely it does, and takes them in that order while its budget lasts.
// journal/test-affected.md says how many of the planted bugs that finds.

const (
	// defaultBudget is in processor seconds. It is under two minutes of the 22 cores that the queue keeps busy on 32.
	defaultBudget = 2400
	// longestAffected is the seconds that a test may take, unless its own function has changed.
	longestAffected = 130
)

// A closeness says how a change reaches a test. The lowest is the closest.
type closeness int

const (
	changedItself   closeness = iota // Such a test runs whatever it costs.
	aimedAtFile                      // It names a changed file, or catches a bug that test/planted has in one.
	inChangedFile                    // Its own file has changed, or names a changed one.
	inChangedFolder                  // Its package has changed.
	smoke                            // It is one of smokeTests.
	nearImporter                     // It is no system test, and imports a changed package itself.
	namesake                         // It is a system test that is named after a changed file or folder, or whose package imports one.
	farImporter                      // It is no system test. Each further import between it and the change adds one.
	// onlyByProgram is any other system test.
	onlyByProgram closeness = 1000
)

// reach returns the tests that a change can reach.
func (t *tree) reach(c change) map[test]closeness {
	reached := map[test]closeness{}
	note := func(found test, how closeness) {
		if earlier, ok := reached[found]; !ok || how < earlier {
			reached[found] = how
		}
	}
	t.reachByImports(c, note)
	t.reachByFiles(c, note)
	for _, bug := range t.planted {
		if bug.file == "" || slices.Contains(c.files, bug.file) {
			note(bug.catcher, aimedAtFile)
		}
	}
	for _, changed := range c.tests {
		note(changed, changedItself)
	}
	// Some of those functions are no tests.
	maps.DeleteFunc(reached, func(found test, _ closeness) bool { return !slices.Contains(t.testsOf(found.dir), found.name) })
	return reached
}

func (t *tree) testsOf(dir string) []string {
	if i := slices.IndexFunc(t.packages, func(p testPackage) bool { return p.dir == dir }); i >= 0 {
		return t.packages[i].tests
	}
	return nil
}

// changedPackages returns the packages whose code has changed, and those of which only the tests have.
func (t *tree) changedPackages(c change) (code, onlyTests []string) {
	for _, file := range c.files {
		if strings.HasSuffix(file, ".md") {
			continue
		}
		for prefix, dirs := range packagesOfOtherFiles {
			if strings.HasPrefix(file, prefix) {
				code = append(code, dirs...)
			}
		}
		switch dir := t.packageOf(file); {
		case file == "go.mod" || file == "go.sum":
			code = slices.AppendSeq(code, maps.Keys(t.imports))
		case dir == "":
		case strings.HasSuffix(file, "_test.go") || strings.Contains(file, "/testdata/"):
			onlyTests = append(onlyTests, dir)
		default:
			code = append(code, dir)
		}
	}
	return code, onlyTests
}

func (t *tree) reachByImports(c change, note func(test, closeness)) {
	code, onlyTests := t.changedPackages(c)
	distances := t.importers(code)
	programChanged := slices.ContainsFunc(slices.Collect(maps.Keys(distances)), programs.MatchString)
	for _, p := range t.packages {
		distance, imported := distances[p.dir]
		for _, dir := range t.testImports[p.dir] {
			if d, ok := distances[dir]; ok && (!imported || d+1 < distance) {
				distance, imported = d+1, true
			}
		}
		var how closeness
		switch system := systemPackages.MatchString(p.dir); {
		case imported && distance == 0 || slices.Contains(onlyTests, p.dir):
			how = inChangedFolder
		case system && distances[p.dir] == 1:
			how = namesake
		case system && (imported || programChanged):
			how = onlyByProgram
			t.reachSystemTests(p, c, note)
		case imported && distance == 1:
			how = nearImporter
		case imported:
			how = farImporter + closeness(distance)
		default:
			continue
		}
		for _, name := range p.tests {
			note(test{p.dir, name}, how)
		}
	}
}

// reachSystemTests notes the tests of a system package that are more likely than the rest to meet a change.
func (t *tree) reachSystemTests(p testPackage, c change, note func(test, closeness)) {
	var words []string
	for _, file := range c.files {
		if strings.HasSuffix(file, ".go") && !strings.HasSuffix(file, "_test.go") {
			words = append(words, filepath.Base(filepath.Dir(file)), strings.TrimSuffix(filepath.Base(file), ".go"))
		}
	}
	for _, name := range p.tests {
		found := test{p.dir, name}
		if slices.Contains(smokeTests, found.String()) {
			note(found, smoke)
		}
		if containsAny(wordsOf(found), words) {
			note(found, namesake)
		}
	}
}

var wordOfName = regexp.MustCompile(`[A-Z][a-z0-9]+`)

// wordsOf returns the name of a test's folder, and the words of its own name, with and without a final s.
func wordsOf(found test) []string {
	words := []string{filepath.Base(found.dir)}
	for _, word := range wordOfName.FindAllString(strings.TrimPrefix(found.name, "Test"), -1) {
		singular := strings.TrimSuffix(strings.ToLower(word), "s")
		words = append(words, singular, singular+"s")
	}
	return words
}

// reachByFiles notes the tests of changed files, and those that name a changed file, such as their script or a document.
func (t *tree) reachByFiles(c change, note func(test, closeness)) {
	var names []string
	for _, file := range c.files {
		if !strings.HasSuffix(file, ".go") {
			names = append(names, regexp.QuoteMeta(strings.ToValidUTF8(filepath.Base(file), "?")))
		}
	}
	mention := regexp.MustCompile(`["/ ](` + strings.Join(names, "|") + ")[\"`]")
	for path, file := range t.testFiles {
		mentions := names != nil && mention.MatchString(file.text)
		if !mentions && !slices.Contains(c.files, path) {
			continue
		}
		for name, text := range file.functions {
			note(test{filepath.Dir(path), name}, inChangedFile)
			if mentions && mention.MatchString(text) {
				note(test{filepath.Dir(path), name}, aimedAtFile)
			}
		}
	}
}

// A selection divides the tests that a change reaches.
type selection struct {
	chosen, leftOut []test
	cost            float64 // cost is the processor seconds of the chosen ones.
}

// choose takes the closest tests first, and of those the cheapest.
func choose(reached map[test]closeness, known table, budget float64) (s selection) {
	cost := func(t test) float64 { return known.needsOf(t.dir, t.name).processorSeconds() }
	byPromise := func(a, b test) int {
		return cmp.Or(cmp.Compare(reached[a], reached[b]), cmp.Compare(cost(a), cost(b)), cmp.Compare(a.String(), b.String()))
	}
	paid := map[string]bool{}
	for _, t := range slices.SortedFunc(maps.Keys(reached), byPromise) {
		price := cost(t)
		if !paid[t.dir] {
			price += linkNeeds.processorSeconds() + known.setUpOf(t.dir).processorSeconds()
		}
		fits := known.needsOf(t.dir, t.name).seconds <= longestAffected && s.cost+price <= budget
		// The scenarios, and the tests that can wedge the machine, would each add a phase to the run.
		runsApart := keepsDeadlines(t.dir, t.name) || slices.Contains(wedgingTests, t.String()) && reached[t] != changedItself
		if runsApart || !fits && reached[t] != changedItself {
			s.leftOut = append(s.leftOut, t)
			continue
		}
		s.chosen = append(s.chosen, t)
		s.cost += price
		paid[t.dir] = true
	}
	return s
}

// narrow returns the packages with only the chosen tests, and with all those of plantedPackage, which any change can break.
func (s selection) narrow(packages []testPackage) (narrowed []testPackage) {
	for _, p := range packages {
		p.tests = slices.DeleteFunc(slices.Clone(p.tests), func(name string) bool {
			return p.dir != plantedPackage && !slices.Contains(s.chosen, test{p.dir, name})
		})
		narrowed = append(narrowed, p)
	}
	return narrowed
}

// summary says how many tests of each package were left out.
func (s selection) summary() string {
	if len(s.leftOut) == 0 {
		return "No test that the change can reach was left out.\n"
	}
	counts := map[string]int{}
	for _, t := range s.leftOut {
		counts[t.dir]++
	}
	var parts []string
	for _, dir := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", dir, counts[dir]))
	}
	return fmt.Sprintf("Left out for want of time: %d tests that the change can reach. %s names them, the closest first, "+
		"and `make test` runs them.\nThey are in %s.\n", len(s.leftOut), leftOutPath, strings.Join(parts, ", "))
}

// list names each test that was left out.
func (s selection) list() []byte {
	var text []byte
	for _, t := range s.leftOut {
		text = fmt.Appendln(text, t)
	}
	return text
}
