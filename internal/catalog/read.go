package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	// ErrNone means that the store has no catalog.
	ErrNone = errors.New("the store has no catalog")
	// ErrBroken means that a part of the catalog is missing or damaged.
	ErrBroken = errors.New("the store's catalog is broken")
)

// Copy is the registry as it was at one revision.
type Copy struct {
	Cluster    string
	Generation uint64
	Revision   int64
	// Objects lists all that it was read from.
	Objects []store.Object

	catalog      Catalog
	pages        []uint64  // pages has the numbers of the snapshot's pages, which stay in the store.
	newer        changeSet // newer has all the other changes. It is nil if the Copy came from Verify.
	snapshot     snapshot
	segments     int
	segmentBytes int
}

// Read reads the newest snapshot and the segments after it. The error may be ErrNone, ErrForeign or ErrBroken.
// With ErrBroken the Copy, unless it is nil, is that of the last revision before the damage.
func (c Catalog) Read(ctx context.Context) (*Copy, error) { return c.readAll(ctx, true) }

// Verify checks that the catalog could rebuild a registry as far as that registry's mark says. It keeps no key in
// memory, so the Copy is only a description. That is nil if the registry has yet to write its first snapshot.
// The error may be ErrBroken, ErrForeign or ErrSuperseded.
func (c Catalog) Verify(ctx context.Context, reg *registry.Registry) (*Copy, error) {
	return c.readToMark(ctx, reg, false)
}

// ReadVerified is Verify, but its Copy has the keys, as that of Read has.
func (c Catalog) ReadVerified(ctx context.Context, reg *registry.Registry) (*Copy, error) {
	return c.readToMark(ctx, reg, true)
}

func (c Catalog) readToMark(ctx context.Context, reg *registry.Registry, keep bool) (*Copy, error) {
	state, err := reg.Catalog().State(ctx)
	if err != nil || state.Reached == 0 {
		return nil, err
	}
	found, err := c.readAll(ctx, keep)
	switch {
	case errors.Is(err, ErrNone):
		return nil, fmt.Errorf("%w: all of it is missing", ErrBroken)
	case found != nil && found.Generation > state.Generation:
		return nil, ErrSuperseded
	case err != nil:
		return nil, err
	case found.Generation < state.Generation || found.Revision < state.Logged:
		return nil, fmt.Errorf("%w: its last segments are missing", ErrBroken)
	}
	return found, nil
}

// readAll lists the catalog and reads it. It keeps the changes in memory only if keep is set.
func (c Catalog) readAll(ctx context.Context, keep bool) (*Copy, error) {
	objects, err := c.list(ctx)
	if err != nil {
		return nil, err
	}
	for {
		found, err := c.readListed(ctx, objects, keep)
		if !errors.Is(err, ErrBroken) {
			return found, err
		}
		// A writer may have deleted what was listed, after it had put a newer snapshot.
		again, listErr := c.list(ctx)
		if listErr != nil {
			return nil, listErr
		}
		if newestSnapshot(again) == newestSnapshot(objects) {
			return found, err
		}
		objects = again
	}
}

func newestSnapshot(objects []store.Object) store.Object {
	for _, o := range slices.Backward(objects) {
		if o.Kind == kindSnapshot {
			return o
		}
	}
	return store.Object{}
}

// readListed reads, from the newest generation among objects, the newest snapshot that is sound and the segments after it.
func (c Catalog) readListed(ctx context.Context, objects []store.Object, keep bool) (*Copy, error) {
	// Parts alone count for nothing: they are what is left of a snapshot that was never finished.
	objects = slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool { return o.Kind == kindPart })
	if len(objects) == 0 {
		return nil, ErrNone
	}
	generation := generationOf(objects[len(objects)-1])
	objects = slices.DeleteFunc(objects, func(o store.Object) bool { return generationOf(o) != generation })

	// An older snapshot serves as well as the newest, if it has not been pruned.
	problem := fmt.Errorf("generation %d has no snapshot", generation)
	var lost error // lost is why the newest snapshot cannot be read.
	for _, o := range slices.Backward(objects) {
		if o.Kind != kindSnapshot {
			continue
		}
		found := &Copy{Generation: generation, catalog: c}
		if keep {
			found.newer = changeSet{}
		}
		err := found.readSnapshot(ctx, o)
		if isLost(err) {
			problem = err
			lost = cmp.Or(lost, err)
			continue
		}
		if err != nil {
			return nil, err
		}
		newest := newestSnapshot(objects)
		segments := slices.DeleteFunc(objects, func(s store.Object) bool { return !isSegment(s) || s.Number < o.Number })
		err = found.readSegments(ctx, segments)
		// The newest may have replaced segments that are gone. Only a chain that goes past it shows that none is missing.
		passesNewest := len(segments) > 0 && segments[len(segments)-1].Number >= newest.Number
		if err == nil && lost != nil && !passesNewest {
			err = fmt.Errorf("%w after revision %d: %w", ErrBroken, found.Revision, lost)
		}
		return found, err
	}
	return nil, fmt.Errorf("%w: %w", ErrBroken, problem)
}

// readEach reads several objects at a time, and calls fn with each in order. It stops at fn's first error.
func (c Catalog) readEach(ctx context.Context, objects []store.Object, atOnce int, fn func(store.Object, contents, error) error) error {
	for some := range slices.Chunk(objects, atOnce) {
		found := make([]contents, len(some))
		errs := make([]error, len(some))
		var reading sync.WaitGroup
		for i, o := range some {
			reading.Go(func() { found[i], errs[i] = c.read(ctx, o) })
		}
		reading.Wait()
		for i, o := range some {
			if err := fn(o, found[i], errs[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// partsAtOnce is small because a decoded part takes about 5 MiB.
const partsAtOnce = 2

func partsNumbered(numbers []uint64) []store.Object {
	parts := make([]store.Object, len(numbers))
	for i, number := range numbers {
		parts[i] = store.Object{Kind: kindPart, Number: number}
	}
	return parts
}

// add takes in a segment or a snapshot, with its parts, and returns the size of them all. After an error, the Copy is unchanged.
func (c *Copy) add(ctx context.Context, o store.Object, head contents) (size int, err error) {
	parts := partsNumbered(head.Parts)
	var changes []kv.Change
	read := 0
	err = c.catalog.readEach(ctx, parts, partsAtOnce, func(_ store.Object, part contents, err error) error {
		if read >= head.Pages && c.newer != nil {
			changes = append(changes, part.changes...)
		}
		read++
		size += part.size
		return err
	})
	if err != nil {
		return 0, err
	}
	if c.newer != nil {
		for _, change := range append(changes, head.changes...) {
			c.newer[change.Key] = change
		}
	}
	c.Revision = head.To
	c.Objects = append(c.Objects, parts...)
	c.Objects = append(c.Objects, o)
	return size + head.size, nil
}

func (c *Copy) readSnapshot(ctx context.Context, o store.Object) error {
	head, err := c.catalog.read(ctx, o)
	if err != nil {
		return err
	}
	size, err := c.add(ctx, o, head)
	c.Cluster = head.Cluster
	c.pages = head.Parts[:head.Pages]
	c.snapshot = snapshot{number: o.Number, revision: head.To, size: size}
	return err
}

// readSegments follows the chain of revisions. A segment that cannot be read does no harm if a later one covers it.
func (c *Copy) readSegments(ctx context.Context, segments []store.Object) error {
	starts, err := c.catalog.findEraStarts(ctx, segments)
	if err != nil {
		return err
	}
	var gap error // gap is why the chain may not go on from c.Revision.
	err = c.catalog.readEach(ctx, segments, objectsAtOnce, func(o store.Object, segment contents, err error) error {
		c.segments++
		if err == nil && starts.overrule(o, segment.To) {
			return nil // It may be of a history that the registry has lost.
		}
		if err == nil && segment.From > c.Revision {
			// A slower writer's segment, with a higher number, may yet cover the gap.
			gap = cmp.Or(gap, fmt.Errorf("%s begins at revision %d", describe(o), segment.From))
			return nil
		}
		if err == nil && segment.To > c.Revision {
			var size int
			size, err = c.add(ctx, o, segment)
			c.segmentBytes += size
		}
		if isLost(err) {
			gap = cmp.Or(gap, err)
			return nil
		}
		gap = nil
		return err
	})
	if err == nil && gap != nil {
		return fmt.Errorf("%w after revision %d: %w", ErrBroken, c.Revision, gap)
	}
	return err
}

// Each calls fn once with each key, in no particular order. It stops at fn's first error.
//
// Preconditions: the Copy came from Read.
func (c *Copy) Each(ctx context.Context, fn func(kv.Change) error) error {
	err := c.catalog.readEach(ctx, partsNumbered(c.pages), partsAtOnce, func(_ store.Object, page contents, err error) error {
		if err != nil {
			return err
		}
		for _, change := range page.changes {
			if _, replaced := c.newer[change.Key]; replaced {
				continue
			}
			if err := fn(change); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, change := range c.newer.sorted() {
		if change.Deleted {
			continue
		}
		if err := fn(change); err != nil {
			return err
		}
	}
	return nil
}
