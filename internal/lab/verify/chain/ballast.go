package chain

import (
	"bytes"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
)

// BallastVariable names the environment variable that gives a guest its ballast, in MiB.
const BallastVariable = "VERIFY_BALLAST"

// ballastSamples is how many blocks of ballast each link checks.
const ballastSamples = 32

// ballast is memory that compresses well, as a real heap does. A node compresses or parks only guests that have much of that.
// Each block repeats a seed of its own, so that a block in the wrong place, or an old one, is noticed.
type ballast struct {
	seeds  [][32]byte
	memory []byte
}

func newBallast(mib int) ballast {
	b := ballast{seeds: make([][32]byte, mib<<20/blockSize), memory: make([]byte, mib<<20)}
	for i := range b.seeds {
		b.rewrite(i)
	}
	return b
}

func (b ballast) content(i int) []byte { return bytes.Repeat(b.seeds[i][:], blockSize/len(b.seeds[i])) }

func (b ballast) rewrite(i int) {
	rand.Read(b.seeds[i][:])
	copy(b.memory[i*blockSize:], b.content(i))
}

func (b ballast) check(i int) error {
	if !bytes.Equal(b.memory[i*blockSize:][:blockSize], b.content(i)) {
		return fmt.Errorf("block %d of the ballast is wrong", i)
	}
	return nil
}

// checkAndRewrite checks a sample of the blocks, and rewrites one.
func (b ballast) checkAndRewrite(note func(error)) {
	if len(b.seeds) == 0 {
		return
	}
	for range ballastSamples {
		note(b.check(mathrand.IntN(len(b.seeds))))
	}
	b.rewrite(mathrand.IntN(len(b.seeds)))
}
