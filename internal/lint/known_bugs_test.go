package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	// bugMark matches a call of package knownbug, and a line of a table of cases that are expected to fail.
	bugMark = regexp.MustCompile(`(?m)(?:knownbug\.(?:Open|Expect)\(t, |^\t"[a-z-]+": +)"([A-Z]{3}-\d+)"`)
	bugID   = regexp.MustCompile(`[A-Z]{3}-\d+`)
)

// markedBugs returns the ids of the bugs that have a test which is expected to fail.
func markedBugs(t *testing.T) map[string]bool {
	marked := map[string]bool{}
	for _, folder := range []string{"client", "cmd", "internal", "test"} {
		err := filepath.WalkDir(filepath.Join("../..", folder), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, mark := range bugMark.FindAllSubmatch(source, -1) {
				marked[string(mark[1])] = true
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return marked
}

func TestTheKnownIssuesAreTheMarkedBugs(t *testing.T) {
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	unlisted := markedBugs(t)
	for line := range strings.Lines(string(page)) {
		firstCell, _, isRow := strings.Cut(line, " | ")
		if !isRow {
			continue
		}
		for _, id := range bugID.FindAllString(firstCell, -1) {
			if !unlisted[id] {
				t.Errorf("docs/known-issues.md lists %s, but no test is marked with it, or it is listed twice", id)
			}
			delete(unlisted, id)
		}
	}
	for id := range unlisted {
		t.Errorf("a test is marked with %s, but docs/known-issues.md does not list that", id)
	}
}
