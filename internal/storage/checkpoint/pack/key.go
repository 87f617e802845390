package pack

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Key is a cluster's data key, which package datakey keeps. It encrypts nothing itself, but other keys are derived from it:
//
//	an owner's key = HKDF-Expand(Key, "owner" uid)
//	a save's key   = HKDF-Expand(its owner's, "save" fence salt)
//
// With one key for each save, a nonce need only hold the pack's number and the frame's offset, and an actor that
// lives for years remains far from the limits of AES-GCM. To derive a key costs 2 µs, so none is cached.
type Key [32]byte

// Name returns an identifier of the key, which reveals nothing about it.
func (k *Key) Name() [8]byte { return [8]byte(expand(k[:], "name")) }

// Derive returns a key for other data that must outlast a change of the join secret. It is different for each purpose.
func (k *Key) Derive(purpose string) [32]byte { return [32]byte(expand(k[:], "purpose "+purpose)) }

func expand(key []byte, info string) []byte {
	return must(hkdf.Expand(sha256.New, key, info, len(Key{})))
}

// Cipher seals and opens the frames of one save. It is not safe for concurrent use.
type Cipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

// Cipher returns the cipher of the save that made a pack.
func (k *Key) Cipher(id actor.PackID, salt uint64) *Cipher {
	ownerKey := expand(k[:], "owner"+string(id.Owner[:]))
	info := le.AppendUint64([]byte("save"), uint64(id.Fence))
	info = le.AppendUint64(info, salt)
	saveKey := expand(ownerKey, string(info))
	return &Cipher{aead: must(cipher.NewGCM(must(aes.NewCipher(saveKey))))}
}

// What a frame holds is part of its nonce, so that no guest's page can pass for a manifest.
const (
	ofPages = iota
	ofManifest
	ofWholePack // This nonce is for the tag that ends a pack, which is no frame.
)

// nonceAt returns the nonce of a frame. The result is valid until the next call.
func (c *Cipher) nonceAt(id actor.PackID, offset, of uint32) []byte {
	nonce := le.AppendUint32(c.nonce[:0], id.N)
	nonce = le.AppendUint32(nonce, offset)
	return le.AppendUint32(nonce, of)
}

// seal encrypts body, and appends it to data as a frame.
func (c *Cipher) seal(data []byte, nonce []byte, body Body) []byte {
	data = append(data, body.codec)
	return c.aead.Seal(data, nonce, body.payload, data[len(data)-1:])
}

// tagOf returns the tag of all of a pack's bytes before that tag.
func (c *Cipher) tagOf(id actor.PackID, data []byte) []byte {
	return c.aead.Seal(nil, c.nonceAt(id, 0, ofWholePack), nil, data)
}

// Open decrypts a frame in place, and reports whether it is the one that r refers to, unchanged. If it is not, its bytes
// may have been overwritten.
func (c *Cipher) Open(r Ref, frame []byte) bool { return c.open(r, frame, ofPages) }

// OpenRaw is like Open for a frame that holds exactly len(to) bytes as they are, but decrypts them into to, and does not change frame.
// It reports false for any other frame.
func (c *Cipher) OpenRaw(to []byte, r Ref, frame []byte) bool {
	return len(frame) == len(to)+frameOverhead && frame[0] == codecRaw && c.openTo(to, r, frame, ofPages)
}

func (c *Cipher) open(r Ref, frame []byte, of uint32) bool {
	return len(frame) >= frameOverhead && c.openTo(frame[1:], r, frame, of)
}

func (c *Cipher) openTo(to []byte, r Ref, frame []byte, of uint32) bool {
	if len(frame) != int(r.Length) {
		return false
	}
	_, err := c.aead.Open(to[:0], c.nonceAt(r.Pack, r.Offset, of), frame[1:], frame[:1])
	return err == nil
}

// OpenManifest is like Open, for the frame that root names. It does not change frame. It returns a body for Decode, or
// nil.
func (k *Key) OpenManifest(root actor.Root, frame []byte) []byte {
	salt, sealed := bytes.CutPrefix(root.Sum[:], []byte(sealedRoot))
	if !sealed {
		return nil
	}
	frame = bytes.Clone(frame)
	r := Ref{Pack: root.Pack, Salt: le.Uint64(salt), Offset: root.Offset, Length: root.Length}
	if !k.Cipher(r.Pack, r.Salt).open(r, frame, ofManifest) {
		return nil
	}
	return r.Body(frame)
}
