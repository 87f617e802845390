package index

import (
	"math"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/support/varint"
)

const maxGroup = math.MaxUint32 / pageset.Group

var allPages = pageset.Range(0, pageset.Group)

// Encode appends the index to a manifest, as docs/format.md lays out.
func (x *Index) Encode(w *varint.Writer) {
	w.Uint32(x.nextSerial)
	w.Len(len(x.Packs))
	var last Pack
	for _, p := range x.Packs {
		w.Uint32(p.Serial - last.Serial)
		var nonceChange uint64
		if p.ID.Nonce != last.ID.Nonce {
			nonceChange = newNonce
		}
		switch {
		case p.ID.Owner != last.ID.Owner:
			w.Uint(newOwner | nonceChange)
			w.Bytes(p.ID.Owner[:])
			w.Uint(uint64(p.ID.Fence))
			w.Fixed(p.Salt)
		case p.ID.Fence != last.ID.Fence || p.Salt != last.Salt:
			w.Uint(newSave | nonceChange)
			w.Uint(uint64(p.ID.Fence))
			w.Fixed(p.Salt)
		default:
			w.Uint(sameSave | nonceChange)
		}
		if nonceChange != 0 {
			w.Uint32(uint32(p.ID.Nonce))
		}
		w.Delta(last.ID.N, p.ID.N)
		w.Uint(uint64(p.Size))
		w.Uint(uint64(p.Live))
		last = p
	}
	for _, branches := range x.Branches {
		encodeBranches(w, branches)
	}
}

// Each row of the table of packs begins by saying how it differs from the row before.
const (
	sameSave = iota
	newSave
	newOwner

	// newNonce is added to one of those if the nonce differs too.
	newNonce = 4
)

func encodeBranches(w *varint.Writer, branches []*Branch) {
	w.Len(len(branches))
	var group uint32
	var last Place
	for _, b := range branches {
		w.Uint32(b.Group - group)
		w.Delta(last.Serial, b.Place.Serial)
		w.Delta(last.Offset+last.Length, b.Place.Offset)
		w.Uint32(b.Place.Length)
		w.Fixed(uint64(b.Packs))
		if b.Pages == allPages {
			w.Uint(0)
		} else {
			w.Uint(1)
			for _, word := range b.Pages {
				w.Fixed(word)
			}
		}
		group = b.Group + 1
		last = b.Place
	}
}

// Decode reads what Encode wrote in a format of so many spaces. If in has failed afterwards, the result is of no use.
func Decode(in *varint.Reader, spaces Space) *Index {
	x := &Index{nextSerial: in.Uint32()}
	var p Pack
	for i := range in.Len() {
		serial := p.Serial + in.Uint32()
		if !in.Require((i == 0 || serial > p.Serial) && serial < x.nextSerial) {
			break
		}
		p.Serial = serial
		changes := in.Uint(newOwner | newNonce)
		change := changes &^ newNonce
		in.Require(change <= newOwner)
		if change == newOwner {
			copy(p.ID.Owner[:], in.Bytes(len(p.ID.Owner)))
		}
		if change != sameSave {
			p.ID.Fence = actor.Fence(in.Uint(math.MaxUint64))
			p.Salt = in.Fixed()
		}
		if changes&newNonce != 0 {
			p.ID.Nonce = actor.Nonce(in.Uint32())
		}
		p.ID.N = in.Delta(p.ID.N)
		p.Size = int64(in.Uint32())
		p.Live = int64(in.Uint32())
		x.Packs = append(x.Packs, p)
	}
	for s := range spaces {
		x.Branches[s] = decodeBranches(in)
	}
	return x
}

func decodeBranches(in *varint.Reader) (branches []*Branch) {
	var group uint32
	var last Place
	for range in.Len() {
		b := &Branch{Group: group + uint32(in.Uint(maxGroup)), Pages: allPages}
		b.Place.Serial = in.Delta(last.Serial)
		b.Place.Offset = in.Delta(last.Offset + last.Length)
		b.Place.Length = uint32(in.Uint(maxFrame))
		b.Packs = Filter(in.Fixed())
		if in.Uint(1) == 1 {
			for w := range b.Pages {
				b.Pages[w] = in.Fixed()
			}
		}
		if !in.Require(b.Group <= maxGroup && !b.Pages.Empty()) {
			break
		}
		branches = append(branches, b)
		group = b.Group + 1
		last = b.Place
	}
	return branches
}
