package pagesum

import (
	"crypto/rand"
	"testing"

	"golang.org/x/sys/cpu"

	"github.com/torpor-dev/torpor/test/skip"
)

func TestTheAssemblyMatchesTheDefinition(t *testing.T) {
	if !cpu.X86.HasAVX2 {
		skip.Loudly(t, "this processor never runs the assembly")
	}
	for range 1000 {
		var p page
		rand.Read(p[:])
		k := newKey()
		var got sums
		nhAVX2(&got, &p, k)
		if want := nh(&p, k); got != want {
			t.Fatalf("the sums are %x, and should be %x", got, want)
		}
	}
}

func TestEveryBitChangesTheDigest(t *testing.T) {
	var zeros, random page
	rand.Read(random[:])
	for _, p := range []page{zeros, random} {
		seen := map[[2]uint64]bool{Of(p[:]): true}
		for bit := range 8 * len(p) {
			changed := p
			changed[bit/8] ^= 1 << (bit % 8)
			digest := Of(changed[:])
			if seen[digest] {
				t.Fatalf("a page in which bit %d has changed has the digest of another", bit)
			}
			seen[digest] = true
		}
	}
}

func BenchmarkOf(b *testing.B) {
	var p page
	b.SetBytes(int64(len(p)))
	for b.Loop() {
		Of(p[:])
	}
}
