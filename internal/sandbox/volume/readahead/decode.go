package readahead

import (
	"iter"
	"slices"
)

const (
	offFlags      = 0x20 // These two offsets are in an inode.
	offAttributes = 0x68
	// hasTree is EXT4_EXTENTS_FL. Without it, an inode has a symlink's target or a device's number in place of a tree.
	hasTree = 0x80000
)

// HoldsInodes returns a function that reports whether a block is part of an inode table.
// head has the image's superblock and the groups' descriptors, from block 0 on.
func HoldsInodes(head []byte) func(block uint32) bool {
	tables := findInodeTables(head)
	return func(block uint32) bool {
		_, ok := tables.firstInode(block)
		return ok
	}
}

// A Run is Count blocks from First on.
type Run struct{ First, Count uint32 }

// A Node is one node of an extent tree. A leaf's runs are the file's contents, and any other's are the nodes below it.
type Node struct {
	Leaf bool
	Runs []Run
}

// DecodeNode returns a Node with no runs if node is not one.
func DecodeNode(node []byte) Node {
	var n Node
	for e, leaf := range entries(node) {
		n.Leaf = leaf
		n.Runs = append(n.Runs, Run{e.first, e.count})
	}
	return n
}

// An Inode says which blocks a file has.
type Inode struct {
	Regular    bool
	Root       Node
	Attributes uint32 // Attributes is the block of its extended attributes, or 0.
}

// Inodes yields the inodes in one block of a table that have any links.
func Inodes(block []byte) iter.Seq[Inode] {
	return func(yield func(Inode) bool) {
		for raw := range slices.Chunk(block, inodeSize) {
			if le.Uint16(raw[offLinks:]) == 0 {
				continue
			}
			inode := Inode{Regular: isRegular(raw), Attributes: le.Uint32(raw[offAttributes:])}
			if le.Uint32(raw[offFlags:])&hasTree != 0 {
				inode.Root = DecodeNode(raw[offTree:offGeneration])
			}
			if !yield(inode) {
				return
			}
		}
	}
}
