// Package ledger lays out an actor's request ids, and its latest answers, in pages.
//
// The ids are in a hash table that grows one bucket at a time. Buckets are the
// leaves of a binary tree over the bits of a key's hash: node 1 is the root,
// and a node n that fills up is split into 2n and 2n+1. Node n lies at page 2n.
// The tree needs no directory, because the manifest already says which pages are
// stored: a key's bucket is the first stored node on its path.
package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A bucket is the byte 1, a count in two bytes, and so many entries: Key, then
// Print, Origin, Seq and Epoch in eight bytes each, then one byte: 0 unless Undone or Reach is set, and else 1 plus Reach.
const (
	// BucketPages is the size of a bucket, in pages.
	BucketPages = 2
	// BucketSize is the size of a bucket, in bytes.
	BucketSize = BucketPages * actor.PageSize

	// Capacity is the most entries that a bucket holds.
	Capacity = (BucketSize - headerSize) / entrySize

	headerSize = 3
	entrySize  = 49
	maxDepth   = 30
)

var le = binary.LittleEndian

// Table is a checkpoint's table of ids.
type Table struct {
	Salt   uint64                 // Salt keeps a client from choosing ids that share a bucket.
	Stored func(page uint32) bool // Stored reports whether the checkpoint has a page.
}

// child returns the node below node that is on key's path. Each level of the tree uses one more bit of the key's hash.
func (t Table) child(node uint32, key [16]byte) uint32 {
	level := bits.Len32(node) - 1
	bit := xxh3.HashSeed(key[:], t.Salt) >> level & 1
	return 2*node + uint32(bit)
}

// Bucket returns the first page of key's bucket. It reports false if the table is empty.
func (t Table) Bucket(key [16]byte) (page uint32, ok bool) {
	node := uint32(1)
	for range maxDepth {
		if t.Stored(node * BucketPages) {
			return node * BucketPages, true
		}
		node = t.child(node, key)
	}
	return BucketPages, false
}

// Find looks for key in a bucket.
func Find(bucket []byte, key [16]byte) (actor.Entry, bool, error) {
	entries, err := Decode(bucket)
	if i := slices.IndexFunc(entries, func(e actor.Entry) bool { return e.Key == key }); i >= 0 {
		return entries[i], true, nil
	}
	return actor.Entry{}, false, err
}

// ReadBuckets returns the stored buckets that begin at the given pages, by first page.
type ReadBuckets func(firstPages []uint32) (map[uint32][]byte, error)

// Update adds entries to the table, and returns the buckets that change, by
// first page. A bucket that has been split is all zeros. read is called once.
func (t Table) Update(entries map[[16]byte]actor.Entry, read ReadBuckets) (map[uint32][]byte, error) {
	added := map[uint32][]actor.Entry{}
	for key, e := range entries {
		page, _ := t.Bucket(key)
		added[page] = append(added[page], e)
	}
	old, err := read(slices.Sorted(maps.Keys(added)))
	if err != nil {
		return nil, err
	}
	changed := map[uint32][]byte{}
	for page, list := range added {
		if t.Stored(page) {
			kept, err := Decode(old[page])
			if err != nil {
				return nil, err
			}
			kept = slices.DeleteFunc(kept, func(e actor.Entry) bool {
				_, replaced := entries[e.Key]
				return replaced
			})
			list = append(kept, list...)
			changed[page] = make([]byte, BucketSize)
		}
		if err := t.place(page/BucketPages, list, changed); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

// place puts entries in a node, or below it if they do not fit.
func (t Table) place(node uint32, entries []actor.Entry, buckets map[uint32][]byte) error {
	if len(entries) <= Capacity {
		buckets[node*BucketPages] = Encode(entries)
		return nil
	}
	if bits.Len32(node) == maxDepth {
		return errors.New("the ledger is full")
	}
	var halves [2][]actor.Entry
	for _, e := range entries {
		side := t.child(node, e.Key) % 2
		halves[side] = append(halves[side], e)
	}
	return errors.Join(t.place(2*node, halves[0], buckets), t.place(2*node+1, halves[1], buckets))
}

// Encode returns the bucket that has some entries.
//
// Preconditions: len(entries) <= Capacity.
func Encode(entries []actor.Entry) []byte {
	b := make([]byte, 0, BucketSize)
	b = append(b, 1)
	b = le.AppendUint16(b, uint16(len(entries)))
	for _, e := range entries {
		b = append(b, e.Key[:]...)
		for _, v := range [...]uint64{e.Print, e.Origin, uint64(e.Seq), uint64(e.Epoch)} {
			b = le.AppendUint64(b, v)
		}
		b = append(b, 0)
		if e.Undone || e.Reach == actor.InStream {
			b[len(b)-1] = 1 + byte(e.Reach)
		}
	}
	return b[:BucketSize]
}

// Decode returns a bucket's entries.
func Decode(bucket []byte) ([]actor.Entry, error) {
	if len(bucket) != BucketSize || bucket[0] != 1 || le.Uint16(bucket[1:]) > Capacity {
		return nil, fmt.Errorf("malformed ledger bucket: %w", actor.ErrDamaged)
	}
	entries := make([]actor.Entry, le.Uint16(bucket[1:]))
	for i := range entries {
		b := bucket[headerSize+i*entrySize:]
		entries[i] = actor.Entry{
			Key:    [16]byte(b),
			Print:  le.Uint64(b[16:]),
			Origin: le.Uint64(b[24:]),
			Seq:    actor.Seq(le.Uint64(b[32:])),
			Epoch:  actor.Epoch(le.Uint64(b[40:])),
			Undone: b[48] != 0 && b[48] != 1+byte(actor.InStream),
			Reach:  actor.Reach(max(b[48], 1) - 1),
		}
	}
	return entries, nil
}
