package seaweed

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Volumes is how many volumes each server has, numbered from 1. A volume holds at most 32 GiB, and is what one vacuum
// rewrites. Like everything in this file, the number is part of the stored format.
const Volumes = packVolumes + 1

// packVolumes is how many volumes hold checkpoints.
const packVolumes = 128

// CatalogVolume holds the store's objects, and nothing else. A key there is
// an object's kind and number, so the volume's index is a list of them.
const CatalogVolume = Volumes

// CatalogGroup is the group of every object.
const CatalogGroup Group = 0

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
	if store.IsObject(id) {
		return CatalogGroup
	}
	if id.Fence != actor.TemplateFence {
		return GroupOf(id.Owner)
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(id.Owner[:], id.N))
	return Group(binary.BigEndian.Uint16(sum[:]))
}

// Key names a needle, which is SeaweedFS's word for an object, within its volume.
// Outside CatalogVolume it begins with the group, so a volume's index alone says where each of its packs belongs.
type Key uint64

// Group returns the group of the pack that has this key in a volume.
func (k Key) Group(volume int) Group {
	if volume == CatalogVolume {
		return CatalogGroup
	}
	return Group(k >> 48)
}

// Object returns the object that has this key in CatalogVolume.
func (k Key) Object() store.Object {
	return store.Object{Kind: store.Kind(k >> store.NumberBits), Number: uint64(k) & store.MaxNumber}
}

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
	name = binary.BigEndian.AppendUint32(name, id.N)
	if id.Nonce != 0 {
		name = binary.BigEndian.AppendUint32(name, uint32(id.Nonce))
	}
	sum := sha256.Sum256(name)
	cookie := binary.BigEndian.Uint32(sum[12:])
	if store.IsObject(id) {
		o := store.ObjectIn(id)
		return Place{Volume: CatalogVolume, Key: Key(o.Kind)<<store.NumberBits | Key(o.Number), cookie: cookie}
	}
	low := max(binary.BigEndian.Uint64(sum[:])>>16, 1) // No key may be 0.
	return Place{
		Volume: 1 + int(sum[8])%packVolumes,
		Key:    Key(GroupOfPack(id))<<48 | Key(low),
		cookie: cookie,
	}
}

// String returns SeaweedFS's file id.
func (p Place) String() string { return fmt.Sprintf("%d,%016x%08x", p.Volume, uint64(p.Key), p.cookie) }
