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

// A snapshot is a stored checkpoint, as one actor reads it. It never changes, and tries each read once.
type snapshot struct {
	manifest
	root   actor.Root
	owner  actor.UID // the reader: packs with another owner are its template's, or inherited
	reader *fetch.Reader
}

func readSnapshot(ctx context.Context, reader *fetch.Reader, owner actor.UID, root actor.Root) (*snapshot, error) {
	s := &snapshot{root: root, owner: owner, reader: reader}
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

// countManifest adds the manifest to the size of its pack, which it could not itself record.
func (s *snapshot) countManifest() { s.index.Packs[len(s.index.Packs)-1].Size += int64(s.root.Length) }

// own reports whether a frame is in a movable pack.
func (s *snapshot) own(p index.Place) bool {
	ref, err := s.index.Ref(p)
	return err == nil && s.movable(ref.Pack)
}

// foreign reports whether another actor saved the checkpoint. Its ledger and answers then count as empty.
func (s *snapshot) foreign() bool { return !s.root.IsZero() && s.root.Pack.Owner != s.owner }

// movable reports whether compaction may spend its credit on a pack: the actor's own, or one that it has inherited.
// Or else a long line of forks would gather the small packs of every generation.
func (s *snapshot) movable(id actor.PackID) bool {
	return id.Owner == s.owner || id.Fence != actor.TemplateFence
}

// leafWeight is the size of pages that takes as long to decode as a leaf does. A wake needs
// hundreds of leaves before it can read anything else, and this spreads them over several processors.
const leafWeight = 32 << 10

// readLeaves reads those leaves of branches that have not been read. It gets as many as it can.
func (s *snapshot) readLeaves(ctx context.Context, branches []*index.Branch) error {
	var wants []fetch.Want
	for i, b := range branches {
		if b.Leaf() != nil {
			continue
		}
		ref, err := s.index.Ref(b.Place)
		if err != nil {
			return err
		}
		wants = append(wants, fetch.Want{Ref: ref, Size: leafWeight, Keep: ref.Pack.Owner != s.owner, Tag: i})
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
	loc   index.Loc // of the first
	pages []uint32
	slots []uint8
}

// locate groups pages by frame, and tags each want with its place in frames. It
// leaves out pages of zeros, and those whose leaves have not been read.
func (s *snapshot) locate(space index.Space, pages []uint32) (wants []fetch.Want, frames []frame, err error) {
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

// A use says why pages are read, and so whether their frames deserve RAM, and may share a fetch.
type use bool

const (
	forGuest use = true
	forCopy  use = false
)

// largeRead is more pages than any fault loads.
const largeRead = 512

// readPages calls fn, concurrently, with sorted batches of those of the sorted pages that are not
// zeros. It gets as many as it can. The pages of a guest's memory are valid only during the call.
func (s *snapshot) readPages(ctx context.Context, space index.Space, pages []uint32, why use, fn func([]page) error) error {
	leafErr := s.readLeaves(ctx, s.index.Covering(space, pages))
	wants, frames, err := s.locate(space, pages)
	if err != nil {
		return err
	}
	for i, f := range frames {
		// The sandbox keeps the memory that it is given, so a second copy is of
		// use only to another actor, or for the other pages of the frame.
		// If a large read takes most of a frame, its other pages have usually been rewritten since.
		taken := len(f.pages) == int(f.loc.Pages) || len(pages) >= largeRead && 2*len(f.pages) >= int(f.loc.Pages)
		spent := space == index.Memory && wants[i].Pack.Owner == s.owner && taken
		wants[i].Keep = why == forGuest && !spent
		wants[i].Borrow = why == forGuest && spent
		wants[i].Alone = why == forCopy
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

// readRun returns size bytes from the start of a page on.
func (s *snapshot) readRun(ctx context.Context, space index.Space, first uint32, size int) ([]byte, error) {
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
