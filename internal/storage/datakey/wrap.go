package datakey

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A wrapped key is the payload of a store.Object:
//
//	12 bytes  a random nonce
//	32 bytes  the data key, encrypted with AES-256-GCM
//	4n bytes  the names of the earlier join secrets, big-endian, and encrypted with it
//	16 bytes  GCM's tag, which also covers the object's name
//
// The object's number is 32 bits that tell join secrets apart, and then 28 bits that tell data keys apart.
// So one name only ever holds one key under one secret, and a listing alone says which secret opens what.
// The wrapping's generation is added to the first 32 bits. It is 0 at first, and each change of the secret raises it.
const (
	keyIDBits   = store.DataKeyIDBits
	generations = 1 << 12
)

// wrapper wraps and unwraps data keys under one join secret.
type wrapper struct {
	aead     cipher.AEAD
	secretID uint32
}

func newWrapper(keys *trust.Keys) wrapper { return openerOf(keys).wrapper() }

// An opener is all that a wrapper takes from its secret: 32 bytes of key, and 4 of the secret's name.
type opener [36]byte

func openerOf(keys *trust.Keys) opener {
	return opener(append(keys.Derive("wrapping of the data key"), keys.Derive("name of the join secret")...))
}

func (o opener) wrapper() wrapper {
	block, err := aes.NewCipher(o[:32])
	if err != nil {
		panic(err) // only for a key of the wrong length
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only for a cipher other than AES
	}
	return wrapper{aead: aead, secretID: binary.BigEndian.Uint32(o[32:])}
}

// object returns where the key of that name is first kept under this secret.
func (w wrapper) object(kind store.Kind, keyName [8]byte) store.Object {
	keyID := binary.BigEndian.Uint64(keyName[:]) >> (64 - keyIDBits)
	return store.Object{Kind: kind, Number: uint64(w.secretID)<<keyIDBits | keyID}
}

// wrapping returns the name of one generation of the data key under this secret.
func (w wrapper) wrapping(key *pack.Key, generation uint32) store.Object {
	w.secretID += generation
	return w.object(store.KindKey, key.Name())
}

// generationOf returns the generation of an object that this secret opens. For any other it returns generations or more.
func (w wrapper) generationOf(o store.Object) uint32 { return uint32(o.Number>>keyIDBits) - w.secretID }

// owns reports whether an object is a key, or a proposal, that this secret opens.
func (w wrapper) owns(o store.Object) bool {
	isKey := o.Kind == store.KindKey || o.Kind == store.KindKeyProposal
	return isKey && w.generationOf(o) < generations
}

// wrappingsOf returns those of the objects that hold the data key under this secret.
func (w wrapper) wrappingsOf(key *pack.Key, objects []store.Object) []store.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(o store.Object) bool {
		return !w.owns(o) || o != w.wrapping(key, w.generationOf(o))
	})
}

// readAny returns the key from the first of some wrappings that can be read. If none can, the error says that the key
// is lost only if every one of them is.
func (w wrapper) readAny(ctx context.Context, st store.Store, wrappings []store.Object) (*pack.Key, error) {
	failure := store.ErrNotFound
	for _, o := range wrappings {
		key, err := w.read(ctx, st, o)
		if err == nil {
			return key, nil
		}
		if !isLost(err) || errors.Is(failure, store.ErrNotFound) {
			failure = err
		}
	}
	return nil, failure
}

// put stores the first generation of a wrapped key.
func (w wrapper) put(ctx context.Context, st store.Store, kind store.Kind, key *pack.Key) error {
	return w.putAs(ctx, st, w.object(kind, key.Name()), key)
}

// putAs stores a wrapped key, with the names of the earlier secrets.
// A folder or a bucket that has the object keeps what it has, unless that is damaged.
func (w wrapper) putAs(ctx context.Context, st store.Store, o store.Object, key *pack.Key, earlier ...uint32) error {
	plain := slices.Clone(key[:])
	for _, id := range earlier {
		plain = binary.BigEndian.AppendUint32(plain, id)
	}
	wrapped := w.aead.Seal(nil, nil, plain, []byte(o.String()))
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
	key, _, err := w.unwrap(ctx, st, o)
	return key, err
}

// unwrap is read, but it also returns the names of the earlier secrets.
func (w wrapper) unwrap(ctx context.Context, st store.Store, o store.Object) (key *pack.Key, earlier []uint32, err error) {
	key = new(pack.Key)
	var names []byte
	_, err = store.ReadObject(ctx, st, o, func(payload []byte) error {
		plain, err := w.aead.Open(nil, nil, payload, []byte(o.String()))
		if err != nil || len(plain) < len(key) || len(plain)%4 != 0 {
			return errors.New("it does not decrypt")
		}
		copy(key[:], plain)
		names = plain[len(key):]
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("read the data key: %w", err)
	}
	for name := range slices.Chunk(names, 4) {
		earlier = append(earlier, binary.BigEndian.Uint32(name))
	}
	return key, earlier, nil
}
