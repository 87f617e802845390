package registry

import (
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/registry/seen"
)

func TestAWitnessWithARottenFileKnowsNothing(t *testing.T) {
	dir, p := t.TempDir(), seen.Point{Registry: 1, Term: 2, Index: 3}
	load := func() *witness {
		w := new(witness)
		w.load(dir)
		return w
	}
	check(load().save(p))
	equal(t, "what it knows", load().furthest(), p)
	file := load().file
	text := must(os.ReadFile(file))
	for i := range text {
		text[i] ^= 1
		check(os.WriteFile(file, text, 0o600))
		equal(t, "what it knows after rot", load().furthest(), seen.Point{})
		text[i] ^= 1
	}
}
