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

const (
	// ledgerIndex bounds the ledger's leaves that a wake reads. It is enough for over ten million ids.
	ledgerIndex = 1 << 20
	// spareIndex bounds the leaves that a wake reads just in case: each spares a fault one round trip.
	spareIndex = 256 << 10
	// smallDisk is the most pages of a disk's working set that come so soon that the mount's need not go ahead.
	smallDisk = 1024
	// indexPatience is how long reads wait for all the hot leaves, before each goes for its own.
	indexPatience = 50 * time.Millisecond
)

// hotLeaves returns the index's own working set, given those of the guest's spaces.
func (s *snapshot) hotLeaves(pages [guestSpaces][]uint32) (hot [index.Spaces][]*index.Branch) {
	taken := map[*index.Branch]bool{}
	for space := range index.Space(guestSpaces) {
		hot[space] = s.index.Covering(space, pages[space])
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
	take(ledgerIndex, index.Ledger)
	take(spareIndex, index.Answers, index.Memory, index.Disk)
	return hot
}

// prefetch brings to RAM what a wake needs, but for memory, which the sandbox
// loads itself. It ignores errors: a real read will meet them again.
func (im *Image) prefetch(s *snapshot, working [guestSpaces][]uint32) {
	ctx := im.life
	var leaves []*index.Branch
	for _, branches := range s.hotLeaves(working) {
		leaves = append(leaves, branches...)
	}
	indexed := sync.OnceFunc(func() { close(im.indexed) })
	slow := time.AfterFunc(indexPatience, indexed)
	_ = s.readLeaves(ctx, leaves)
	slow.Stop()
	indexed()

	ctx = iopriority.With(ctx, iopriority.Prefetch) // the leaves were few, and every fault needs them
	var wave sync.WaitGroup
	warm := func(space index.Space, pages []uint32) {
		pages = pages[:min(len(pages), int(im.engine.ramLimit/4/pageSize))]
		wave.Go(func() { _ = s.readPages(ctx, space, pages, forGuest, func([]page) error { return nil }) })
	}
	var mount []uint32
	if len(working[index.Disk]) > smallDisk {
		mount = s.used[index.Disk].First
		warm(index.Disk, mount)
	}
	if s.hasIDs() && s.index.Count(index.Ledger) <= ledger.BucketPages { // with more buckets, we cannot tell which is needed
		warm(index.Ledger, storedPages(s.index.Branches[index.Ledger]))
	}
	warm(index.Kernel, pageRange(0, pagesFor(s.kernelSize)))
	warm(index.Disk, without(working[index.Disk], mount))
	wave.Wait()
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
		err = im.Memory.load(iopriority.With(ctx, iopriority.Prefetch), pages, func([]page) error { return nil })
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
