package checkpoint

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A large save that found the store full is tried again only every few seconds. Meanwhile other actors could take the room
// that a deletion has freed for it. So each such save has a claim, and a later save is refused if it would take the room
// of an earlier claim. The nodes tell each other of their claims.
//
// A claim counts only while it fits, or else one large actor would stop all the others. So it holds them up only until its
// next try has ended. Store servers free their room a volume at a time, so there the garbage counts as room too.
// A bucket does not say how much room it has, and so has no claims.

// These numbers are judgements.
const (
	// claimLasts is how long a claim outlives its image's last try. A node tries a failed save again every second.
	claimLasts = time.Minute
	// On store servers a smaller save than minServerClaim has no claim until it has waited for smallClaimAfter.
	// Those are many, and most soon find room by themselves.
	minServerClaim  = 8 * pack.Size
	smallClaimAfter = 15 * time.Second
	// garbageWait is how long a claim may count on garbage that has yet to be vacuumed.
	garbageWait = 2 * time.Minute
	// sharedClaims is how many of a node's claims the others are told of.
	sharedClaims = 4
)

var errRoomIsKept = &actor.StoreError{
	Cause: actor.StoreFull,
	Err:   errors.New("the store is full: its room is kept for a save that has waited longer: delete actors, or add disk"),
}

// A claim is one image's wait for room.
type claim struct {
	actor.RoomClaim
	im      *Image // im is nil in another node's claim.
	refusal error  // refusal is what a later save is told.
	triedAt time.Time
	// fitSince is when the tries began to fail although the claim counted. It is zero if the last one did not.
	fitSince time.Time
}

// claims holds a node's own claims, oldest first, and those of the other nodes.
type claims struct {
	mu           sync.Mutex
	list, others []*claim
}

// Claims returns this node's oldest claims, for the other nodes' SetOtherClaims.
func (e *Engine) Claims() (oldest []actor.RoomClaim) {
	c := &e.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expireLocked()
	for _, own := range c.list[:min(len(c.list), sharedClaims)] {
		oldest = append(oldest, own.RoomClaim)
	}
	return oldest
}

// SetOtherClaims replaces what the engine knows of the other nodes' claims.
func (e *Engine) SetOtherClaims(others []actor.RoomClaim) {
	c := &e.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	c.others = nil
	for _, other := range others {
		c.others = append(c.others, &claim{RoomClaim: other, refusal: errRoomIsKept})
	}
}

func (c *claims) expireLocked() {
	c.list = slices.DeleteFunc(c.list, func(old *claim) bool { return old.im.life.Err() != nil || time.Since(old.triedAt) > claimLasts })
}

// before returns the claims that come before an image's try.
func (c *claims) before(im *Image) []*claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.expireLocked()
	i := c.indexLocked(im)
	if i < 0 {
		return slices.Concat(c.list, c.others)
	}
	own := c.list[i]
	own.triedAt = time.Now()
	others := slices.DeleteFunc(slices.Clone(c.others), func(other *claim) bool { return !other.Since.Before(own.Since) })
	return append(others, c.list[:i]...)
}

// check returns a refusal if a save of so many bytes would take the room of an earlier claim.
func (c *claims) check(im *Image, bytes int64, st store.Store) error {
	earlier := c.before(im)
	if len(earlier) == 0 {
		return nil
	}
	room := measureRoom(im.life, st)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, each := range earlier {
		spare := room.spare(each.Keep)
		if each.Running {
			spare = max(spare, each.Spare)
		}
		if room.known && (each.Running || room.soon >= each.Fits) && bytes > spare {
			return each.refusal
		}
	}
	for _, each := range earlier {
		if each.Running {
			each.Spare -= bytes
		}
	}
	return nil
}

// begin records the start of an image's try, and returns the store's room if the image has a claim.
func (c *claims) begin(im *Image, st store.Store) (room storeRoom) {
	c.mu.Lock()
	hasClaim := c.indexLocked(im) >= 0
	c.mu.Unlock()
	if !hasClaim {
		return room
	}
	room = measureRoom(im.life, st)
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.indexLocked(im); i >= 0 {
		own := c.list[i]
		own.Spare = room.spare(own.Keep)
		own.Running = room.now >= own.Fits
	}
	return room
}

func (c *claims) indexLocked(im *Image) int {
	return slices.IndexFunc(c.list, func(each *claim) bool { return each.im == im })
}

// note records the end of an image's try to save so many bytes. room is the result of begin.
// refusal is nil unless the try found the store full.
func (c *claims) note(im *Image, bytes int64, st store.Store, room storeRoom, refusal error) {
	_, onServers := st.(roomOnServers)
	_, inFolder := st.(*store.Folder)
	c.mu.Lock()
	defer c.mu.Unlock()
	isDue := bytes >= minServerClaim || time.Since(im.noRoomSince) >= smallClaimAfter
	if refusal == nil || !inFolder && (!onServers || !isDue) {
		c.list = slices.DeleteFunc(c.list, func(each *claim) bool { return each.im == im })
		return
	}
	if c.indexLocked(im) < 0 {
		c.list = append(c.list, &claim{im: im, RoomClaim: actor.RoomClaim{Since: time.Now().Round(0)}})
	}
	own := c.list[c.indexLocked(im)]
	own.refusal, own.triedAt = refusal, time.Now()
	own.Running, own.Spare = false, 0
	if inFolder {
		// If the save has failed with this much room, it needs more, whatever it seems to need. Its claim then stops nobody.
		own.Fits = max(bytes, room.now+1)
		own.Keep = own.Fits
	} else {
		own.noteFailureOnServers(bytes, room)
	}
}

// noteFailureOnServers raises a claim that has counted in vain. It does so by large steps, so that seldom happens again.
func (own *claim) noteFailureOnServers(bytes int64, room storeRoom) {
	own.Fits = max(own.Fits, bytes)
	switch {
	case room.soon < own.Fits:
		own.fitSince = time.Time{}
	case room.now >= own.Fits, !own.fitSince.IsZero() && time.Since(own.fitSince) > garbageWait:
		own.Fits = max(actor.Copies*bytes, room.soon+room.soon/4)
		own.fitSince = time.Time{}
	case own.fitSince.IsZero():
		own.fitSince = time.Now()
	}
	own.Keep = max(own.Fits, actor.Copies*bytes) // The servers may share a disk.
}

// roomOnServers is the part of *replica.Store that measures it.
type roomOnServers interface {
	Room(context.Context) (now, soon int64)
}

// storeRoom is how many more bytes of packs the store would take: now, and once its garbage is gone.
type storeRoom struct {
	known     bool
	now, soon int64
	copies    int64 // copies is how many times its size a save may take of that.
}

// spare returns how large a save leaves so many bytes.
func (r storeRoom) spare(keep int64) int64 { return max(r.soon-keep, 0) / max(r.copies, 1) }

func measureRoom(ctx context.Context, st store.Store) storeRoom {
	switch st := st.(type) {
	case *store.Folder:
		disk, err := st.Disk()
		return storeRoom{known: err == nil, now: disk.ForPacks(), soon: disk.ForPacks(), copies: 1}
	case roomOnServers:
		now, soon := st.Room(ctx)
		return storeRoom{known: true, now: now, soon: soon, copies: actor.Copies}
	}
	return storeRoom{}
}
