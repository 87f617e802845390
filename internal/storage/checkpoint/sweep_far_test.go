package checkpoint

import (
	"context"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// makeFar restarts the engine with the packs on other machines, and with a disk cache.
func (a *sweptActor) makeFar(linkHasRoom bool) {
	a.cfg.Local = nil
	a.cfg.LinkHasRoom = func() bool { return linkHasRoom }
	a.cfg.CacheBytes = 64 * mib
	a.restart()
	a.direct.reads.Store(0)
}

func TestAFarSweepFillsTheDiskCacheForTheNext(t *testing.T) {
	a := newSweptActor(t)
	a.makeFar(true)
	first := a.cost(a.expectWholeSweep)
	if a.direct.reads.Load() == 0 {
		t.Error("no server was swept")
	}
	a.reader.WaitForCacheWrites()
	a.Drop(alice, false)
	if second := a.cost(a.expectWholeSweep); second.Fetched > first.Fetched/10 || second.CacheRead < first.Fetched/2 {
		t.Errorf("the first sweep cost %+v, and the second %+v", first, second)
	}
}

func TestAFarSweepOutlivesWrongBytesAndTheirCachedCopy(t *testing.T) {
	a := newSweptActor(t)
	a.makeFar(true)
	a.direct.spoil = func(data []byte) error {
		data[len(data)/2]++
		return nil
	}
	for range 2 {
		a.expectWholeSweep()
		a.reader.WaitForCacheWrites()
		a.Drop(alice, false)
	}
}

func TestABusyLinkIsNotSwept(t *testing.T) {
	a := newSweptActor(t)
	a.makeFar(false)
	a.expectWholeSweep()
	if n := a.direct.reads.Load(); n > 0 {
		t.Errorf("%d stretches were read", n)
	}
}

// stalledStore has a server that never answers a sweep.
type stalledStore struct{ *directStore }

func (s stalledStore) ReadInto(ctx context.Context, _ actor.PackID, _, _ int, _ []byte) ([]byte, error) {
	s.reads.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASweepLeavesAStalledServerToTheReadsThatHedge(t *testing.T) {
	a := newSweptActor(t)
	a.cfg.Store = stalledStore{a.direct}
	a.cfg.MemoryBytes = 16 * mib // This gives two buffers.
	a.makeFar(true)
	a.expectWholeSweep()
	if n := a.direct.reads.Load(); n == 0 || n > 4 {
		t.Errorf("the server was asked %d times", n)
	}
}

func TestAFarSweepIsPricedByWhatItsLinkCarriesDuringAFault(t *testing.T) {
	a := newSweptActor(t)
	const nearCost = leastPages / (pagesPerFault * sweepProcessors)
	near := a.sweepAfter([]uint32{1})
	// Half of the pages are random, so a sweep of leastPages carries between 200 and 400 MiB.
	for _, c := range []struct {
		name        string
		hasRoom     bool
		perFault    int64
		least, most int
	}{
		{"a quick link with a long round trip", true, mib, near, near},
		{"that link, while a wake waits for it", false, mib, nearCost, nearCost},
		{"a slow link", false, mib / 16, 3200, 6400},
		{"a quick link with no delay", true, mib / 16, farCost * nearCost / 3, farCost * nearCost / 3},
	} {
		a.cfg.LinkBytesPerFault = func() int64 { return c.perFault }
		a.makeFar(c.hasRoom)
		a.cfg.CacheBytes = 0
		a.restart()
		if after := a.sweepAfter([]uint32{1}); after < c.least || after > c.most {
			t.Errorf("%s: a sweep begins after %d faults, want %d to %d", c.name, after, c.least, c.most)
		}
	}
}
