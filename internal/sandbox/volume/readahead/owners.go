package readahead

import (
	"cmp"
	"context"
	"slices"
)

// maxOwned bounds a list of owners to 10 MiB, however the guest lays out its disk. Files beyond it are not swept.
const maxOwned = 512 << 10

// A fileID names a regular file. A new file in the same inode has another generation.
type fileID struct{ inode, generation uint32 }

// An owned is an extent and its file.
type owned struct {
	extent
	fileID
}

// owners has the extents of regular files, sorted by their first blocks.
// Unlike a Layout it has no pointers, since it may have all of a volume's.
type owners []owned

// findOwners reads the files whose inodes are in some blocks of the tables.
func findOwners(ctx context.Context, src Source, tables inodeTables, blocks []uint32) (owners, error) {
	var found owners
	deeper := map[uint32]fileID{}
	readNode := func(id fileID, node []byte) {
		for e, isLeaf := range entries(node) {
			switch {
			case len(found)+len(deeper) >= maxOwned:
			case isLeaf:
				found = append(found, owned{e, id})
			default:
				deeper[e.first] = id
			}
		}
	}
	err := visit(ctx, src, tables.among(blocks), func(number uint32, table []byte) {
		for inode := range slices.Chunk(table, inodeSize) {
			if number >= firstInode && isRegular(inode) {
				readNode(fileID{number, le.Uint32(inode[offGeneration:])}, inode[offTree:offGeneration])
			}
			number++
		}
	})
	for depth := 0; err == nil && len(deeper) > 0 && depth < maxDepth; depth++ {
		level := deeper
		deeper = map[uint32]fileID{}
		err = visit(ctx, src, level, readNode)
	}
	slices.SortFunc(found, func(a, b owned) int { return cmp.Compare(a.first, b.first) })
	return found, err
}

// plan returns a plan for those of the sorted blocks that are a file's or a folder's. contents returns a block's bytes.
func (all owners) plan(blocks []uint32, contents func(block uint32) []byte) *Plan {
	plan := new(Plan)
	if len(blocks) == 0 {
		return plan
	}
	next, _ := slices.BinarySearchFunc(all, blocks[0], func(o owned, block uint32) int { return cmp.Compare(o.first, block) })
	var owner owned
	if next > 0 {
		owner = all[next-1]
	}
	var last *file
	for _, block := range blocks {
		for ; next < len(all) && all[next].first <= block; next++ {
			owner = all[next]
		}
		if block-owner.first >= owner.count {
			if isFolder(contents(block)) {
				plan.metadata = append(plan.metadata, block)
			}
			continue
		}
		if last == nil || last.fileID != owner.fileID {
			last = &file{fileID: owner.fileID}
			plan.files = append(plan.files, last)
		}
		last.wanted = append(last.wanted, owner.offset+block-owner.first)
		plan.data = append(plan.data, block)
	}
	return plan
}
