package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAnAnswerIsUnsavedUntilItHasPassedEveryMark(t *testing.T) {
	const commitRevision = 7
	first, second := time.Unix(1, 0), time.Unix(2, 0)
	p := NewProgress(actor.Record{Epoch: 3, Head: actor.Head{Epoch: 1}})
	want := func(when string, catalogMark int64, since time.Time) {
		t.Helper()
		if got := p.UnsavedSince(catalogMark); !got.Equal(since) {
			t.Fatalf("%s, the oldest unsaved answer is from %v, want %v", when, got, since)
		}
	}
	p.NoteAnswer(3, first)
	p.BeginCut()
	p.EndCut(false)
	p.NoteFailure(errors.New("the store is full"), first)
	want("after a failed upload", 0, first)
	if !p.Dirty {
		t.Fatal("the changes of a failed upload call for no cut")
	}

	p.BeginCut()
	p.EndCut(true)
	p.NoteAnswer(5, second)
	p.NoteCommit(actor.Record{Head: actor.Head{Epoch: 4}, CommitRevision: commitRevision}, second)
	want("before the catalog has the commit", commitRevision-1, first)
	want("once the catalog has the commit", commitRevision, second)

	p.BeginCut()
	p.EndCut(false)
	p.NoteCommit(actor.Record{Head: actor.Head{Epoch: 5}, CommitRevision: commitRevision + 1}, second)
	p.NoteAnswer(5, second)
	want("after a late answer of a saved epoch", commitRevision+1, time.Time{})
}
