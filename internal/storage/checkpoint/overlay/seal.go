package overlay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const tagSize = 16

// spillCipher has a key that dies with the process, since a spill file's blocks outlive it on the disk.
var spillCipher = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, 32)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // only a wrong length is an error
	aead, _ := cipher.NewGCM(block)
	return aead
})

var pagesSealed atomic.Uint64

// seal is what stays in RAM of a page that has spilled.
type seal struct {
	nonce [12]byte
	tag   [tagSize]byte
}

// sealPage appends a page to run, encrypted.
func sealPage(run, page []byte) ([]byte, *seal) {
	s := new(seal)
	binary.LittleEndian.PutUint64(s.nonce[:], pagesSealed.Add(1))
	run = spillCipher().Seal(run, s.nonce[:], page, nil)
	end := len(run) - tagSize
	copy(s.tag[:], run[end:])
	return run[:end], s
}

// open decrypts a page in place, and reports whether it is unchanged.
//
// Preconditions: page has the capacity for a tag after it.
func (s *seal) open(page []byte) bool {
	_, err := spillCipher().Open(page[:0], s.nonce[:], append(page, s.tag[:]...), nil)
	return err == nil
}
