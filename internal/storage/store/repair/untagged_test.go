package repair

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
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
