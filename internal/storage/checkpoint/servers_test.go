package checkpoint

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// Each read of a rotten pack has every server that holds it check all of it, while other actors wait.
func TestARuinedPackIsNotSearchedFrameByFrame(t *testing.T) {
	t.Parallel()
	servers := storetest.NewCluster(t, 3)
	r := newRig(t, 0, 0)
	r.cfg.Store = servers.Store("")
	r.restart()
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 1500))
	root := r.sleep(im)
	first := root.Pack
	first.N = 0
	for _, s := range servers.Servers {
		f, err := os.OpenFile(s.File(seaweed.PlaceOf(first).Volume, ".dat"), os.O_WRONLY, 0)
		r.must(err)
		_, err = f.WriteAt([]byte("rotten"), mib)
		r.must(errors.Join(err, f.Close()))
	}

	im, began := r.open(alice, root), time.Now()
	c := r.cost(func() {
		if err := im.Memory.ReadAt(make([]byte, 1500*pageSize), 0); !errors.Is(err, actor.ErrDamaged) {
			t.Errorf("reading a pack with no good copy: %v", err)
		}
	})
	t.Logf("%d reads in %v", c.StoreReads, time.Since(began))
	if c.StoreReads > 20 {
		t.Error("that is too many")
	}
}
