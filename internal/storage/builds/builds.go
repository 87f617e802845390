// Package builds keeps sandbox builds in the store. Only the build that saved an actor's memory can restore it, so without
// them the store and the secret would not be enough to wake an actor.
//
// A build is a folder of programs. It is stored as objects of store.KindBuild, each sealed under the data key:
//
//	index   holds
//	0       the listing, in JSON
//	1 on    the next 4 MiB of the files, laid end to end, compressed with zstd
//
// An object's number is 28 bits of the SHA-256 of the build's name, 12 bits of that of its files, and 7 bits of index.
// Two machines may compile one build to different bytes, and the middle bits keep their parts apart. Nodes that have the
// same bytes put the same parts, so any number may do that at once. The listing is put last.
// The top 13 bits are zero, which is no generation of the catalog.
package builds

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

const (
	nameBits    = 28
	contentBits = 12
	indexBits   = 7
	maxParts    = 1<<indexBits - 1
	partSize    = store.UsualPack
)

// ErrNotStored means that the store has no whole copy of a build.
var ErrNotStored = errors.New("the store does not have that sandbox build")

// Shelf is the part of a store that holds builds.
type Shelf struct {
	Store store.ObjectStore
	Key   *pack.Key
}

// A Listing describes one stored build.
type Listing struct {
	Build  string
	Files  []File
	Digest []byte // Digest is the SHA-256 of the files, laid end to end.
}

// File is one of a build's files.
type File struct {
	Name string
	Size int64
}

func (l Listing) size() (total int64) {
	for _, f := range l.Files {
		total += f.Size
	}
	return total
}

// Objects returns the objects that hold the build, in the order of their indexes.
func (l Listing) Objects() []store.Object {
	first := (nameOf(l.Build)<<contentBits | topBits(l.Digest, contentBits)) << indexBits
	objects := make([]store.Object, 1+(l.size()+partSize-1)/partSize)
	for i := range objects {
		objects[i] = store.Object{Kind: store.KindBuild, Number: first + uint64(i)}
	}
	return objects
}

func topBits(digest []byte, n int) uint64 { return binary.BigEndian.Uint64(digest) >> (64 - n) }

func nameOf(build string) uint64 {
	digest := sha256.Sum256([]byte(build))
	return topBits(digest[:], nameBits)
}

func isListing(o store.Object) bool { return o.Number&maxParts == 0 }

// objectsOf lists what the store has of a build, whole or not.
func (s Shelf) objectsOf(ctx context.Context, build string) ([]store.Object, error) {
	objects, err := store.Under(s.Store, store.Quorum{SkipSilent: true}).Objects(ctx)
	return slices.DeleteFunc(objects, func(o store.Object) bool {
		return o.Kind != store.KindBuild || o.Number>>(contentBits+indexBits) != nameOf(build)
	}), err
}

// Find returns the listing of each whole copy of a build. If there is none, the error is ErrNotStored.
func (s Shelf) Find(ctx context.Context, build string) (found []Listing, _ error) {
	objects, err := s.objectsOf(ctx, build)
	if err != nil {
		return nil, err
	}
	absent := func(o store.Object) bool { return !slices.Contains(objects, o) }
	for _, o := range objects {
		if !isListing(o) {
			continue
		}
		contents, err := s.read(ctx, o)
		if isLost(err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		var l Listing
		if err := json.Unmarshal(contents, &l); err != nil {
			return nil, fmt.Errorf("the listing of sandbox build %s: %w", build, err)
		}
		if l.Build == build && !slices.ContainsFunc(l.Objects(), absent) {
			found = append(found, l)
		}
	}
	if len(found) == 0 {
		return nil, ErrNotStored
	}
	return found, nil
}

// Has reports whether the store has anything of a build.
func (s Shelf) Has(ctx context.Context, build string) (bool, error) {
	objects, err := s.objectsOf(ctx, build)
	return len(objects) > 0, err
}

// Delete removes all that the store has of a build.
func (s Shelf) Delete(ctx context.Context, build string) error {
	objects, err := s.objectsOf(ctx, build)
	for _, o := range objects {
		err = errors.Join(err, store.DeleteObject(ctx, s.Store, o))
	}
	return err
}

// read returns an object's contents, from a copy that this cluster has sealed.
func (s Shelf) read(ctx context.Context, o store.Object) (contents []byte, err error) {
	_, err = store.ReadObject(ctx, s.Store, o, func(sealed []byte) (err error) {
		contents, err = datakey.Unseal(s.Key, o, sealed)
		return err
	})
	return contents, err
}

// put stores an object. A folder or a bucket that has it keeps what it has, unless that is damaged.
func (s Shelf) put(ctx context.Context, o store.Object, contents []byte) error {
	sealed := datakey.Seal(s.Key, o, contents)
	err := store.PutObject(ctx, s.Store, o, sealed)
	if !errors.Is(err, store.ErrTaken) {
		return err
	}
	if _, err := s.read(ctx, o); !isLost(err) {
		return err
	}
	if err := store.DeleteObject(ctx, s.Store, o); err != nil {
		return err
	}
	return store.PutObject(ctx, s.Store, o, sealed)
}

func isLost(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}
