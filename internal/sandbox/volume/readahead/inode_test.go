package readahead

import (
	"context"
	"testing"
)

// image has one block of inodes, and then blocks that are all alike.
type image struct{ head, inodes, rest []byte }

const tableAt = 2

func (im image) Load(_ context.Context, blocks []uint32, fn func(uint32, []byte) error) error {
	for _, n := range blocks {
		block := make([]byte, blockSize)
		switch {
		case n < tableAt:
			copy(block, im.head[min(len(im.head), int(n)*blockSize):])
		case n == tableAt:
			copy(block[firstInode*inodeSize:], im.inodes)
		default:
			copy(block, im.rest)
		}
		fn(n, block)
	}
	return nil
}

func treeNode(depth uint16, entries ...[3]uint32) []byte {
	node := le.AppendUint16(le.AppendUint16(nil, treeMagic), uint16(len(entries)))
	node = le.AppendUint32(le.AppendUint16(le.AppendUint16(node, 0), depth), 0)
	for _, e := range entries {
		node = le.AppendUint32(le.AppendUint32(le.AppendUint32(node, e[0]), e[1]), e[2])
	}
	return node
}

// FuzzPlan reads any bytes as a file system. A guest can have its own read as a tree, by reusing a block while we look.
func FuzzPlan(f *testing.F) {
	head := make([]byte, blockSize+descriptorSize)
	le.PutUint32(head[offInodeCount:], 16)
	le.PutUint32(head[offInodesPerGroup:], 16)
	le.PutUint32(head[blockSize+offInodeTable:], tableAt)
	inode := make([]byte, offTree)
	le.PutUint16(inode, 0o100644)
	le.PutUint16(inode[offLinks:], 1)
	var overlapping [][3]uint32
	for range blockSize/entrySize - 1 {
		overlapping = append(overlapping, [3]uint32{0, 1000, 3})
	}
	f.Add(head, append(inode, treeNode(1, [3]uint32{0, 3, 0}, [3]uint32{0, 4, 0})...), treeNode(0, overlapping...))
	f.Add(head, append(inode, treeNode(1, [3]uint32{0, 3, 0})...), treeNode(1, [3]uint32{0, 3, 0}, [3]uint32{0, 5, 0}))

	blocks := make([]uint32, 256)
	for i := range blocks {
		blocks[i] = uint32(i)
	}
	f.Fuzz(func(t *testing.T, head, inodes, rest []byte) {
		plan, err := NewPlan(t.Context(), image{head, inodes, rest}, 16<<20, Blocks{Constant: blocks})
		if err != nil {
			t.Fatal(err)
		}
		planned := len(plan.metadata)
		for _, f := range plan.files {
			planned += len(f.wanted)
		}
		if planned > len(blocks) {
			t.Fatalf("%d blocks became %d", len(blocks), planned)
		}
	})
}
