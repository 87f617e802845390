package ahead

import (
	"slices"
	"testing"
)

func TestOnlyConstantDataIsReadButAllMetadata(t *testing.T) {
	program := &file{extents: []extent{{first: 10, count: 3, offset: 7}}}
	once := &file{extents: []extent{{first: 20, count: 2}}}
	metadata, data := divide([]uint32{1, 2, 10, 11, 12, 15, 20, 21}, []uint32{1, 10, 12}, []*file{once, program})
	if !slices.Equal(metadata, []uint32{1, 2, 15}) || !slices.Equal(data, []uint32{10, 12}) {
		t.Errorf("metadata is %v, and data %v", metadata, data)
	}
	if !slices.Equal(program.wanted, []uint32{7, 9}) || once.wanted != nil {
		t.Errorf("the files' shares are %v and %v", program.wanted, once.wanted)
	}
}

func TestMetadataIsBounded(t *testing.T) {
	blocks := make([]uint32, maxMetadata+5)
	for i := range blocks {
		blocks[i] = uint32(i)
	}
	if metadata, _ := divide(blocks, nil, nil); !slices.Equal(metadata, blocks[5:]) {
		t.Errorf("it kept %d blocks, from %d on", len(metadata), metadata[0])
	}
}
