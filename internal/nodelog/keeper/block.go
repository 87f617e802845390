package keeper

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// A block is what one write puts in a file. Numbers are little-endian.
//
//	4 bytes  "TLG1"
//	4 bytes  the CRC-32C of all that follows
//	8 bytes  the generation
//	4 bytes  the length of the records
//	records
//
// A record adds bytes to a log, which it makes if need be, or else frees the log:
//
//	1 byte   1 if the log is freed, or else 0
//	the node's name, the log's id and the bytes, each after its length in 4 bytes
type block struct {
	generation uint64
	records    []byte
}

const (
	magic      = "TLG1"
	headerSize = 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	name  wire.Name
	data  []byte
	freed bool
}

func blockSize(records []record) int64 {
	size := headerSize
	for _, r := range records {
		size += 1 + 3*4 + len(r.name.Node) + len(r.name.ID) + len(r.data)
	}
	return int64(size)
}

func encodeBlock(generation uint64, records []record) []byte {
	b := make([]byte, headerSize, blockSize(records))
	for _, r := range records {
		var freed byte
		if r.freed {
			freed = 1
		}
		b = append(b, freed)
		for _, field := range [][]byte{[]byte(r.name.Node), []byte(r.name.ID), r.data} {
			b = wire.AppendFrame(b, field)
		}
	}
	copy(b, magic)
	binary.LittleEndian.PutUint64(b[8:], generation)
	binary.LittleEndian.PutUint32(b[16:], uint32(len(b)-headerSize))
	binary.LittleEndian.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return b
}

// cutBlock returns the block that b begins with, if that is whole, and what follows it.
func cutBlock(b []byte) (found block, rest []byte, ok bool) {
	if len(b) < headerSize || string(b[:4]) != magic {
		return block{}, b, false
	}
	end := headerSize + int(binary.LittleEndian.Uint32(b[16:]))
	if end > len(b) || crc32.Checksum(b[8:end], castagnoli) != binary.LittleEndian.Uint32(b[4:]) {
		return block{}, b, false
	}
	return block{generation: binary.LittleEndian.Uint64(b[8:]), records: b[headerSize:end]}, b[end:], true
}

// apply makes the changes that the block's records stand for.
func (b block) apply(logs map[wire.Name][]byte) error {
	for r := bytes.NewReader(b.records); r.Len() > 0; {
		freed, _ := r.ReadByte()
		var fields [3][]byte
		for i := range fields {
			var err error
			if fields[i], err = wire.ReadFrame(r); err != nil {
				return errors.New("a block ends within a record")
			}
		}
		name := wire.Name{Node: string(fields[0]), ID: string(fields[1])}
		if freed == 1 {
			delete(logs, name)
		} else {
			logs[name] = append(logs[name], fields[2]...)
		}
	}
	return nil
}

// contents is what a file was found to have.
type contents struct {
	// chain has the blocks of one generation that follow one another from the start of the file.
	chain      []block
	generation uint64
	// stray is the highest generation of any whole block beyond the chain.
	stray uint64
}

func scan(file []byte) (c contents) {
	for {
		b, rest, ok := cutBlock(file)
		if !ok || len(c.chain) > 0 && b.generation != c.generation {
			break
		}
		c.chain = append(c.chain, b)
		c.generation = b.generation
		file = rest
	}
	for {
		i := bytes.Index(file, []byte(magic))
		if i < 0 {
			return c
		}
		b, _, _ := cutBlock(file[i:])
		c.stray = max(c.stray, b.generation)
		file = file[i+1:]
	}
}
