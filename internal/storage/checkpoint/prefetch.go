package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
)

// These bounds are judgements.
const (
	// maxLedgerLeaves bounds the bytes of the ledger's leaves that a wake reads. It is enough for over ten million ids.
	maxLedgerLeaves = 1 << 20
	// maxSpareLeaves bounds the bytes of the leaves that a wake reads just in case. Each spares a fault one round trip.
	maxSpareLeaves = 256 << 10
	// A disk's working set of up to smallDisk pages arrives so quickly that the pages for the mount need no request of
	// their own.
	smallDisk = 1024
	// maxIndexWait is how long reads wait for the prefetch to get all the hot leaves, before each fetches those that it
	// needs.
	maxIndexWait = 50 * time.Millisecond
)

// pagedSpaces are those that a wake reads as far as a working set says.
var pagedSpaces = []index.Space{index.Patches, index.Disk, index.Memory}

// usedWith returns the guest's space whose working set goes for one of pagedSpaces.
func usedWith(space index.Space) index.Space {
	if space == index.Patches {
		return index.Memory
	}
	return space
}

// hotLeaves returns the branches whose leaves a wake should read, given the working sets of the guest's spaces.
func (s *storedCheckpoint) hotLeaves(pages [guestSpaces][]uint32) (hot [index.Spaces][]*index.Branch) {
	taken := map[*index.Branch]bool{}
	for _, space := range pagedSpaces {
		hot[space] = s.index.Covering(space, pages[usedWith(space)])
		for _, b := range hot[space] {
			taken[b] = true
		}
	}
	kernel := s.index.Branches[index.Kernel]
	hot[index.Kernel] = kernel[:len(kernel)-len(s.index.From(index.Kernel, outputGroup))]
	take := func(room int, spaces ...index.Space) {
		for _, space := range spaces {
			for _, b := range s.index.Branches[space] {
				if taken[b] {
					continue
				}
				room -= int(b.Place.Length)
				if room < 0 {
					return
				}
				hot[space] = append(hot[space], b)
			}
		}
	}
	take(maxLedgerLeaves, index.Ledger)
	take(maxSpareLeaves, index.Answers, index.Patches, index.Memory, index.Disk)
	return hot
}

// prefetch reads what a wake needs into the RAM cache, except for memory, which the pager loads itself. It ignores
// errors, because a real read will meet them again.
func (im *Image) prefetch(s *storedCheckpoint, working [guestSpaces][]uint32) {
	ctx := im.life
	var leaves []*index.Branch
	for _, branches := range s.hotLeaves(working) {
		leaves = append(leaves, branches...)
	}
	indexed := sync.OnceFunc(func() { close(im.indexed) })
	slow := time.AfterFunc(maxIndexWait, indexed)
	_ = s.readLeaves(ctx, leaves)
	slow.Stop()
	indexed()

	// The leaves were read at the priority of a fault, because they are few and every fault needs them.
	ctx = iopriority.With(ctx, iopriority.Prefetch)
	var reads sync.WaitGroup
	warm := func(space index.Space, pages []uint32) {
		pages = pages[:min(len(pages), int(im.engine.ramLimit/4/pageSize))]
		reads.Go(func() { _ = s.readPages(ctx, space, pages, forGuest, func([]page) error { return nil }) })
	}
	var mount []uint32
	if len(working[index.Disk]) > smallDisk {
		mount = s.used[index.Disk].First
		warm(index.Disk, mount)
	}
	// With more than one bucket, there is no telling which the request will need.
	if s.hasIDs() && s.index.Count(index.Ledger) <= ledger.BucketPages {
		warm(index.Ledger, storedPages(s.index.Branches[index.Ledger]))
	}
	warm(index.Kernel, pageRange(0, pagesFor(s.kernelSize)))
	warm(index.Disk, without(working[index.Disk], mount))
	reads.Wait()
}

// Fetch brings all that a wake from a checkpoint is likely to read into the node's caches.
func (e *Engine) Fetch(ctx context.Context, owner actor.UID, from actor.Root) error {
	if e.reader.Disk.Off() {
		return nil
	}
	im, err := e.Open(ctx, owner, from)
	if err != nil {
		return err
	}
	defer im.Close()
	defer context.AfterFunc(ctx, im.Close)()
	pages, err := im.Memory.WorkingSet(ctx)
	if err == nil {
		err = im.Memory.load(iopriority.With(ctx, iopriority.Prefetch), pages, false, func([]page) error { return nil })
	}
	<-im.prefetched
	return err
}

// awaitIndex holds back a read while the prefetch is reading leaves, so that
// they come in a few requests, not in many that race each other.
func (im *Image) awaitIndex(ctx context.Context) {
	select {
	case <-im.indexed:
	case <-ctx.Done():
	}
}

// without returns the pages of a that are not in b. Both are sorted.
func without(a, b []uint32) (rest []uint32) {
	for _, n := range a {
		for len(b) > 0 && b[0] < n {
			b = b[1:]
		}
		if len(b) == 0 || b[0] != n {
			rest = append(rest, n)
		}
	}
	return rest
}
