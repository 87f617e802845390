package repair

import (
	"math/rand/v2"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// An old actor's packs are themselves partly dead, so the server has to stay well under twice their size.
func TestABusyServerHoldsLittleGarbage(t *testing.T) {
	const pack, packs, cycles = 4 << 20, 600, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	disks := []seaweed.DiskStatus{{All: 1 << 40, Free: 1 << 40}}
	status := seaweed.Status{Volumes: make([]seaweed.Volume, seaweed.Volumes), Disks: disks}
	for i := range status.Volumes {
		status.Volumes[i].ID = i
	}
	put := func() *seaweed.Volume {
		v := &status.Volumes[random.IntN(seaweed.Volumes)]
		v.Bytes += pack
		return v
	}
	var live [packs]*seaweed.Volume
	for i := range live {
		live[i] = put()
	}
	var worst, copied int64
	for cycle := range cycles {
		// Most packs die young.
		i := random.IntN(packs / (1 + cycle%4*10))
		live[i].Garbage += pack
		live[i] = put()
		for _, v := range dirty(status, false) {
			copied += v.Bytes - v.Garbage
			status.Volumes[v.ID] = seaweed.Volume{ID: v.ID, Bytes: v.Bytes - v.Garbage}
		}
		var held int64
		for _, v := range status.Volumes {
			held += v.Bytes
		}
		worst = max(worst, held)
	}
	held := float64(worst) / (packs * pack)
	cost := float64(copied) / (cycles * pack)
	t.Logf("it held at most %.2f times its packs, and copied %.2f bytes for each one freed", held, cost)
	if held > 1.21 || cost > 2.2 {
		t.Fail()
	}
}
