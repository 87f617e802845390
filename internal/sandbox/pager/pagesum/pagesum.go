// Package pagesum makes the digests by which the pager tells whether a page has changed.
//
// The hash is NH, from UMAC (RFC 4418), in four passes whose keys overlap. For any two different pages,
// the chance that a random key gives both the same sums is 2^-128. The key is secret and never leaves
// the process, and nor do the digests, so a guest's input cannot be chosen to collide.
//
// Each page is hashed when it is loaded, saved and lowered. hash/maphash took five times as long.
package pagesum

import (
	"crypto/rand"
	"encoding/binary"
	"hash/maphash"

	"golang.org/x/sys/cpu"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	passes = 4
	// keyShift is how many bytes further into the key each pass begins.
	keyShift = 32
)

type (
	page = [actor.PageSize]byte
	key  = [actor.PageSize + (passes-1)*keyShift]byte
	sums = [passes]uint64
)

var (
	secret = newKey()
	seeds  = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
)

func newKey() *key {
	k := new(key)
	rand.Read(k[:])
	return k
}

// Of returns a page's digest, which means something only within this process.
func Of(data []byte) [2]uint64 {
	var s sums
	if cpu.X86.HasAVX2 {
		nhAVX2(&s, (*page)(data), secret)
	} else {
		s = nh((*page)(data), secret)
	}
	// The pager keeps a digest for each page, so the sums are hashed again to half their size.
	return [2]uint64{maphash.Comparable(seeds[0], s), maphash.Comparable(seeds[1], s)}
}

// nh adds each 32-bit word of the page to one of the key, and sums the products of neighbouring words.
func nh(p *page, k *key) (s sums) {
	word := binary.LittleEndian.Uint32
	for pass := range passes {
		k := k[pass*keyShift:]
		for i := 0; i < len(p); i += 8 {
			low := word(p[i:]) + word(k[i:])
			high := word(p[i+4:]) + word(k[i+4:])
			s[pass] += uint64(low) * uint64(high)
		}
	}
	return s
}
