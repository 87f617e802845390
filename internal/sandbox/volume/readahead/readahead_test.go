package readahead

import (
	"slices"
	"testing"
)

func TestOnlyConstantDataIsReadButAllMetadata(t *testing.T) {
	program := &file{extents: []extent{{first: 10, count: 3, offset: 7}}}
	once := &file{extents: []extent{{first: 20, count: 2}}}
	metadata, data := assignToFiles([]uint32{1, 2, 10, 11, 12, 15, 20, 21}, []uint32{1, 10, 12}, []*file{once, program})
	if !slices.Equal(metadata, []uint32{1, 2, 15}) || !slices.Equal(data, []uint32{10, 12}) {
		t.Errorf("metadata is %v, and data %v", metadata, data)
	}
	if !slices.Equal(program.wanted, []uint32{7, 9}) || once.wanted != nil {
		t.Errorf("the files' shares are %v and %v", program.wanted, once.wanted)
	}
}

func TestMetadataIsBoundedAndNeitherKindKeepsTheOtherOut(t *testing.T) {
	const half = maxMetadata / 2
	for _, c := range []struct{ inodes, folders, keptInodes, keptFolders int }{
		{5, 5, 5, 5},
		{5, maxMetadata, 5, maxMetadata - 5},
		{maxMetadata, 5, maxMetadata - 5, 5},
		{maxMetadata, maxMetadata, half, half},
	} {
		blocks := make([]uint32, c.inodes+c.folders)
		for i := range blocks {
			blocks[i] = uint32(i)
		}
		kept := limitMetadata(blocks, inodeTables{{count: uint32(c.inodes)}})
		inodes, _ := slices.BinarySearch(kept, uint32(c.inodes))
		if inodes != c.keptInodes || len(kept)-inodes != c.keptFolders {
			t.Errorf("of %d blocks of inodes and %d of folders, it kept %d and %d", c.inodes, c.folders, inodes, len(kept)-inodes)
		}
	}
}
