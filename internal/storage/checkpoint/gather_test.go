package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// gatherer can pretend that no one copy has more than so many ranges whole.
type gatherer struct {
	*memStore
	most int
}

func (g gatherer) Gather(ctx context.Context, id actor.PackID, ranges []store.Range, check func([]byte) error) (all []byte, _ error) {
	if len(ranges) > g.most {
		return nil, actor.ErrDamaged
	}
	for i, r := range ranges {
		if r.N <= 0 || i > 0 && r.Off < ranges[i-1].Off+ranges[i-1].N {
			g.t.Errorf("the ranges are %v", ranges)
		}
		data, err := g.Read(ctx, id, r.Off, r.N, func([]byte) error { return nil })
		if err != nil {
			return nil, err
		}
		all = append(all, data...)
	}
	return all, check(all)
}

func TestScatteredPagesShareRequests(t *testing.T) {
	const pages, stride = 8192, 32
	r := newRig(t, 64*mib, 8*mib)
	data := noise(newRand(1), pages)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, data)
	root := r.sleep(im)
	var scattered []uint32
	for n := uint32(0); n < pages; n += stride {
		scattered = append(scattered, n)
	}
	load := func() Stats {
		im := r.open(alice, root)
		defer im.Close()
		var loaded atomic.Int64
		cost := r.cost(func() {
			r.must(im.Memory.Load(t.Context(), scattered, func(first uint32, got []byte) error {
				loaded.Add(1)
				if !bytes.Equal(got, data[first*pageSize:][:pageSize]) {
					return errors.New("wrong bytes")
				}
				return nil
			}))
		})
		if loaded.Load() != pages/stride {
			t.Errorf("%d pages were loaded", loaded.Load())
		}
		r.reader.WaitForCacheWrites()
		return cost
	}
	from := func(st store.Store) Stats {
		r.cfg.Store, r.cfg.Dir = st, t.TempDir()
		r.restart()
		return load()
	}

	alone := from(r.st)
	together := from(gatherer{r.st, pages})
	t.Logf("alone %+v, together %+v", alone, together)
	if together.StoreReads > alone.StoreReads/5 || together.Fetched > alone.Fetched+256<<10 {
		t.Error("want far fewer requests for the same bytes")
	}
	r.Drop(alice, false)
	if again := load(); again.Fetched > 0 {
		t.Errorf("the disk cache missed: %+v", again)
	}
	from(gatherer{r.st, 3})
}
