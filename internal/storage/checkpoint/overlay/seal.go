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

// spillCipher has a key that is lost when the process ends, because a spill file's blocks remain on the disk after that.
var spillCipher = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, 32)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // The only error is for a key of the wrong length.
	aead, _ := cipher.NewGCM(block)
	return aead
})

// pagesSealed gives each spilled page a nonce of its own.
var pagesSealed atomic.Uint64

// A seal is what remains in RAM of a page that has spilled.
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
