package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func FuzzBucket(f *testing.F) {
	f.Add(Encode(nil)[:headerSize])
	f.Add(Encode([]actor.Entry{{Key: [16]byte{1}, Print: 2, Origin: 3, Seq: 4, Epoch: 5, Undone: true}})[:headerSize+entrySize])
	f.Fuzz(func(t *testing.T, start []byte) {
		bucket := make([]byte, max(BucketSize, len(start)))
		copy(bucket, start)
		entries, err := Decode(bucket)
		if err != nil {
			if _, _, err := Find(bucket, [16]byte{}); !errors.Is(err, actor.ErrDamaged) {
				t.Fatalf("Find gave %v", err)
			}
			return
		}
		if again, err := Decode(Encode(entries)); err != nil || !slices.Equal(again, entries) {
			t.Fatalf("it does not survive encoding: %v", err)
		}
	})
}

// Zeros must never be taken for "this id has not been used".
func TestABucketOfZerosIsDamage(t *testing.T) {
	if _, _, err := Find(make([]byte, BucketSize), [16]byte{1}); !errors.Is(err, actor.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}
