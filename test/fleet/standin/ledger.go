package standin

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
)

// entrySize is the length of one entry in image.Entries. The entries lie end to end, and each begins with its key.
var entrySize = binary.Size(actor.Entry{})

func (g *guest) Lookup(_ context.Context, key [16]byte) (e actor.Entry, found bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for entry := range slices.Chunk(g.Entries, entrySize) {
		if bytes.HasPrefix(entry, key[:]) {
			_, err = binary.Decode(entry, binary.LittleEndian, &e)
			found = true
		}
	}
	return e, found, err
}

func (g *guest) Add(e actor.Entry) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.Entries, _ = binary.Append(g.Entries, binary.LittleEndian, e) // This cannot fail, because an entry has a fixed size.
}

func (g *guest) Keep(seq actor.Seq, answer []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.Answers[seq] = answer
	delete(g.Answers, seq-keptAnswers)
}

func (g *guest) Answer(_ context.Context, seq actor.Seq) ([]byte, bool, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	answer, ok := g.Answers[seq]
	return answer, ok, nil
}
