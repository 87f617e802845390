package readahead

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// The parts of ext4's layout that we rely on. Package volume chooses them.
const (
	inodeSize      = 256
	inodesPerBlock = blockSize / inodeSize
	descriptorSize = 64
	blocksPerGroup = 8 * blockSize

	offInodeCount     = 1024 + 0x00 // These two offsets are in block 0.
	offInodesPerGroup = 1024 + 0x28
	offInodeTable     = 0x08 // This offset is in a group's descriptor.
	offLinks          = 0x1A // These three are in an inode, which begins with its mode
	offTree           = 0x28
	offGeneration     = 0x64

	firstInode = 11 // Those before it are ext4's own, such as the journal.

	// A node of an extent tree is a header and then entries, all of one size.
	entrySize = 12
	treeMagic = 0xF30A
	maxDepth  = 5
	maxExtent = 1 << 15 // A greater length marks one that is unwritten.
)

var le = binary.LittleEndian

// A file is a regular file that has some of the blocks.
type file struct {
	fileID
	extents []extent
	wanted  []uint32 // wanted has the blocks to read, counted from the start of the file.
}

// An extent is count blocks of the image from first on, which are at offset in their file.
type extent struct{ first, count, offset uint32 }

// among returns the part of the sorted blocks that e covers.
func (e extent) among(blocks []uint32) (start, end int) {
	start, _ = slices.BinarySearch(blocks, e.first)
	n, _ := slices.BinarySearch(blocks[start:], e.first+e.count)
	return start, start + n
}

// A finder finds the files that own some blocks. It reads no block but those that it was given, since whoever read a
// file has read its inode and its extent tree too.
type finder struct {
	blocks []uint32
	files  []*file
	deeper map[uint32]*file // deeper has the blocks of the next level of the extent trees.
}

// readHead returns the superblock and the groups' descriptors, from block 0 on.
func readHead(ctx context.Context, src Source, size int64) ([]byte, error) {
	groups := size/(blocksPerGroup*blockSize) + 1
	blocks := make([]uint32, 1+(groups*descriptorSize+blockSize-1)/blockSize)
	for i := range blocks {
		blocks[i] = uint32(i)
	}
	head := make([]byte, len(blocks)*blockSize)
	return head, src.Load(ctx, blocks, func(first uint32, data []byte) error {
		copy(head[first*blockSize:], data)
		return nil
	})
}

// findFiles returns the regular files that have any of the sorted blocks. head is from readHead.
func findFiles(ctx context.Context, src Source, head []byte, blocks []uint32) ([]*file, error) {
	fi := &finder{blocks: blocks, deeper: map[uint32]*file{}}
	tables := findInodeTables(head).among(blocks)
	err := visit(ctx, src, tables, func(first uint32, block []byte) {
		for i := range uint32(inodesPerBlock) {
			fi.readInode(first+i, block[i*inodeSize:][:inodeSize])
		}
	})
	for depth := 0; err == nil && len(fi.deeper) > 0 && depth < maxDepth; depth++ {
		level := fi.deeper
		fi.deeper = map[uint32]*file{}
		err = visit(ctx, src, level, fi.readNode)
	}
	return fi.files, err
}

// inodeTables has an extent for each group's table, sorted. An extent's offset is the number of its first inode.
type inodeTables []extent

func findInodeTables(head []byte) inodeTables {
	var tables inodeTables
	perGroup := le.Uint32(head[offInodesPerGroup:])
	descriptors := head[blockSize:]
	groups := min(le.Uint32(head[offInodeCount:])/max(perGroup, 1), uint32(len(descriptors)/descriptorSize))
	for group := range groups {
		first := le.Uint32(descriptors[group*descriptorSize+offInodeTable:])
		tables = append(tables, extent{first: first, count: perGroup / inodesPerBlock, offset: group*perGroup + 1})
	}
	slices.SortFunc(tables, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
	return tables
}

// firstInode returns the number of the first inode in a block, if that is part of a table.
func (tables inodeTables) firstInode(block uint32) (uint32, bool) {
	i, starts := slices.BinarySearchFunc(tables, block, func(e extent, block uint32) int { return cmp.Compare(e.first, block) })
	if !starts {
		i--
	}
	if i < 0 || block-tables[i].first >= tables[i].count {
		return 0, false
	}
	return tables[i].offset + (block-tables[i].first)*inodesPerBlock, true
}

// among returns those of the sorted blocks that hold inodes, each with the number of its first.
func (tables inodeTables) among(blocks []uint32) map[uint32]uint32 {
	found := map[uint32]uint32{}
	for _, table := range tables {
		for i, end := table.among(blocks); i < end; i++ {
			found[blocks[i]] = table.offset + (blocks[i]-table.first)*inodesPerBlock
		}
	}
	return found
}

// visit loads some blocks, and calls fn for one at a time, with the block's value in the map and its contents.
func visit[T any](ctx context.Context, src Source, blocks map[uint32]T, fn func(T, []byte)) error {
	var mu sync.Mutex
	return src.Load(ctx, slices.Sorted(maps.Keys(blocks)), func(n uint32, data []byte) error {
		mu.Lock()
		defer mu.Unlock()
		for block := range slices.Chunk(data, blockSize) {
			fn(blocks[n], block)
			n++
		}
		return nil
	})
}

func isRegular(inode []byte) bool {
	return le.Uint16(inode)&unix.S_IFMT == unix.S_IFREG && le.Uint16(inode[offLinks:]) > 0
}

// leafExtent decodes an entry of a leaf of an extent tree.
func leafExtent(entry []byte) extent {
	return extent{offset: le.Uint32(entry), count: uint32(le.Uint16(entry[4:])), first: le.Uint32(entry[8:])}
}

// smallExtent returns the blocks of a regular file, if it is small and in one piece.
func smallExtent(inode []byte) (extent, bool) {
	root := inode[offTree:]
	count := le.Uint16(root[2:])
	leaf := le.Uint16(root[6:]) == 0
	if !isRegular(inode) || le.Uint16(root) != treeMagic || count != 1 || !leaf {
		return extent{}, false
	}
	e := leafExtent(root[entrySize:])
	return e, e.count <= smallFile
}

func (fi *finder) readInode(n uint32, inode []byte) {
	if n >= firstInode && isRegular(inode) {
		fi.readNode(&file{fileID: fileID{n, le.Uint32(inode[offGeneration:])}}, inode[offTree:offGeneration])
	}
}

// readNode reads one node of a file's extent tree. It keeps the extents, and the lower nodes, that are among the
// finder's blocks.
func (fi *finder) readNode(f *file, node []byte) {
	for e, leaf := range entries(node) {
		start, end := e.among(fi.blocks)
		switch {
		case start == end: // The extent has none of the blocks.
		case !leaf:
			fi.deeper[e.first] = f
		default:
			f.extents = append(f.extents, e)
			if len(f.extents) == 1 {
				fi.files = append(fi.files, f)
			}
		}
	}
}

// entries yields the extents of a node of an extent tree, and whether that is a leaf. Any other's extents are the nodes below it.
// It leaves out unwritten extents, and yields nothing if node is not a node.
func entries(node []byte) iter.Seq2[extent, bool] {
	return func(yield func(extent, bool) bool) {
		count := int(le.Uint16(node[2:]))
		leaf := le.Uint16(node[6:]) == 0
		if le.Uint16(node) != treeMagic || (1+count)*entrySize > len(node) {
			return
		}
		for entry := range slices.Chunk(node[entrySize:][:count*entrySize], entrySize) {
			e := extent{first: le.Uint32(entry[4:]), count: 1}
			if leaf {
				e = leafExtent(entry)
			}
			if e.count <= maxExtent && !yield(e, leaf) {
				return
			}
		}
	}
}
