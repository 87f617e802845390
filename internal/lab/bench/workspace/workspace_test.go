package workspace

import (
	"math/rand/v2"
	"testing"
)

func TestTheModelObjectsToWrongOutput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	first := NewRequest(Edit, random)
	second := NewRequest(Edit, random)
	page := NewRequest(Serve, random)
	next := NewRequest(Serve, random)
	notes := first.Word + "\n" + second.Word + "\n"
	history := []struct {
		request Request
		output  string
	}{{first, first.Word}, {second, notes}, {page, page.Word}, {Request{Tool: Search}, notes + "a.ts:pipe"}}

	for _, c := range []struct {
		name    string
		request Request
		answer  Answer
		right   bool
	}{
		{"git shows both notes", Request{Tool: Git}, Answer{Output: notes}, true},
		{"git has lost a note", Request{Tool: Git}, Answer{Output: first.Word}, false},
		{"the compiler has a note that nobody made", Request{Tool: Build}, Answer{Output: notes + next.Word}, false},
		{"the tests print the notes and fail", Request{Tool: Test}, Answer{Output: notes, Error: "exit 1"}, false},
		{"the dev server has the old page and then the new", next, Answer{Output: page.Word + next.Word}, true},
		{"the dev server has forgotten the old page", next, Answer{Output: next.Word}, false},
		{"a search finds what it found before", Request{Tool: Search}, Answer{Output: notes + "a.ts:pipe"}, true},
		{"a search finds that a source file has changed", Request{Tool: Search}, Answer{Output: notes + "a.ts:pope"}, false},
	} {
		var m Model
		for _, step := range history {
			if err := m.Check(step.request, Answer{Output: step.output}); err != nil {
				t.Fatal(err)
			}
		}
		if err := m.Check(c.request, c.answer); (err == nil) != c.right {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

func TestAForksModelObjectsToItsSiblingsNote(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	inherited := NewRequest(Edit, random).Word
	source := Model{Notes: append(make([]string, 0, 8), inherited)} // Its spare room must not be shared.
	fork, sibling := source.Fork(), source.Fork()
	own, others := NewRequest(Edit, random), NewRequest(Edit, random)
	if err := fork.Check(own, Answer{Output: inherited + own.Word}); err != nil {
		t.Fatal(err)
	}
	if sibling.Check(others, Answer{Output: inherited + own.Word + others.Word}) == nil {
		t.Error("a fork may show its sibling's note")
	}
	if err := fork.Check(Request{Tool: Git}, Answer{Output: inherited + own.Word}); err != nil {
		t.Error(err)
	}
}
