package datakey

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Every object of the catalog is laid out like this:
//
//	size  field
//	   8  "TORPORC1"
//	  16  a random salt
//	   n  the contents, in AES-256-GCM
//	  16  its tag, which also covers the object's kind and number
//
// The key is HKDF-Expand(the data key, "catalog" salt). It seals one object, so the nonce is zero.
// The layout is here, and not with the catalog, because it also tells which of two data keys a store belongs to.
const (
	magic    = "TORPORC1"
	saltSize = 16
)

var zeroNonce = make([]byte, 12)

// Unseal returns one of these errors.
var (
	ErrNotSealed = errors.New("it is no object of a catalog")
	ErrOtherKey  = errors.New("it was encrypted under another data key")
)

// Seal encrypts the contents of an object of the catalog.
func Seal(key *pack.Key, o store.Object, contents []byte) []byte {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	prefix := append([]byte(magic), salt...)
	return catalogCipher(key, salt).Seal(prefix, zeroNonce, contents, associatedData(o))
}

// Unseal is the reverse of Seal.
func Unseal(key *pack.Key, o store.Object, sealed []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(sealed, []byte(magic))
	if !ok || len(rest) < saltSize {
		return nil, ErrNotSealed
	}
	contents, err := catalogCipher(key, rest[:saltSize]).Open(nil, zeroNonce, rest[saltSize:], associatedData(o))
	if err != nil {
		return nil, ErrOtherKey
	}
	return contents, nil
}

func catalogCipher(key *pack.Key, salt []byte) cipher.AEAD {
	derived := must(hkdf.Expand(sha256.New, key[:], "catalog"+string(salt), 32))
	return must(cipher.NewGCM(must(aes.NewCipher(derived))))
}

func associatedData(o store.Object) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(o.Kind)}, o.Number)
}

// must is for calls that fail only if a length in this file is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
