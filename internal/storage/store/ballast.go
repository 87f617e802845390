package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// No pack is deleted before the catalog has recorded that, so a store with no room for the catalog could never be emptied.
// A folder or a bucket therefore holds ballast, in pieces that each take bytes and a file. It makes no difference which
// of the two has run out, or whether a disk or a quota sets the limit:
//
//   - An object that is refused for want of room is given one piece after another, until it fits.
//   - Half of the pieces are only for puts that may borrow, such as the record of a deletion. Other work cannot use them up.
//   - A client that has been refused puts no more packs until the ballast is whole again.

// Ballast is the least space that a store allocates and does not use. On a server, it is enough to vacuum a volume that holds one pack.
const Ballast = 2 * UsualPack

// These are judgements.
const (
	ballastPieces = 16
	pieceBytes    = Ballast / ballastPieces
	// recountEvery is how often TendBallast looks for pieces that another client has given up.
	recountEvery = time.Minute
)

// ballastFolder has the pieces, below the store's own folder or prefix.
const ballastFolder = "torpor-ballast.d"

func pieceName(i int) string { return fmt.Sprintf("%02d", i) }

// pieceContent returns bytes that no compression or deduplication can shrink.
func pieceContent() []byte {
	content := make([]byte, pieceBytes)
	rand.Read(content)
	return content
}

// Ballasted is a folder or a bucket.
type Ballasted interface {
	// TendBallast takes back the ballast that has been given up, and reports whether the store had the room for it.
	TendBallast(ctx context.Context) (hasRoom bool)
}

// A hold is where a store keeps its pieces. If there is no room for one, the error satisfies isFull.
type hold interface {
	listPieces(ctx context.Context) (names []string, _ error)
	takePiece(ctx context.Context, name string) error
	dropPiece(ctx context.Context, name string) error
}

// isFull reports whether a put was refused for want of room.
func isFull(err error) bool {
	refusal, ok := errors.AsType[*actor.StoreError](err)
	return ok && refusal.Cause == actor.StoreFull
}

// ballast is what one client knows of its store's ballast.
type ballast struct {
	// countedAt is when the ballast was last found whole. It is nil at first, and after each refusal.
	countedAt atomic.Pointer[time.Time]

	making sync.Once
	turn   chan struct{} // turn has a token while pieces are taken or dropped.
}

// inTurn calls fn while no other call changes the ballast.
func (b *ballast) inTurn(ctx context.Context, fn func() error) error {
	b.making.Do(func() { b.turn = make(chan struct{}, 1) })
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
		return fn()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// putPack calls put, if the ballast is whole or the put may borrow.
func (b *ballast) putPack(ctx context.Context, h hold, put func() error) error {
	if !MayBorrow(ctx) {
		if err := b.restore(ctx, h); err != nil {
			return err
		}
	}
	err := put()
	if isFull(err) {
		b.countedAt.Store(nil)
	}
	return err
}

// putObject calls put, and gives up ballast for as long as that is refused room.
func (b *ballast) putObject(ctx context.Context, h hold, put func() error) error {
	refusal := put()
	if !isFull(refusal) {
		return refusal
	}
	b.giveUp(ctx, h, func() bool {
		refusal = put()
		return !isFull(refusal)
	})
	return refusal
}

// giveUp drops the pieces that ctx may use, one by one, until that is enough.
func (b *ballast) giveUp(ctx context.Context, h hold, isEnough func() bool) {
	kept := ballastPieces / 2
	if MayBorrow(ctx) {
		kept = 0
	}
	// After an error, the caller is merely as short of room as it was.
	_ = b.inTurn(ctx, func() error {
		b.countedAt.Store(nil)
		held, err := h.listPieces(ctx)
		for i := ballastPieces - 1; i >= kept; i-- {
			if slices.Contains(held, pieceName(i)) && h.dropPiece(ctx, pieceName(i)) == nil && isEnough() {
				break
			}
		}
		return err
	})
}

// restore takes the pieces that are missing. It fails only for want of room, or if ctx ends: a store works without ballast.
func (b *ballast) restore(ctx context.Context, h hold) error {
	if b.countedAt.Load() != nil {
		return nil
	}
	return b.inTurn(ctx, func() error {
		if b.countedAt.Load() != nil {
			return nil
		}
		return b.recount(ctx, h)
	})
}

// recount is restore, whatever this client has last seen.
//
// Preconditions: it is called by inTurn.
func (b *ballast) recount(ctx context.Context, h hold) error {
	held, err := h.listPieces(ctx)
	for i := 0; i < ballastPieces && err == nil; i++ {
		if !slices.Contains(held, pieceName(i)) {
			err = h.takePiece(ctx, pieceName(i))
		}
	}
	if isFull(err) {
		b.countedAt.Store(nil)
		return err
	}
	if ctx.Err() == nil {
		b.countedAt.Store(new(time.Now()))
	}
	return ctx.Err()
}

func (b *ballast) tend(ctx context.Context, h hold) (hasRoom bool) {
	if at := b.countedAt.Load(); at != nil && time.Since(*at) < recountEvery {
		return true
	}
	return !isFull(b.inTurn(ctx, func() error { return b.recount(ctx, h) }))
}
