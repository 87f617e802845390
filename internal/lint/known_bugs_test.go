package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const bugID = `[A-Z]{2,3}-\d+`

var (
	// bugMark matches a call of package knownbug, a script that is played, and a line of a table of cases that are expected to fail.
	bugMark = regexp.MustCompile(`(?m)(?:(?:knownbug\.\w+|\tplay|\tplayHeavy)\(t, |^\t"[a-z-]+": +)"(` + bugID + `)"`)
	// bugRow matches a row of the known issues, and captures its first and last cells.
	bugRow       = regexp.MustCompile(`(?m)^\| (` + bugID + `) \|.*\| (.+) \|$`)
	testInCell   = regexp.MustCompile("`(Test\\w+)")
	testFunction = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	playedScript = regexp.MustCompile(`"([\w/]+\.py)[" ]`)
	// scriptsEnd tells a script from the rigs and guests beside it.
	scriptsEnd = regexp.MustCompile(`(?m)^ *(rig\.)?main\(test\)$`)
	anyBug     = regexp.MustCompile(`\b(` + bugID + `)\b`)
)

func textOf(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// captures returns what a pattern's first group captures in a text.
func captures(pattern *regexp.Regexp, text string) map[string]bool {
	found := map[string]bool{}
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found[match[1]] = true
	}
	return found
}

func TestTheKnownIssuesAreTheMarkedBugs(t *testing.T) {
	var source strings.Builder
	for _, path := range sourceFiles(t) {
		if strings.HasSuffix(path, "_test.go") {
			source.WriteString(textOf(t, path))
		}
	}
	marked, tests := captures(bugMark, source.String()), captures(testFunction, source.String())

	listed := map[string]bool{}
	for _, row := range bugRow.FindAllStringSubmatch(textOf(t, "../../docs/known-issues.md"), -1) {
		id, named := row[1], captures(testInCell, row[2])
		switch {
		case listed[id]:
			t.Errorf("known-issues.md lists %s twice", id)
		case len(named) > 0 && !marked[id]:
			t.Errorf("known-issues.md names a test for %s, but no test is marked with it", id)
		case len(named) == 0 && marked[id]:
			t.Errorf("a test is marked with %s, but its row in known-issues.md names none", id)
		case len(named) == 0:
			t.Errorf("known-issues.md lists %s, but no test is marked with it", id)
		}
		listed[id] = true
		for test := range named {
			if !tests[test] {
				t.Errorf("known-issues.md names %s for %s, but there is no such test", test, id)
			}
		}
	}
	for id := range marked {
		if !listed[id] {
			t.Errorf("a test is marked with %s, but known-issues.md does not list that", id)
		}
	}
}

func TestTheReadmeNamesEachKnownBug(t *testing.T) {
	_, section, _ := strings.Cut(textOf(t, "../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	named, listed := captures(anyBug, section), captures(bugRow, textOf(t, "../../docs/known-issues.md"))
	for id := range listed {
		if !named[id] {
			t.Errorf("the README's known issues lack %s", id)
		}
		delete(named, id)
	}
	for id := range named {
		t.Errorf("the README's known issues name %s, but known-issues.md does not list that", id)
	}
}

func TestTheScriptsOfKnownIssuesAreThoseThatArePlayed(t *testing.T) {
	const testdata = "../../test/knownissues/testdata/"
	played := captures(playedScript, textOf(t, "../../test/knownissues/issues_test.go"))
	scripts, _ := filepath.Glob(testdata + "*.py") // Only a bad pattern is an error.
	inFolders, _ := filepath.Glob(testdata + "*/*.py")
	for _, file := range inFolders {
		if scriptsEnd.MatchString(textOf(t, file)) {
			scripts = append(scripts, file)
		}
	}
	for _, script := range scripts {
		name := strings.TrimPrefix(script, testdata)
		if !played[name] {
			t.Errorf("no test plays %s", script)
		}
		delete(played, name)
	}
	for script := range played {
		t.Errorf("test/knownissues plays %s, which does not exist", script)
	}
}
