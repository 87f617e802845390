package readahead

import (
	"cmp"
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A Layout knows which files some blocks of an image belong to. It makes plans for more blocks than one plan should have.
type Layout struct {
	src     Source
	extents []ownedExtent // extents are sorted by their first blocks.
}

type ownedExtent struct {
	extent
	owner *file
}

// NewLayout finds the files that have any of the sorted blocks, provided that their inodes are among those blocks too.
// size is the image's.
func NewLayout(ctx context.Context, src Source, size int64, blocks []uint32) (*Layout, error) {
	head, err := readHead(ctx, src, size)
	if err != nil {
		return nil, err
	}
	files, err := findFiles(ctx, src, head, blocks)
	if err != nil {
		return nil, err
	}
	l := &Layout{src: src}
	for _, f := range files {
		for _, e := range f.extents {
			l.extents = append(l.extents, ownedExtent{e, f})
		}
	}
	slices.SortFunc(l.extents, func(a, b ownedExtent) int { return cmp.Compare(a.first, b.first) })
	return l, nil
}

// Plan returns a plan for all of the sorted blocks. Those that no file has are taken for metadata.
func (l *Layout) Plan(ctx context.Context, blocks []uint32) (*Plan, error) {
	// As in NewPlan, the kernel is asked only for what the source has just produced.
	if err := l.src.Load(ctx, blocks, func(uint32, []byte) error { return nil }); err != nil {
		return nil, err
	}
	plan := new(Plan)
	parts := map[*file]*file{}
	for _, block := range blocks {
		e, owned := l.find(block)
		if !owned {
			plan.metadata = append(plan.metadata, block)
			continue
		}
		plan.data = append(plan.data, block)
		part := parts[e.owner]
		if part == nil {
			part = &file{fileID: e.owner.fileID}
			parts[e.owner] = part
			plan.files = append(plan.files, part)
		}
		part.wanted = append(part.wanted, e.offset+block-e.first)
	}
	for _, part := range plan.files {
		slices.Sort(part.wanted)
	}
	return plan, nil
}

// find returns the extent that has a block.
func (l *Layout) find(block uint32) (ownedExtent, bool) {
	i, starts := slices.BinarySearchFunc(l.extents, block, func(e ownedExtent, block uint32) int { return cmp.Compare(e.first, block) })
	if !starts {
		i--
	}
	if i < 0 || block-l.extents[i].first >= l.extents[i].count {
		return ownedExtent{}, false
	}
	return l.extents[i], true
}

// Drop has the kernel evict the files that the plan reads, and the device's cache of metadata.
// It takes the image's loop device and any open folder of its mount. The kernel keeps the pages that are dirty, mapped or in use.
func (p *Plan) Drop(device, folder *os.File) error {
	err := control(folder, func(folder int) {
		for _, f := range p.files {
			f.drop(folder)
		}
	})
	if err != nil || len(p.metadata) == 0 {
		return err
	}
	return control(device, func(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

// Metadata returns the plan's blocks that belong to no file, sorted. The caller must not change them.
func (p *Plan) Metadata() []uint32 { return p.metadata }
