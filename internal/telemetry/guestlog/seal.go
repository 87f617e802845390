package guestlog

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxCrashOutput bounds what a crash leaves in the registry.
const maxCrashOutput = 8 << 10

// Key encrypts the output that crashed guests leave in the registry. It is 32 secret bytes.
type Key []byte

// cipherFor derives the cipher of one actor.
func (k Key) cipherFor(uid actor.UID) cipher.AEAD {
	// None of these fails for a key of this size.
	own, _ := hkdf.Expand(sha256.New, k, string(uid[:]), 32)
	block, _ := aes.NewCipher(own)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Seal encrypts the end of a crashed guest's output. It returns nil if there is none.
func (k Key) Seal(uid actor.UID, chunks []Chunk) []byte {
	if len(chunks) == 0 {
		return nil
	}
	page, _ := Fill(nil, maxCrashOutput+(len(chunks)+1)*maxHeader, Last(maxCrashOutput, chunks))
	return k.cipherFor(uid).Seal(nil, nil, page, nil)
}

// Open is the reverse of Seal.
func (k Key) Open(uid actor.UID, sealed []byte) ([]Chunk, error) {
	if len(sealed) == 0 {
		return nil, nil
	}
	page, err := k.cipherFor(uid).Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt a guest's last words: %w", actor.ErrDamaged)
	}
	chunks, _ := Parse(page)
	return chunks, nil
}
