package mcpserver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnExcerptIsTheSameHoweverItIsWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, excerptEnd, excerptEnd + 1, 2 * excerptEnd, 2*excerptEnd + 1, 9 * excerptEnd} {
		text := make([]byte, size)
		for i := range text {
			text[i] = 'a' + byte(random.IntN(26))
		}
		want := string(text)
		if missing := size - 2*excerptEnd; missing > 0 {
			want = fmt.Sprintf("%s\n[%d bytes are left out here]\n%s", text[:excerptEnd], missing, text[size-excerptEnd:])
		}
		for _, step := range []int{1, 1000, excerptEnd, 3 * excerptEnd, 100 * excerptEnd} {
			var e excerpt
			for piece := range slices.Chunk(text, step) {
				e.Write(piece)
			}
			if e.String() != want {
				t.Errorf("%d bytes in pieces of %d give the wrong excerpt", size, step)
			}
		}
	}
}
