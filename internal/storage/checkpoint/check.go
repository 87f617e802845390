package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/cache"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/fetch"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func uncachedReader(st store.Store, key *Key) *fetch.Reader {
	return fetch.NewReader(st, key, cache.NewRAM(0), cache.OpenDisk("", 0, nil, slog.Default()))
}

// openUncached opens a checkpoint so that every read goes to the store.
func openUncached(ctx context.Context, st store.Store, key *Key, root actor.Root) (*storedCheckpoint, error) {
	s, err := readCheckpoint(ctx, uncachedReader(st, key), root.Pack.Owner, root)
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return s, nil
}

// Packs lists every pack that a checkpoint refers to, including its template's. The pack that holds the manifest comes
// last. If that pack is gone, the error wraps store.ErrNotFound as well as actor.ErrDamaged.
func Packs(ctx context.Context, st store.Store, key *Key, root actor.Root) ([]actor.PackID, error) {
	s, err := openUncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	return s.packs(), nil
}

// SizedPacks is like Packs, and gives their sizes too.
func SizedPacks(ctx context.Context, st store.Store, key *Key, root actor.Root) (actor.PackSizes, error) {
	s, err := openUncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	return s.sizedPacks(), nil
}

// Packs is like SizedPacks, but reads the manifest from the node's cache if it is there. It never adds the
// manifest to the cache, because the checkpoint would then count as Cached.
func (e *Engine) Packs(ctx context.Context, root actor.Root) (actor.PackSizes, error) {
	if !e.Cached(root) {
		return SizedPacks(ctx, e.reader.StoreOf(root.Pack), e.reader.Key, root)
	}
	s, err := readCheckpoint(ctx, e.reader, root.Pack.Owner, root)
	if err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return s.sizedPacks(), nil
}

func (s *storedCheckpoint) sizedPacks() actor.PackSizes {
	sizes := make(actor.PackSizes, len(s.index.Packs))
	for _, p := range s.index.Packs {
		sizes[p.ID] = p.Size
	}
	return sizes
}

// packs lists the packs in the checkpoint's table.
func (s *storedCheckpoint) packs() []actor.PackID {
	ids := make([]actor.PackID, len(s.index.Packs))
	for i, p := range s.index.Packs {
		ids[i] = p.ID
	}
	return ids
}

// findsAtOnce hides the round trips to a bucket.
const findsAtOnce = 16

// FindSave looks for every pack that was written by the save that made a checkpoint. It reads only the manifest, and the start of
// each other pack. The error wraps store.ErrNotFound if one is missing. A pack that is damaged counts as found.
func FindSave(ctx context.Context, st store.Store, key *Key, root actor.Root) error {
	s, err := openUncached(ctx, st, key, root)
	if isPermanent(err) {
		return findPack(ctx, st, root.Pack)
	}
	if err != nil {
		return err
	}
	last := s.index.Packs[len(s.index.Packs)-1]
	finding, ctx := errgroup.WithContext(ctx)
	finding.SetLimit(findsAtOnce)
	for _, p := range s.index.Packs {
		if p.Salt == last.Salt && p.ID != last.ID { // Each save draws a salt of its own.
			finding.Go(func() error { return findPack(ctx, st, p.ID) })
		}
	}
	return finding.Wait()
}

func findPack(ctx context.Context, st store.Store, id actor.PackID) error {
	_, err := st.Read(ctx, id, 0, len(pack.Magic), func(start []byte) error {
		if string(start) != pack.Magic { // A proxy's page must not pass for the pack.
			return errors.New("it does not begin as a pack does")
		}
		return nil
	})
	if errors.Is(err, store.ErrNotFound) || err != nil && !isPermanent(err) {
		return fmt.Errorf("look for pack %s: %w", id, err)
	}
	return nil
}

// Verify reads all of a checkpoint from the store. It checks every frame, and the table of live bytes.
func Verify(ctx context.Context, st store.Store, key *Key, root actor.Root) error {
	return verify(ctx, st, key, root, func(*storedCheckpoint, index.Space, uint32) bool { return false })
}

// VerifyOwn is like Verify, but skips the pages that are in a template's packs.
func VerifyOwn(ctx context.Context, st store.Store, key *Key, root actor.Root) error {
	return verify(ctx, st, key, root, func(*storedCheckpoint, index.Space, uint32) bool { return true })
}

// VerifyInPlaceOf is like Verify, but skips those of a template's pages that the checkpoint head has too.
// An actor that goes from head to root has never had another version of those.
func VerifyInPlaceOf(ctx context.Context, st store.Store, key *Key, root, head actor.Root) error {
	// The head may be damaged, out of reach or collected. That only spares fewer reads.
	brief, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	other, err := openUncached(brief, st, key, head)
	if err == nil {
		_ = other.readLeaves(brief, slices.Concat(other.index.Branches[:]...))
	}
	wait.Progress(ctx)
	return verify(ctx, newBulkReader(st), key, root, func(s *storedCheckpoint, space index.Space, n uint32) bool {
		return other != nil && s.sharesFrame(other, space, n)
	})
}

// These are judgements.
const (
	// headTimeout is about the time in which a small template is read.
	headTimeout = 250 * time.Millisecond
	// verify reports progress after the pages of branchesPerStep branches, which are at most 16 MiB.
	branchesPerStep = 8
)

// verify asks skip about each page that is in a template's pack.
func verify(ctx context.Context, st store.Store, key *Key, root actor.Root, skip func(*storedCheckpoint, index.Space, uint32) bool) error {
	s, err := openUncached(ctx, st, key, root)
	if err != nil {
		return err
	}
	if err := s.readLeaves(ctx, slices.Concat(s.index.Branches[:]...)); err != nil {
		return fmt.Errorf("read the index: %w", err)
	}
	for space := range index.Spaces {
		for branches := range slices.Chunk(s.index.Branches[space], branchesPerStep) {
			wait.Progress(ctx)
			pages := slices.DeleteFunc(storedPages(branches), func(n uint32) bool {
				loc, _ := s.index.Get(space, n)
				return !s.own(loc.Place) && skip(s, space, n)
			})
			if err := s.readPages(ctx, space, pages, forCopy, func([]page) error { return nil }); err != nil {
				return err
			}
		}
	}
	return s.index.CheckLive()
}

// VerifyRest is like Verify, but skips the pages in the packs for which verified is true. It goes on past a pack that is missing
// or damaged, and even with that error it returns the packs whose pages it has read. So the work need not be done again for a
// later checkpoint, if the collector has deleted some packs of this one meanwhile.
func VerifyRest(ctx context.Context, st store.Store, key *Key, root actor.Root, verified func(actor.PackID) bool) ([]actor.PackID, error) {
	s, err := openUncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	if err := s.readLeaves(ctx, slices.Concat(s.index.Branches[:]...)); err != nil {
		return nil, fmt.Errorf("read the index: %w", err)
	}
	var firstLoss error
	lost := map[actor.PackID]bool{}
	for space := range index.Spaces {
		packOf := func(page uint32) actor.PackID {
			loc, _ := s.index.Get(space, page)
			ref, _ := s.index.Ref(loc.Place) // If this fails, so does the read of the page.
			return ref.Pack
		}
		read := func(pages []uint32) error {
			return s.readPages(ctx, space, pages, forCopy, func([]page) error { return nil })
		}
		for branches := range slices.Chunk(s.index.Branches[space], 128) {
			pages := slices.DeleteFunc(storedPages(branches), func(n uint32) bool { return verified(packOf(n)) || lost[packOf(n)] })
			err := read(pages)
			if err == nil {
				continue
			}
			if !errors.Is(err, actor.ErrDamaged) {
				return nil, err
			}
			firstLoss = cmp.Or(firstLoss, err)
			byPack := map[actor.PackID][]uint32{}
			for _, n := range pages {
				byPack[packOf(n)] = append(byPack[packOf(n)], n)
			}
			for id, pages := range byPack {
				lost[id] = read(pages) != nil
			}
		}
	}
	sound := slices.DeleteFunc(s.packs(), func(id actor.PackID) bool { return lost[id] })
	return sound, cmp.Or(firstLoss, s.index.CheckLive())
}

// storedPages lists, in order, the pages that some branches of one space hold.
func storedPages(branches []*index.Branch) (pages []uint32) {
	for _, b := range branches {
		for i := range b.Pages.All() {
			pages = append(pages, b.Group*pageset.Group+i)
		}
	}
	return pages
}

// CheckPack checks a whole pack on its own, and returns the name in its header. An error wraps actor.ErrDamaged.
func CheckPack(data []byte) (actor.PackID, error) { return pack.Check(data) }
