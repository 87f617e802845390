package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
)

const pageSize = actor.PageSize

// A storedCheckpoint is a checkpoint in the store, as one actor reads it. It never changes. Its methods try each read only once,
// and Image.read retries them.
type storedCheckpoint struct {
	manifest
	root   actor.Root
	owner  actor.UID // owner is the actor that reads. Packs with another owner are its template's, or inherited from a fork's source.
	reader *fetch.Reader
}

// readCheckpoint reads the manifest that root names. The zero Root stands for an empty checkpoint.
func readCheckpoint(ctx context.Context, reader *fetch.Reader, owner actor.UID, root actor.Root) (*storedCheckpoint, error) {
	s := &storedCheckpoint{root: root, owner: owner, reader: reader}
	if root.IsZero() {
		s.index = new(index.Index)
		return s, nil
	}
	data, err := reader.Manifest(ctx, root)
	if err != nil {
		return nil, err
	}
	if s.manifest, err = decodeManifest(data); err != nil {
		return nil, err
	}
	s.countManifest()
	if s.foreign() {
		s.answers = nil
	}
	return s, nil
}

// countManifest adds the manifest's length to the size of its pack. The manifest cannot record its own length.
func (s *storedCheckpoint) countManifest() {
	s.index.Packs[len(s.index.Packs)-1].Size += int64(s.root.Length)
}

// own reports whether a frame is in a movable pack.
func (s *storedCheckpoint) own(p index.Place) bool {
	ref, err := s.index.Ref(p)
	return err == nil && s.movable(ref.Pack)
}

// sharesFrame reports whether another checkpoint has a page in the same place, or both lack it. It is false if a leaf has not been read.
func (s *storedCheckpoint) sharesFrame(other *storedCheckpoint, space index.Space, n uint32) bool {
	ours, knowsOurs := s.index.Get(space, n)
	theirs, knowsTheirs := other.index.Get(space, n)
	if ours.IsZero() || theirs.IsZero() {
		return knowsOurs && knowsTheirs && ours == theirs
	}
	ourRef, ourErr := s.index.Ref(ours.Place)
	theirRef, theirErr := other.index.Ref(theirs.Place)
	return ourErr == nil && theirErr == nil && ourRef == theirRef && ours.Slot == theirs.Slot
}

// foreign reports whether another actor saved the checkpoint. Its ledger and answers then count as empty.
// An import's checkpoint is stored as a template's, and is not foreign to the actor that the import has made.
func (s *storedCheckpoint) foreign() bool {
	saver := s.root.Pack.Owner
	isHeir := s.root.Pack.Fence == actor.TemplateFence && saver.Heir() == s.owner
	return !s.root.IsZero() && saver != s.owner && !isHeir
}

// movable reports whether compaction may copy a pack, which is so unless it is a template's. Inherited packs are
// movable, because otherwise a long line of forks would collect the small packs of every generation.
func (s *storedCheckpoint) movable(id actor.PackID) bool {
	return id.Owner == s.owner || id.Fence != actor.TemplateFence
}

// leafWeight is the size of pages that takes as long to decode as a leaf does. A wake needs
// hundreds of leaves before it can read anything else, and this spreads them over several processors.
const leafWeight = 32 << 10

// readLeaves reads the leaves of branches that have not been read yet. After a failure it still reads as many as it can.
func (s *storedCheckpoint) readLeaves(ctx context.Context, branches []*index.Branch) error {
	var wants []fetch.Want
	for i, b := range branches {
		if b.Leaf() != nil {
			continue
		}
		ref, err := s.index.Ref(b.Place)
		if err != nil {
			return err
		}
		isOwn := ref.Pack.Owner == s.owner
		wants = append(wants, fetch.Want{Ref: ref, Size: leafWeight, Keep: !isOwn, Borrow: isOwn, Tag: i})
	}
	if len(wants) == 0 {
		return nil
	}
	return s.reader.Read(ctx, wants, func(wants []fetch.Want, data [][]byte) error {
		for i, w := range wants {
			if err := branches[w.Tag].SetLeaf(data[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// A page is a page's number and its bytes, which belong to someone else.
type page struct {
	n    uint32
	data []byte
}

// A frame is the pages that are wanted from one stored frame.
type frame struct {
	loc   index.Loc // loc locates the first of the pages.
	pages []uint32
	slots []uint8 // slots has the position of each page in the frame.
}

// locate groups pages by frame. The Tag of each want is its index in frames. Pages of zeros are left out, and so are
// those whose leaves have not been read.
func (s *storedCheckpoint) locate(space index.Space, pages []uint32) (wants []fetch.Want, frames []frame, err error) {
	shared := map[index.Place]int{}
	slots := make([]uint8, len(pages))
	wants = make([]fetch.Want, 0, len(pages))
	frames = make([]frame, 0, len(pages))
	for i, n := range pages {
		loc, _ := s.index.Get(space, n)
		if loc.IsZero() {
			continue
		}
		if loc.Pages > 1 {
			if at, ok := shared[loc.Place]; ok {
				frames[at].pages = append(frames[at].pages, n)
				frames[at].slots = append(frames[at].slots, loc.Slot)
				continue
			}
			shared[loc.Place] = len(frames)
		}
		ref, err := s.index.Ref(loc.Place)
		if err != nil {
			return nil, nil, err
		}
		slots[i] = loc.Slot
		wants = append(wants, fetch.Want{Ref: ref, Size: int(loc.Pages) * pageSize, Tag: len(frames)})
		frames = append(frames, frame{loc, pages[i : i+1 : i+1], slots[i : i+1 : i+1]})
	}
	return wants, frames, nil
}

// A use says why pages are read. That decides whether their frames are cached in RAM, and whether they may share a
// fetch.
type use int

const (
	forGuest use = iota // A guest waits for the pages, or soon will.
	forCopy             // A save or a check reads the pages once.
	forPatch            // A save looks at the pages once, and keeps none.
)

// largeRead is more pages than any fault loads.
const largeRead = 512

// readPages reads those of the sorted pages that are not zeros, and calls fn, concurrently, with sorted batches of them.
// After a failure it still reads as many as it can. The pages of memory and their patches are valid only during the call of
// fn, unless they are for a copy. It applies no patches: readForGuest does.
func (s *storedCheckpoint) readPages(ctx context.Context, space index.Space, pages []uint32, why use, fn func([]page) error) error {
	leafErr := s.readLeaves(ctx, s.index.Covering(space, pages))
	wants, frames, err := s.locate(space, pages)
	if err != nil {
		return err
	}
	for i, f := range frames {
		// The sandbox keeps the memory that it is given, so a second copy is of
		// use only to another actor, or for the other pages of the frame.
		// If a large read takes most of a frame, its other pages have usually been rewritten since.
		all := len(f.pages) == int(f.loc.Pages)
		most := len(pages) >= largeRead && 2*len(f.pages) >= int(f.loc.Pages)
		readOnce := (space == index.Memory || space == index.Patches) && wants[i].Pack.Owner == s.owner && (all || most)
		wants[i].Keep = why == forGuest && !readOnce
		wants[i].Borrow = why == forGuest && readOnce || why == forPatch
		wants[i].Alone = why != forGuest
		if why == forGuest && (space < guestSpaces || space == index.Patches) {
			wants[i].PackSize = s.index.PackSize(f.loc.Place)
		}
	}
	err = s.reader.Read(ctx, wants, func(wants []fetch.Want, data [][]byte) error {
		batch := make([]page, 0, len(wants))
		for i, w := range wants {
			f := frames[w.Tag]
			for j, n := range f.pages {
				end := (int(f.slots[j]) + 1) * pageSize
				if end > len(data[i]) {
					return fmt.Errorf("the frame in pack %v at %d is too short: %w", w.Pack, w.Offset, actor.ErrDamaged)
				}
				batch = append(batch, page{n, data[i][end-pageSize : end]})
			}
		}
		slices.SortFunc(batch, func(a, b page) int { return cmp.Compare(a.n, b.n) })
		return fn(batch)
	})
	if err := errors.Join(leafErr, err); err != nil {
		return fmt.Errorf("read %v: %w", space, err)
	}
	return nil
}

// readRun returns size bytes, from the start of the page first.
func (s *storedCheckpoint) readRun(ctx context.Context, space index.Space, first uint32, size int) ([]byte, error) {
	data := make([]byte, size)
	err := s.readPages(ctx, space, pageRange(first, pagesFor(size)), forGuest, func(batch []page) error {
		for _, p := range batch {
			copy(data[int(p.n-first)*pageSize:], p.data)
		}
		return nil
	})
	return data, err
}

func pagesFor(size int) int { return (size + pageSize - 1) / pageSize }

func pageRange(first uint32, count int) []uint32 {
	pages := make([]uint32, count)
	for i := range pages {
		pages[i] = first + uint32(i)
	}
	return pages
}
