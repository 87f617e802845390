// Package store keeps packs, which are immutable byte strings of at most about 4 MiB.
//
// It defines the Store interface, and implements it for a folder and for an S3 bucket. Package
// replica implements it with three copies on the cluster's own servers.
package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrNotFound means that every place that could hold the pack says that it does not.
var ErrNotFound = actor.ErrPackNotFound

// ErrShort means that a copy ends before the range that was asked for.
var ErrShort = errors.New("the copy is too short")

// ErrRuined means that no part of a copy can be read.
var ErrRuined = errors.New("the whole copy is unreadable")

// ErrUnreadable means that a folder's disk has failed a read. A bad sector looks like a disk that is away for a moment,
// so this says nothing of the pack.
var ErrUnreadable = errors.New("the store's disk cannot read it")

// Store keeps packs by name. It is safe for concurrent use.
type Store interface {
	// Put returns nil only when every copy is synced to disk. After an error,
	// the pack may or may not exist. It does not keep data.
	Put(ctx context.Context, id actor.PackID, data []byte) error

	// Read returns n bytes of a pack from off, or all of it if n < 0, from a copy
	// that check, if not nil, accepts. check sees one copy at a time, and may change its bytes.
	// The error wraps actor.ErrDamaged if all copies were reached and refused,
	// and is ErrNotFound if there is none. Any other error may be temporary.
	Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error)

	// Delete removes every copy, and reports whether there was one.
	Delete(ctx context.Context, id actor.PackID) (found bool, err error)
}

// Range is N bytes of a pack, from Off.
type Range struct{ Off, N int }

// Total returns how many bytes the ranges hold.
func Total(ranges []Range) (n int) {
	for _, r := range ranges {
		n += r.N
	}
	return n
}

// Part treats the ranges as laid end to end, and returns the ranges that hold the n bytes from off.
func Part(ranges []Range, off, n int) (part []Range) {
	for _, r := range ranges {
		from := max(off, 0)
		to := min(off+n, r.N)
		if from < to {
			part = append(part, Range{r.Off + from, to - from})
		}
		off -= r.N
	}
	return part
}

// Gatherer is a Store that can read several ranges of a pack with one request, because a request costs it far more than
// a range does.
type Gatherer interface {
	Store
	// Gather is like Read, for several ranges. It returns their bytes end to end.
	//
	// Preconditions: the ranges are in order, and none is empty or overlaps another.
	Gather(ctx context.Context, id actor.PackID, ranges []Range, check func([]byte) error) ([]byte, error)
}

// Bounded is a Store that knows when it is running out of room.
type Bounded interface {
	Store
	// NearlyFull reports whether the store is short of room, and if so about how many more bytes of packs it would take.
	// It waits for no server, so its answer may be some seconds old.
	NearlyFull() (room int64, nearlyFull bool)
}

type borrowingKey struct{}

// Borrowing returns a context that says whether its puts may use a part of a Bounded store's reserve. That is for a save
// that frees at least as much as it writes, so that the room soon comes back. An object that borrows may use the last of the ballast.
func Borrowing(ctx context.Context, may bool) context.Context {
	return context.WithValue(ctx, borrowingKey{}, may)
}

// MayBorrow reports whether Borrowing has allowed that.
func MayBorrow(ctx context.Context) bool { return ctx.Value(borrowingKey{}) == true }

// Counter is a Store that can count a pack's copies. All of Torpor's stores can.
type Counter interface {
	Store
	// Copies reads every copy that it can reach, whole, and returns how many check accepts.
	Copies(ctx context.Context, id actor.PackID, check func([]byte) error) (int, error)
}

// Scanner is a Store that keeps one copy of each pack, and can list them. Its Put never replaces a pack:
// the error is ErrTaken if the name has other bytes.
type Scanner interface {
	Counter
	ObjectStore
	// Scan calls fn with every pack that exists throughout the call, and perhaps others, but with no object.
	// It stops at fn's first error.
	Scan(ctx context.Context, fn func(actor.PackID) error) error
	// Contested returns an error once a put has shown that the store has another writer. Every later put and deletion fails.
	Contested() error
	// Close lets go of the store.
	Close() error
}

// Find returns the store at a folder's path or an s3:// URL. It makes nothing there before the first Put,
// so it is for a caller that has yet to find out whose store that is.
func Find(ctx context.Context, where string) (Scanner, error) {
	if strings.Contains(where, "://") {
		return NewS3(ctx, where)
	}
	return FindFolder(where)
}

// Open is like Find, but makes a folder's store at once.
func Open(ctx context.Context, where string) (Scanner, error) {
	if strings.Contains(where, "://") {
		return NewS3(ctx, where)
	}
	return NewFolder(where)
}

// Damaged returns the error for a pack whose copies were all refused. why is the reason that the last one was.
func Damaged(id actor.PackID, why error) error {
	return fmt.Errorf("pack %s: %w: %w", id, actor.ErrDamaged, why)
}

// checked returns a pack's only copy, if check accepts it.
func checked(id actor.PackID, data []byte, check func([]byte) error) ([]byte, error) {
	if check != nil {
		if err := check(data); err != nil {
			return nil, Damaged(id, err)
		}
	}
	return data, nil
}

// countOne turns the result of reading a pack's only copy into that of Copies.
func countOne(_ []byte, err error) (int, error) {
	switch {
	case err == nil:
		return 1, nil
	case errors.Is(err, ErrNotFound), errors.Is(err, actor.ErrDamaged):
		return 0, nil
	}
	return 0, err
}

// Name returns the name of a pack's file or object.
func Name(id actor.PackID) string { return id.FileName() }

// ParseName is the reverse of Name.
func ParseName(name string) (id actor.PackID, ok bool) { return actor.ParseFileName(name) }

// UsualPack is the size to expect of a whole pack.
const UsualPack = 4 << 20
