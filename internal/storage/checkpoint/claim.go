package checkpoint

import (
	"slices"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A large save that found the store full is tried again only every few seconds. Meanwhile other actors could take the room
// that a deletion has freed for it. So each such save has a claim, and a later save is refused if it would take the room
// of an earlier claim.
//
// A claim counts only while it fits, or else one large actor would stop all the others. So it holds them up only until its
// next try has ended. Claims are made only in a folder, since that has one writer and its room is known exactly.

// claimLasts is how long a claim outlives its image's last try. A node tries a failed save again every second.
const claimLasts = time.Minute

// A claim is one image's wait for room.
type claim struct {
	im      *Image
	bytes   int64
	refusal error // refusal is what the store said to the image.
	triedAt time.Time
	// running is set during a try that began with enough room. That try's own packs then take the room, so the claim no longer
	// seems to fit. spare is the room that it did not need, less what later saves have been given since.
	running bool
	spare   int64
}

// claims holds a node's claims, oldest first.
type claims struct {
	mu   sync.Mutex
	list []*claim
}

// check returns the store's refusal if a save of so many bytes would take the room of an earlier claim.
func (c *claims) check(im *Image, bytes int64, st store.Store) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = slices.DeleteFunc(c.list, func(old *claim) bool { return old.im.life.Err() != nil || time.Since(old.triedAt) > claimLasts })
	earlier := c.list
	if i := c.indexLocked(im); i >= 0 {
		c.list[i].triedAt = time.Now()
		earlier = c.list[:i]
	}
	if len(earlier) == 0 {
		return nil
	}
	room, known := exactRoom(st)
	for _, each := range earlier {
		spare := room - each.bytes
		if each.running {
			spare = max(spare, each.spare, 0)
		}
		if known && spare >= 0 && bytes > spare {
			return each.refusal
		}
	}
	for _, each := range earlier {
		each.spare -= bytes
	}
	return nil
}

// begin records the start of an image's try, with so much room in the store.
func (c *claims) begin(im *Image, room int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := c.indexLocked(im); i >= 0 {
		own := c.list[i]
		own.spare = room - own.bytes
		own.running = own.spare >= 0
	}
}

func (c *claims) indexLocked(im *Image) int {
	return slices.IndexFunc(c.list, func(each *claim) bool { return each.im == im })
}

// note records the end of an image's try to save so many bytes. refusal is nil unless it found the store full.
func (c *claims) note(im *Image, bytes int64, refusal error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.indexLocked(im)
	switch renewed := (&claim{im: im, bytes: bytes, refusal: refusal, triedAt: time.Now()}); {
	case refusal == nil && i >= 0:
		c.list = slices.Delete(c.list, i, i+1)
	case refusal == nil:
	case i >= 0:
		c.list[i] = renewed
	default:
		c.list = append(c.list, renewed)
	}
}

// exactRoom returns how many more bytes of packs the store would take, if it is a folder.
func exactRoom(st store.Store) (room int64, known bool) {
	folder, ok := st.(*store.Folder)
	if !ok {
		return 0, false
	}
	disk, err := folder.Disk()
	return disk.ForPacks(), err == nil
}
