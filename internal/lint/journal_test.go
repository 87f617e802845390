package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const journalFolder = "../../journal"

var (
	titleLine  = regexp.MustCompile(`^# \S[^\n]*$`)
	statusLine = regexp.MustCompile(`^\d{4}-\d\d-\d\d\. Status: \S`)

	// A summary is ordinary text, and not a heading, a table, a list or a command.
	summaryStart = regexp.MustCompile(`^[^#|\s-]`)
	commandStart = regexp.MustCompile(`^ {4}\S`)
)

// missingFromHead names the first part that the top of a journal entry lacks. It returns "" if all are there.
func missingFromHead(entry string) string {
	parts := []struct {
		name    string
		pattern *regexp.Regexp
	}{
		{"a title", titleLine},
		{`a line "YYYY-MM-DD. Status: ..."`, statusLine},
		{"a summary", summaryStart},
		{"an indented command to rerun", commandStart},
	}
	paragraphs := strings.Split(entry, "\n\n")
	for i, part := range parts {
		if i >= len(paragraphs) || !part.pattern.MatchString(paragraphs[i]) {
			return part.name
		}
	}
	return ""
}

func TestEachJournalEntryHasAHeadAndIsListed(t *testing.T) {
	index, err := os.ReadFile(filepath.Join(journalFolder, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	paths, err := filepath.Glob(filepath.Join(journalFolder, "*.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		name := filepath.Base(path)
		if name == "README.md" {
			continue
		}
		entry, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if missing := missingFromHead(string(entry)); missing != "" {
			t.Errorf("journal/%s lacks %s at its top. journal/README.md gives the four parts, each a paragraph", name, missing)
		}
		if !strings.Contains(string(index), "]("+name+")") {
			t.Errorf("journal/%s is not listed in journal/README.md", name)
		}
	}
}

func TestTheJournalCheckNoticesEachMissingPart(t *testing.T) {
	parts := []string{"# Title", "2027-01-05. Status: in use.", "The problem.\nThe choice.\nThe cost.", "    make test", "## The problem"}
	if missing := missingFromHead(strings.Join(parts, "\n\n")); missing != "" {
		t.Errorf("a whole head is said to lack %s", missing)
	}
	for i, part := range parts[:4] {
		rest := slices.Delete(slices.Clone(parts), i, i+1)
		if missingFromHead(strings.Join(rest, "\n\n")) == "" {
			t.Errorf("a head without %q was accepted", part)
		}
	}
}
