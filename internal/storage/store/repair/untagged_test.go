package repair

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func (p sparePack) rot(servers ...*storetest.Server) {
	for i, s := range servers {
		storetest.Rot(p.t, s.File(seaweed.PlaceOf(p.id).Volume, ".dat"), p.id, storetest.AtData+i*pieceSize*2)
	}
}

// No pack of format 3 has a tag.
func TestRotInAPackWithNoTagIsMended(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = func([]byte) bool { return false }
	p.trueFrames = ofSize(4000)
	for rotten := 1; rotten <= len(p.staying); rotten++ {
		p.id = storetest.NewID()
		p.putVersion(4000, p.staying...)
		p.rot(p.staying[:rotten]...)
		p.repair(func(int) {})
		p.mustHaveVersion(4000, p.staying...)
	}
}

func TestTwoForgedCopiesOfAPackWithANonceDisplaceNoRottenTrueOne(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = ofSize(2000)
	p.id.Nonce = 7
	p.putVersion(2001, p.staying[1:]...)
	p.putVersion(2000, p.staying[0])
	p.rot(p.staying[0])
	p.repair(func(int) {})
	p.rot(p.staying[0]) // The disk recovers.
	p.mustHaveVersion(2000, p.staying[0])
}

// A forger needs no key to cut a pack off after one of its frames.
func TestTwoCopiesOfAPackWithNoTagThatAreCutShortDisplaceNoRottenWholeOne(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = func([]byte) bool { return false }
	p.trueFrames = func([]byte) bool { return true }
	for _, at := range []int{storetest.AtData, storetest.AtLength} { // Rot in its length leaves none of a copy's bytes to be read.
		p.id = storetest.NewID()
		file := p.staying[0].File(seaweed.PlaceOf(p.id).Volume, ".dat")
		p.putVersion(3999, p.staying[1:]...)
		p.putVersion(4000, p.staying[0])
		storetest.Rot(t, file, p.id, at)
		p.repair(func(int) {})
		storetest.Rot(t, file, p.id, at) // The disk recovers.
		p.mustHaveVersion(4000, p.staying[0])
	}
}

func TestACopyWithNoTagThatCannotBeReadIsMendedByOneThatIsAsLong(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = func([]byte) bool { return false }
	p.trueFrames = ofSize(4000)
	p.id = storetest.NewID()
	p.putVersion(4000, p.staying...)
	storetest.Rot(t, p.staying[0].File(seaweed.PlaceOf(p.id).Volume, ".dat"), p.id, storetest.AtLength)
	p.repair(func(int) {})
	p.mustHaveVersion(4000, p.staying...)
}

// A template's pack has no nonce, and its forgery may claim to be of a format that had no tags.
func TestTwoForgedCopiesOfAPackWithNoNonceDisplaceNoRottenTrueOne(t *testing.T) {
	p, _ := newOneSpare(t)
	key := &pack.Key{1}
	p.authentic = key.Authentic
	p.trueFrames = key.HasOnlyTrueFrames
	build := func(key *pack.Key, format byte) []byte {
		b := pack.NewBuilder(key, p.id, 1, nil)
		b.AddAt(pack.Margin, make([]byte, 4000))
		data := b.Finish()
		data[len(pack.Magic)] = format
		sum := pack.Sum(data[:len(data)-16])
		return append(data[:len(data)-16], sum[:]...)
	}
	try := func(trueFormat, forgedFormat byte) error {
		p.id = storetest.NewID()
		truth := build(key, trueFormat)
		holder := p.staying[0]
		storetest.Must(t, holder.Put(t.Context(), p.id, truth))
		for _, s := range p.staying[1:] {
			storetest.Must(t, s.Put(t.Context(), p.id, build(&pack.Key{2}, forgedFormat)))
		}
		volume, err := os.OpenFile(holder.File(seaweed.PlaceOf(p.id).Volume, ".dat"), os.O_RDWR, 0)
		storetest.Must(t, err)
		defer volume.Close()
		content, err := io.ReadAll(volume)
		storetest.Must(t, err)
		at := bytes.Index(content, truth) + len(truth)/2
		write := func(b byte) {
			_, err := volume.WriteAt([]byte{b}, int64(at))
			storetest.Must(t, err)
		}

		write(^content[at])
		st := p.cluster.Store("")
		r := p.repairer(st)
		r.Check = pack.Check
		r.repair(t.Context(), r.repairing, survey(t.Context(), st.Servers()), p.id, st.Servers())
		write(content[at]) // The disk recovers.
		if data, err := holder.Get(t.Context(), p.id, 0, -1); !bytes.Equal(data, truth) {
			return fmt.Errorf("forgeries of format %d have displaced a pack of format %d (%v)", forgedFormat, trueFormat, err)
		}
		return nil
	}
	storetest.Must(t, errors.Join(try(pack.Version, pack.Version), try(pack.Version, pack.OldestVersion)))
	storetest.Must(t, try(pack.OldestVersion, pack.OldestVersion))
}

// The retiring server's copy is forged, so nothing would be lost with it. The true copies have all rotted in one place.
func TestAPackThatIsBeyondRepairHoldsUpNoRetirement(t *testing.T) {
	p, spare := newOneSpare(t)
	p.authentic = ofSize(2000)
	p.id.Nonce = 7
	p.putVersion(2001, spare)
	p.putVersion(2000, p.staying...)
	for _, s := range p.staying {
		p.rot(s)
	}
	p.repair(func(int) {})
	p.repair(func(int) {})
	left, err := Remaining(t.Context(), p.cluster.Store(""), spare.Name)
	if err == nil && left > 0 {
		err = fmt.Errorf("%d packs still need the server", left)
	}
	knownbug.Expect(t, "KB-34", err)
}
