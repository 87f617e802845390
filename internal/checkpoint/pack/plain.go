package pack

import (
	"github.com/zeebo/xxh3"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Version 1 had no cipher, and a checksum for a tag. It is still read, but only where a root in the
// registry, or a manifest, says that a pack is that old. So the store cannot offer one in place of a sealed one.
const plainTagSize = 8

func (r Ref) matchesPlain(frame []byte) bool {
	end := len(frame) - plainTagSize
	place := le.AppendUint32(appendName(make([]byte, 0, 40), r.Pack, r.Salt), r.Offset)
	return len(frame) == int(r.Length) && end > 0 && le.Uint64(frame[end:]) == xxh3.Hash(frame[:end])^xxh3.Hash(place)
}

func plainManifest(root actor.Root, frame []byte) []byte {
	if len(frame) <= plainTagSize || Sum(frame) != root.Sum {
		return nil
	}
	return frame[:len(frame)-plainTagSize]
}
