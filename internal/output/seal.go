package output

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxLastWords bounds what a crash leaves in the registry.
const maxLastWords = 8 << 10

// Key encrypts the last words of a cluster's guests. It is 32 secret bytes.
type Key []byte

func (k Key) of(uid actor.UID) cipher.AEAD {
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
	page, _ := Fill(nil, maxLastWords+(len(chunks)+1)*maxHeader, Last(maxLastWords, chunks))
	return k.of(uid).Seal(nil, nil, page, nil)
}

// Open is the reverse of Seal.
func (k Key) Open(uid actor.UID, sealed []byte) ([]Chunk, error) {
	if len(sealed) == 0 {
		return nil, nil
	}
	page, err := k.of(uid).Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt a guest's last words: %w", actor.ErrDamaged)
	}
	chunks, _ := Parse(page)
	return chunks, nil
}
