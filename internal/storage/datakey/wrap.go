package datakey

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A wrapped key is the payload of a store.Object:
//
//	12 bytes  a random nonce
//	32 bytes  the data key, encrypted with AES-256-GCM
//	16 bytes  GCM's tag, which also covers the object's name
//
// The object's number is 32 bits that tell join secrets apart, and then 28 bits that tell data keys apart.
// So one name only ever holds one key under one secret, and a listing alone says which secret opens what.
const keyIDBits = store.NumberBits - 32

// wrapper wraps and unwraps data keys under one join secret.
type wrapper struct {
	aead     cipher.AEAD
	secretID uint64
}

func newWrapper(keys *trust.Keys) wrapper {
	block, err := aes.NewCipher(keys.Derive("wrapping of the data key"))
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for a cipher other than AES
	}
	return wrapper{aead: aead, secretID: uint64(binary.BigEndian.Uint32(keys.Derive("name of the join secret")))}
}

// object returns where the key of that name is kept under this secret.
func (w wrapper) object(kind store.Kind, keyName [8]byte) store.Object {
	keyID := binary.BigEndian.Uint64(keyName[:]) >> (64 - keyIDBits)
	return store.Object{Kind: kind, Number: w.secretID<<keyIDBits | keyID}
}

func keyIDOf(o store.Object) uint64 { return o.Number & (1<<keyIDBits - 1) }

// owns reports whether an object is a key, or a proposal, that this secret opens.
func (w wrapper) owns(o store.Object) bool {
	isKey := o.Kind == store.KindKey || o.Kind == store.KindKeyProposal
	return isKey && o.Number>>keyIDBits == w.secretID
}

// put stores a wrapped key. A folder or a bucket that has the name keeps what it has, unless that is damaged.
func (w wrapper) put(ctx context.Context, st store.Store, kind store.Kind, key *pack.Key) error {
	o := w.object(kind, key.Name())
	wrapped := w.aead.Seal(nil, nil, key[:], []byte(o.String()))
	err := store.PutObject(ctx, st, o, wrapped)
	if errors.Is(err, store.ErrTaken) {
		err = w.keepOrMend(ctx, st, o, key, wrapped)
	}
	if err != nil {
		return fmt.Errorf("store the data key: %w", err)
	}
	return nil
}

// keepOrMend settles a put of a wrapped key whose name is taken.
func (w wrapper) keepOrMend(ctx context.Context, st store.Store, o store.Object, key *pack.Key, wrapped []byte) error {
	stored, err := w.read(ctx, st, o)
	if err == nil && *stored != *key {
		return ErrTwoKeys
	}
	if !isLost(err) {
		return err
	}
	if err := store.DeleteObject(ctx, st, o); err != nil {
		return err
	}
	return store.PutObject(ctx, st, o, wrapped)
}

// read fetches and unwraps a key. It skips copies that are damaged or forged.
func (w wrapper) read(ctx context.Context, st store.Store, o store.Object) (*pack.Key, error) {
	key := new(pack.Key)
	_, err := store.ReadObject(ctx, st, o, func(payload []byte) error {
		plain, err := w.aead.Open(nil, nil, payload, []byte(o.String()))
		if err != nil || len(plain) != len(key) {
			return errors.New("it does not decrypt")
		}
		copy(key[:], plain)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the data key: %w", err)
	}
	return key, nil
}
