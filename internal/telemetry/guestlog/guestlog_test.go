package guestlog

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestSinceGivesEachByteOnce(t *testing.T) {
	chunks := []Chunk{{Position{3, 0}, []byte("gh")}, {Position{1, 2}, []byte("cdef")}, {Position{1, 0}, []byte("abc")},
		{Position{1, 3}, []byte("d")}}
	for from, want := range map[Position]string{{}: "abcdefgh", {1, 4}: "efgh", {2, 9}: "gh", {3, 2}: ""} {
		if got := Text(Since(from, chunks)); string(got) != want {
			t.Errorf("from %v: got %q, want %q", from, got, want)
		}
	}
}

func TestLastLines(t *testing.T) {
	for n, want := range []string{"", "c", "\nc", "a\n\nc", "a\n\nc"} {
		if got := LastLines(n, []byte("a\n\nc")); string(got) != want {
			t.Errorf("%d lines: got %q, want %q", n, got, want)
		}
	}
}

func TestCrashOutputIsBoundedAndOnlyItsActorsKeyOpensIt(t *testing.T) {
	key, uid := Key(make([]byte, 32)), actor.UID{1}
	var b Buffer
	b.SetFence(1)
	for range 1000 {
		b.Write(bytes.Repeat([]byte("word"), 1000))
	}
	b.Write([]byte("end"))
	sealed := key.Seal(uid, b.Since(Position{}))
	if b.Size() > Max+pieceSize || len(sealed) > maxCrashOutput+100 || bytes.Contains(sealed, []byte("word")) {
		t.Errorf("it holds %d bytes, and sealed %d: %.100q", b.Size(), len(sealed), sealed)
	}
	if chunks, err := key.Open(uid, sealed); err != nil || len(Text(chunks)) != maxCrashOutput ||
		!bytes.HasSuffix(Text(chunks), []byte("wordend")) {
		t.Errorf("opened %d bytes (%v)", len(Text(chunks)), err)
	}
	if _, err := key.Open(actor.UID{2}, sealed); err == nil {
		t.Error("another actor could open them")
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte{1, 0, 2, 'h', 'i', 0})
	f.Fuzz(func(t *testing.T, page []byte) {
		if chunks, used := Parse(page); used > len(page) || len(Text(chunks)) > used {
			t.Errorf("%d bytes of text in %d, of %d", len(Text(chunks)), used, len(page))
		}
	})
}
