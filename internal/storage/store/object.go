package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
)

// Besides checkpoints, the store keeps the objects that describe it: the catalog, the wrapped data key and the sandbox builds.
//
// An object is stored as a pack of a reserved owner, so it is put, read, repaired and scrubbed as any pack is.
// It differs in two ways. All the objects can be listed from metadata alone, and only DeleteObject removes one.

// Kind says what an object holds. It is part of the stored format.
type Kind uint8

// These are the kinds of object.
const (
	KindSegment     Kind = 1  // KindSegment is a segment of the catalog's log.
	KindSnapshot    Kind = 2  // KindSnapshot is a snapshot of the catalog.
	KindKey         Kind = 3  // KindKey is a wrapped data key.
	KindKeyProposal Kind = 4  // KindKeyProposal is a wrapped key that a node offered when the store was new.
	KindPart        Kind = 5  // KindPart is a part of a large segment or snapshot.
	KindInquiry     Kind = 6  // KindInquiry asks whether the catalog still has a writer.
	KindInterim     Kind = 7  // KindInterim is a segment that was put while the store could not take three copies.
	KindClosure     Kind = 8  // KindClosure says that a generation of the catalog is over.
	KindTenure      Kind = 9  // KindTenure names the one process that may write the catalog in a folder or a bucket.
	KindEra         Kind = 10 // KindEra says that the catalog's numbers may have been skipped forward to its own.
	KindNotice      Kind = 11 // KindNotice says that a snapshot of the same number may be on its way to a folder or a bucket.
	KindBuild       Kind = 12 // KindBuild is a part of a sandbox build.
	KindFormat      Kind = 13 // KindFormat says that the store may hold data of the format that is its number.
	KindServerSet   Kind = 14 // KindServerSet names the store servers that keep the objects.
)

// An object's kind and number together fill the 64 bits of a key in a store server's index.
const (
	NumberBits = 60
	MaxNumber  = 1<<NumberBits - 1
	MaxKind    = 1<<(64-NumberBits) - 1
)

// objectOwner is the reserved owner. An actor's uid is random, so no actor has this one.
var objectOwner = actor.UID{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// objectFolder is where a folder or a bucket keeps its objects.
const objectFolder = "catalog"

// Object names an object. The copies of one name have no order, so if a name is put
// twice with different contents, a read from store servers may return either. A folder and a bucket keep the first.
type Object struct {
	Kind   Kind   // Kind is from 1 to MaxKind.
	Number uint64 // Number is at most MaxNumber.
}

func (o Object) String() string { return fmt.Sprintf("%d-%d", o.Kind, o.Number) }

// DataKeyIDBits is how many of the low bits of a wrapped key's number tell data keys apart. Package datakey has the rest.
const DataKeyIDBits = NumberBits - 32

// DataKeyID returns those bits.
func (o Object) DataKeyID() uint64 { return o.Number & (1<<DataKeyIDBits - 1) }

// ID returns the name of the pack that holds the object.
func (o Object) ID() actor.PackID {
	return actor.PackID{Owner: objectOwner, Fence: actor.Fence(o.Number), N: uint32(o.Kind)}
}

// IsObject reports whether a pack holds an object, and not part of a checkpoint.
func IsObject(id actor.PackID) bool { return id.Owner == objectOwner }

// ObjectIn returns the object that a pack holds. It is the reverse of Object.ID.
//
// Preconditions: IsObject(id).
func ObjectIn(id actor.PackID) Object { return Object{Kind: Kind(id.N), Number: uint64(id.Fence)} }

// ObjectStore is a Store that can list its objects. All of Torpor's stores can.
type ObjectStore interface {
	Store
	// Objects returns the objects of all kinds, sorted by kind and then by number. It reads only metadata.
	// It returns every object that was put before the call and has not been deleted, or else it fails.
	// It may also return objects whose put failed, and objects that were deleted while a server was away.
	Objects(ctx context.Context) ([]Object, error)
}

// ErrTwoClusters means that a listing has met two data keys on the store servers.
var ErrTwoClusters = errors.New("the store servers hold the data of two clusters")

// SortObjects puts objects in the order that ObjectStore promises, and drops repeats.
func SortObjects(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Number, b.Number))
	})
	return slices.Compact(objects)
}

// PutObject stores payload as it is, so the caller must have encrypted it. It should be no larger than UsualPack.
func PutObject(ctx context.Context, st Store, o Object, payload []byte) error {
	if o.Kind == 0 || o.Kind > MaxKind || o.Number > MaxNumber {
		return fmt.Errorf("put object %s: its kind or its number is out of range", o)
	}
	return st.Put(ctx, o.ID(), pack.Wrap(o.ID(), payload))
}

// ReadObject returns an object's payload, from a copy that check, if not nil, accepts. Its errors are those of Store.Read.
func ReadObject(ctx context.Context, st Store, o Object, check func(payload []byte) error) ([]byte, error) {
	var payload []byte
	_, err := st.Read(FromServer(ctx), o.ID(), 0, -1, func(data []byte) (err error) {
		payload, err = pack.Unwrap(o.ID(), data)
		if err != nil || check == nil {
			return err
		}
		return check(payload)
	})
	if err != nil {
		return nil, err
	}
	return payload, nil
}

// ObjectFinder is a Store that has a better way than a read to find out that an object does not exist.
type ObjectFinder interface {
	// HasObject reports whether Objects would return o.
	HasObject(ctx context.Context, o Object) (bool, error)
}

// HasObject reports whether an object exists, sound or damaged. It finds any that was put before the call, or else it fails.
func HasObject(ctx context.Context, st Store, o Object) (bool, error) {
	if finder, ok := st.(ObjectFinder); ok {
		return finder.HasObject(ctx, o)
	}
	_, err := ReadObject(ctx, st, o, nil)
	switch {
	case errors.Is(err, ErrNotFound):
		return false, nil
	case err == nil, errors.Is(err, actor.ErrDamaged):
		return true, nil
	}
	return false, err
}

// DeleteObject removes an object, if it exists. If a copy is missed, repair brings the object back, so a caller should
// delete again any unwanted object that it sees listed.
func DeleteObject(ctx context.Context, st Store, o Object) error {
	_, err := st.Delete(ctx, o.ID())
	return err
}

// objectsNamed returns the objects among the names of files, or of a bucket's keys.
func objectsNamed(names []string) []Object {
	var objects []Object
	for _, name := range names {
		id, ok := ParseName(name)
		if ok && IsObject(id) {
			objects = append(objects, ObjectIn(id))
		}
	}
	return SortObjects(objects)
}
