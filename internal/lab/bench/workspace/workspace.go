// Package workspace is the guest of `torpor bench workspace`, and the model that checks its answers.
//
// The guest runs unmodified tools on a real project. Each edit adds a note with a new random name to one source
// file, and sends only that line to the language server. The language server, git, rg, the compiler and the test
// run must then each print exactly the notes made so far. So a lost write to a file or to memory shows in the output.
package workspace

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// Guest is a Python program. It needs the files that `make workspace-rootfs` makes.
//
//go:embed guest.py
var Guest []byte

// Kinds are the projects. An actor works on one of them.
var Kinds = []string{"typescript", "python", "cpp"}

// These are the tools.
const (
	Echo   = "echo"   // a shell that does nothing else
	Git    = "git"    // git status and git diff
	Search = "search" // rg over a few thousand files
	Edit   = "edit"   // an edit, and then a hover, a completion and the outline from the language server
	Serve  = "serve"  // an edit, and then the page from a dev server that watches the files
	Build  = "build"  // the compiler, on one file
	Test   = "test"   // the test runner, on one file
)

// Tools returns those that a kind of workspace has. Edit comes first, so that the others have a note to find.
func Tools(kind string) []string {
	tools := []string{Edit, Echo, Git, Search, Build, Test}
	if kind == "cpp" { // It has no dev server.
		return tools
	}
	return append(tools, Serve)
}

// Request asks the guest to run a tool.
type Request struct {
	Tool string `json:"tool"`
	// Word is new in each request. Echo prints it, and Edit and Serve write it to a file.
	Word string `json:"word"`
}

// NewRequest returns a request with a random word.
func NewRequest(tool string, random *rand.Rand) Request {
	return Request{Tool: tool, Word: fmt.Sprintf("note_%013x", random.Uint64()>>12)}
}

// Answer is what the tool printed, or why it failed.
type Answer struct {
	Output string `json:"output"`
	Error  string `json:"error"`
}

var wordPattern = regexp.MustCompile(`note_[0-9a-f]{13}`)

// Model knows what one actor's tools must print. The zero Model is that of an actor that has just started.
type Model struct {
	Notes []string // Notes has the word of each Edit so far.
	Page  []string // Page has the word that is on the dev server's page, if any.
	Found string   // Found has the lines that the first Search found in the project's own files.
}

// Fork returns the model of a fork of the actor.
func (m *Model) Fork() Model {
	return Model{Notes: slices.Clone(m.Notes), Page: slices.Clone(m.Page), Found: m.Found}
}

// Check takes the actor's next request, and returns an error if its answer is wrong.
//
// Preconditions: requests come in the order in which the actor ran them.
func (m *Model) Check(request Request, answer Answer) error {
	var want []string
	switch request.Tool {
	case Echo:
		want = []string{request.Word}
	case Edit:
		m.Notes = append(m.Notes, request.Word)
		want = m.Notes
	case Serve:
		want = append(m.Page, request.Word)
		m.Page = []string{request.Word}
	default:
		want = m.Notes
	}
	if answer.Error != "" {
		return fmt.Errorf("%s failed: %s", request.Tool, answer.Error)
	}
	got := asSet(wordPattern.FindAllString(answer.Output, -1))
	if want = asSet(want); !slices.Equal(got, want) {
		return fmt.Errorf("%s printed the words %q, want %q", request.Tool, got, want)
	}
	if request.Tool == Search {
		return m.checkSearch(answer.Output)
	}
	return nil
}

// checkSearch compares what a search found in the files that nobody edits with what the first search found there.
func (m *Model) checkSearch(output string) error {
	lines := slices.DeleteFunc(strings.Split(output, "\n"), wordPattern.MatchString)
	found := strings.TrimSpace(strings.Join(lines, "\n"))
	if m.Found == "" {
		m.Found = found
	}
	if found == "" || found != m.Found {
		return fmt.Errorf("%s found %.200q in the project, and at first it found %.200q", Search, found, m.Found)
	}
	return nil
}

func asSet(words []string) []string { return slices.Compact(slices.Sorted(slices.Values(words))) }
