package checkpoint

import (
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/workset"
	"github.com/torpor-dev/torpor/internal/support/varint"
)

// ErrVersion means that a checkpoint is in an older or a newer format than this program's. Such a checkpoint is not damaged.
var ErrVersion = pack.ErrVersion

const (
	// guestSpaces counts the spaces that the guest itself reads and writes: index.Memory and index.Disk.
	guestSpaces  = 2
	maxKernel    = 1 << 30 // maxKernel bounds the kernel's state, in bytes.
	patchesSince = 6       // patchesSince is the first format that has index.Patches.
)

// A manifest is the root of a checkpoint. Its fields are stored in this order, after the format's version.
type manifest struct {
	build      string // build names the gVisor build that wrote the kernel's state.
	kernelSize int    // kernelSize is the length of that state, in bytes.
	ledgerSalt uint64 // ledgerSalt is the ledger.Table's Salt.
	answers    ledger.Answers
	credit     credit
	used       [guestSpaces]workset.History // used says which pages the recent awake periods have touched.
	index      *index.Index
	// wakeFrom is where the working set begins in the cold packs. It is stored only if it is not zero.
	wakeFrom position
}

func (m *manifest) encode() []byte {
	var w varint.Writer
	w.Uint(actor.WrittenFormat())
	w.Len(len(m.build))
	w.Bytes([]byte(m.build))
	w.Len(m.kernelSize)
	w.Fixed(m.ledgerSalt)
	m.answers.Encode(&w)
	w.Uint(uint64(m.credit.layout))
	w.Uint(uint64(m.credit.clean))
	for _, h := range m.used {
		h.Encode(&w)
	}
	m.index.Encode(&w)
	if m.wakeFrom != (position{}) {
		w.Uint32(m.wakeFrom.serial)
		w.Uint32(m.wakeFrom.offset)
	}
	return w
}

func decodeManifest(data []byte) (m manifest, err error) {
	in := varint.NewReader(data)
	version := in.Uint32()
	if in.Require(version > 0) && (version < pack.OldestVersion || version > pack.Version) {
		return m, pack.VersionError(version)
	}
	m.build = string(in.Bytes(in.Len()))
	m.kernelSize = int(in.Uint(maxKernel))
	m.ledgerSalt = in.Fixed()
	m.answers = ledger.DecodeAnswers(in)
	m.credit = credit{int64(in.Uint32()), int64(in.Uint32())}
	for s := range m.used {
		m.used[s] = workset.Decode(in)
	}
	spaces := index.Spaces
	if version < patchesSince {
		spaces = index.Patches
	}
	m.index = index.Decode(in, spaces)
	in.Require(len(m.index.Packs) > 0)
	if ahead := *in; ahead.Bytes(1) != nil {
		m.wakeFrom = position{in.Uint32(), in.Uint32()}
	}
	return m, in.End("manifest")
}
