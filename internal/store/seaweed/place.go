package seaweed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Volumes is how many volumes each server has, numbered from 1. A volume holds
// at most 32 GiB, and is the unit of vacuum. Like all in this file, it is part of the stored format.
const Volumes = 128

// Group is one of the 65,536 sets into which owners are hashed. All the packs of a group prefer the same servers.
type Group uint16

// GroupOf returns an owner's group.
func GroupOf(owner actor.UID) Group {
	sum := sha256.Sum256(owner[:])
	return Group(binary.BigEndian.Uint16(sum[:]))
}

// GroupOfPack returns a pack's group. An actor's packs stay together, so that it can wake beside them.
// A template's are spread, because every node reads them, and three servers' links would not do.
func GroupOfPack(id actor.PackID) Group {
	if id.Fence != actor.TemplateFence {
		return GroupOf(id.Owner)
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(id.Owner[:], id.N))
	return Group(binary.BigEndian.Uint16(sum[:]))
}

// Key names a needle, which is SeaweedFS's word for an object, within its volume.
// It begins with the group, so a volume's index alone says where each of its packs belongs.
type Key uint64

// Group returns the pack's group.
func (k Key) Group() Group { return Group(k >> 48) }

// Place is where a pack is, on any server that has it.
//
// Volume and Key hold 71 bits of its name's hash. Should two packs ever share them, the server
// refuses the second for its different cookie: a save fails once, and nothing is overwritten.
type Place struct {
	Volume int
	Key    Key
	cookie uint32
}

// PlaceOf returns a pack's place.
func PlaceOf(id actor.PackID) Place {
	name := binary.BigEndian.AppendUint64(id.Owner[:], uint64(id.Fence))
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(name, id.N))
	low := max(binary.BigEndian.Uint64(sum[:])>>16, 1) // no key may be 0
	return Place{
		Volume: 1 + int(sum[8])%Volumes,
		Key:    Key(GroupOfPack(id))<<48 | Key(low),
		cookie: binary.BigEndian.Uint32(sum[12:]),
	}
}

// String returns SeaweedFS's file id.
func (p Place) String() string { return fmt.Sprintf("%d,%016x%08x", p.Volume, uint64(p.Key), p.cookie) }
