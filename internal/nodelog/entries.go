package nodelog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
)

// A codec turns entries into the bytes of one log, and back. A log is a series of these:
//
//	uvarint  the length of what follows
//	bytes    the entry, sealed with AES-256-GCM
//
// Each log has a key of its own, and an entry's nonce is its offset. So a keeper can drop the end of a log, as an old disk does,
// but cannot read, change, add, move or leave out an entry.
type codec struct{ aead cipher.AEAD }

func newKey() Key {
	key := make(Key, 32)
	rand.Read(key)
	return key
}

func newCodec(key Key) (codec, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return codec{}, err
	}
	aead, err := cipher.NewGCM(block)
	return codec{aead}, err
}

func (c codec) nonce(offset int) []byte {
	nonce := make([]byte, c.aead.NonceSize())
	binary.LittleEndian.PutUint64(nonce, uint64(offset))
	return nonce
}

func (c codec) append(log, entry []byte) []byte {
	nonce := c.nonce(len(log))
	log = binary.AppendUvarint(log, uint64(len(entry)+c.aead.Overhead()))
	return append(log, c.aead.Seal(nil, nonce, entry, nil)...)
}

func (c codec) entries(log []byte) ([][]byte, error) {
	var entries [][]byte
	for offset := 0; offset < len(log); {
		size, n := binary.Uvarint(log[offset:])
		if n <= 0 || size > uint64(len(log)-offset-n) {
			return nil, errors.New("its copy ends within an entry")
		}
		entry, err := c.aead.Open(nil, c.nonce(offset), log[offset+n:][:size], nil)
		if err != nil {
			return nil, errors.New("its copy has an entry that the node did not write")
		}
		entries = append(entries, entry)
		offset += n + int(size)
	}
	return entries, nil
}
