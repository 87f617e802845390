package ledger

import (
	"math"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/varint"
)

const (
	// Kept is how many answers a checkpoint holds.
	Kept = actor.KeptAnswers
	// AnswerPages is how many pages each answer has room for.
	AnswerPages = 40
	// MaxAnswer is the size of the longest answer, in bytes.
	MaxAnswer = AnswerPages * actor.PageSize
)

// Answers lists the answers that a checkpoint holds, oldest first. They take turns in a ring of slots.
type Answers []Slot

// Slot locates one answer.
type Slot struct {
	Seq    actor.Seq
	Page   uint32
	Length int
}

// Find returns the slot of the latest answer to a request.
func (a Answers) Find(seq actor.Seq) (Slot, bool) {
	for _, s := range slices.Backward(a) {
		if s.Seq == seq {
			return s, true
		}
	}
	return Slot{}, false
}

// Add returns a new list with one more answer, and that answer's slot. A second answer to a request takes the first's slot.
func (a Answers) Add(seq actor.Seq, length int) (Answers, Slot) {
	if i := slices.IndexFunc(a, func(s Slot) bool { return s.Seq == seq }); i >= 0 {
		a = slices.Clone(a)
		a[i].Length = length
		return a, a[i]
	}
	s := Slot{Seq: seq, Length: length}
	if len(a) > 0 {
		s.Page = (a[len(a)-1].Page + AnswerPages) % (Kept * AnswerPages)
	}
	return append(slices.Clone(a[max(len(a)+1-Kept, 0):]), s), s
}

// Encode appends the list to a manifest.
func (a Answers) Encode(w *varint.Writer) {
	w.Len(len(a))
	for _, s := range a {
		w.Uint(uint64(s.Seq))
		w.Uint32(s.Page / AnswerPages)
		w.Len(s.Length)
	}
}

// DecodeAnswers reads what Encode wrote.
func DecodeAnswers(in *varint.Reader) (a Answers) {
	for range in.Uint(Kept) {
		var s Slot
		s.Seq = actor.Seq(in.Uint(math.MaxUint64))
		s.Page = uint32(in.Uint(Kept-1)) * AnswerPages
		s.Length = int(in.Uint(MaxAnswer))
		a = append(a, s)
	}
	return a
}
