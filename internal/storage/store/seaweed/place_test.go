package seaweed

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// If this changes, no stored pack can be found.
func TestPlaceIsFixed(t *testing.T) {
	id := actor.PackID{Owner: actor.UID{1, 2, 3}, Fence: 4, N: 5}
	if got, want := PlaceOf(id).String(), "71,96e313f8c1c98c9e16c03a95"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if PlaceOf(id).Key.Group(PlaceOf(id).Volume) != GroupOf(id.Owner) {
		t.Error("the key does not begin with the group")
	}
	id.Fence = actor.TemplateFence
	if got, want := PlaceOf(id).String(), "93,6af1e9fa8fa485d8b7034baa"; got != want {
		t.Errorf("a template's: got %s, want %s", got, want)
	}
	object := store.Object{Kind: store.KindSnapshot, Number: 7}
	place := PlaceOf(object.ID())
	if place.Volume != 129 || place.Key != 0x2000000000000007 || place.Key.Object() != object {
		t.Errorf("an object's: got %s", place)
	}
}

func FuzzSoundRows(f *testing.F) {
	f.Add(encodeRows([]row{{7, 8, 0}}), append([]byte{3, 19: 7}, make([]byte, 40)...))
	f.Fuzz(func(t *testing.T, idx, dat []byte) {
		rows, end, err := validRows(decodeRows(idx), bytes.NewReader(dat), int64(len(dat)))
		if err != nil || end > int64(max(len(dat), superBlockSize)) {
			t.Fatalf("the end is %d of %d: %v", end, len(dat), err)
		}
		for _, r := range rows {
			if r.end() > end {
				t.Errorf("%+v is past the end, %d", r, end)
			}
		}
	})
}

func FuzzMessage(f *testing.F) {
	f.Add([]byte(message{}.text(1, "a").uint(2, 7)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value := message(data).field(2); !bytes.HasSuffix(data, value) {
			t.Errorf("%x is not part of %x", value, data)
		}
	})
}
