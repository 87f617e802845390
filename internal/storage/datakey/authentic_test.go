package datakey

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// The forger changes any one byte, and mends the checksum.
func TestNoForgeryIsAuthentic(t *testing.T) {
	actor.NoteClusterFormat(actor.Format) // An object is the same in each format that can be read, so the next must be unreadable.
	keys, err := trust.New(trust.NewSecret())
	storetest.Must(t, err)
	key := &pack.Key{1}
	builder := pack.NewBuilder(key, storetest.NewID(), 5, nil)
	builder.Add(pack.Raw([]byte("pages")))
	builder.AddRoot(pack.Raw([]byte("a manifest")))
	snapshot := store.Object{Kind: store.KindSnapshot, Number: 7}
	w := newWrapper(keys)
	wrapping := w.wrapping(key, 3)

	authentic := Authenticator(keys, key)
	for what, data := range map[string][]byte{
		"a pack":        builder.Finish(),
		"a snapshot":    pack.Wrap(snapshot.ID(), Seal(key, snapshot, []byte("records"))),
		"a wrapped key": pack.Wrap(wrapping.ID(), w.aead.Seal(nil, nil, key[:], []byte(wrapping.String()))),
	} {
		if !authentic(data) {
			t.Errorf("%s is not authentic", what)
		}
		end := len(data) - 16
		for i := range end {
			forged := bytes.Clone(data[:end])
			forged[i]++
			sum := pack.Sum(forged)
			if authentic(append(forged, sum[:]...)) {
				t.Errorf("%s is authentic with byte %d changed", what, i)
			}
		}
	}
}

// Repair mends a rotten copy only from an authentic one.
func TestAnEmptyMarkerIsAuthentic(t *testing.T) {
	keys, err := trust.New(trust.NewSecret())
	storetest.Must(t, err)
	authentic := Authenticator(keys, &pack.Key{1})
	for kind, isMarker := range map[store.Kind]bool{
		store.KindClosure: true, store.KindEra: true, store.KindInquiry: true, store.KindTenure: true,
		store.KindSegment: false, store.KindSnapshot: false, store.KindKey: false,
	} {
		id := store.Object{Kind: kind, Number: 7}.ID()
		if got := authentic(pack.Wrap(id, nil)); got != isMarker {
			t.Errorf("an empty object of kind %d: authentic is %v", kind, got)
		}
		if authentic(pack.Wrap(id, []byte("forged"))) {
			t.Errorf("an object of kind %d is authentic with any contents", kind)
		}
	}
}

func TestAnObjectOfEachReadableFormatIsAuthentic(t *testing.T) {
	keys, err := trust.New(trust.NewSecret())
	storetest.Must(t, err)
	key := &pack.Key{1}
	w := newWrapper(keys)
	wrapping := w.wrapping(key, 0)
	data := pack.Wrap(wrapping.ID(), w.aead.Seal(nil, nil, key[:], []byte(wrapping.String())))
	for version := pack.OldestVersion - 1; version <= pack.Version+1; version++ {
		old := bytes.Clone(data[:len(data)-16])
		old[len(pack.Magic)] = byte(version)
		sum := pack.Sum(old)
		readable := pack.OldestVersion <= version && version <= pack.Version
		if got := Authenticator(keys, key)(append(old, sum[:]...)); got != readable {
			t.Errorf("a wrapped key of format %d: authentic is %v", version, got)
		}
	}
}
