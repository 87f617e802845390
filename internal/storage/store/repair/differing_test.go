package repair

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// newOneSpare makes four servers, of which the one that it returns is retiring. It puts no pack.
func newOneSpare(t *testing.T) (sparePack, *storetest.Server) {
	t.Parallel()
	cluster := storetest.NewCluster(t, 4)
	cluster.Servers[3].Retiring = true
	return sparePack{t: t, cluster: cluster, id: storetest.NewID(), staying: cluster.Servers[:3]}, cluster.Servers[3]
}

// putVersion gives the servers a copy with a good checksum. Copies of different sizes stand for different contents.
func (p sparePack) putVersion(size int, servers ...*storetest.Server) {
	for _, s := range servers {
		storetest.Must(p.t, s.Put(p.t.Context(), p.id, storetest.Pack(p.id, size)))
	}
}

func (p sparePack) mustHaveVersion(size int, servers ...*storetest.Server) {
	p.t.Helper()
	for _, s := range servers {
		if data, err := s.Get(p.t.Context(), p.id, 0, -1); !bytes.Equal(data, storetest.Pack(p.id, size)) {
			p.t.Errorf("%s has %d bytes in place of its copy of %d: %v", s.Name, len(data), size, err)
		}
	}
}

// The other bytes may be a forgery, or what an old disk has brought back. The object may be the data key.
func TestOneCopyOfAnObjectOverwritesNoOther(t *testing.T) {
	p, spare := newOneSpare(t)
	for i, odd := range p.cluster.Servers {
		p.id = store.Object{Kind: store.KindKey, Number: uint64(i + 1)}.ID()
		p.putVersion(1000, p.cluster.Servers...)
		p.putVersion(1001, odd)
		p.repair(func(int) {})
		for _, s := range p.staying {
			if s != odd {
				p.mustHaveVersion(1000, s)
			}
		}
	}
	if spare.Has(p.id) {
		t.Error("the spare is still there, although the copies of a wrapped key may differ")
	}
}

// The spare is the only true copy. Its read has timed out, but its server would take a deletion.
func TestASpareThatCouldNotBeReadIsNotRemoved(t *testing.T) {
	p, spare := newOneSpare(t)
	p.putVersion(1001, p.staying...)
	p.putVersion(1000, spare)
	ctx, st := t.Context(), p.cluster.Store("")
	r := p.repairer(st)
	j := r.newJob(r.repairing, p.id)
	j.verdicts[spare.Name] = context.DeadlineExceeded
	view := survey(ctx, st.Servers())
	kept := view.servers.Order(seaweed.GroupOfPack(p.id))[:3]
	for _, s := range kept {
		storetest.Must(t, j.inspect(ctx, s))
	}
	if j.trim(ctx, view, view.servers, kept) {
		t.Error("repair sees nothing left to do")
	}
	p.mustHaveVersion(1000, spare)
}

// ofSize returns a Config.Authentic for which the true version is the one of that size.
func ofSize(size int) func([]byte) bool { return func(data []byte) bool { return len(data) == size } }

func TestForgedCopiesOfAnObjectDisplaceNoTrueOne(t *testing.T) {
	p, spare := newOneSpare(t)
	p.authentic = ofSize(1000)
	p.id = store.Object{Kind: store.KindSnapshot, Number: 1}.ID()
	p.putVersion(1001, p.staying...)
	p.putVersion(1000, spare)
	p.repair(func(int) {})
	p.mustHaveVersion(1000, p.staying...)
}

func TestAForgedCopyIsNotSpreadOverRottenTrueOnes(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = ofSize(2000)
	p.putVersion(2001, p.staying[0])
	for i, s := range p.staying[1:] {
		p.putVersion(2000, s)
		storetest.Rot(t, s.File(seaweed.PlaceOf(p.id).Volume, ".dat"), p.id, storetest.AtData+i*pieceSize*2)
	}
	p.repairWithAllAnswering()
	p.mustHaveVersion(2000, p.staying...)
}

// Such are the oldest packs, and the objects that are not encrypted.
func TestAPackWithNoProofIsRepairedAllTheSame(t *testing.T) {
	p, spare := newOneSpare(t)
	p.authentic = func([]byte) bool { return false }
	p.putVersion(1000, spare)
	p.repair(func(int) {})
	p.mustHaveVersion(1000, p.staying...)
}

// The pack is pieced together in a node's RAM, and no server has room for it.
func TestDamagedCopiesStayUntilAGoodOneIsStored(t *testing.T) {
	t.Parallel()
	p := sparePack{t: t, cluster: storetest.NewCluster(t, 0), id: storetest.NewID()}
	place := seaweed.PlaceOf(p.id)
	for i := range 3 {
		s := p.cluster.Add(storetest.SmallDisk(t, 32<<20))
		s.Start()
		p.putVersion(11<<20, s)
		storetest.Rot(t, s.File(place.Volume, ".dat"), p.id, storetest.AtData+i)
	}
	ctx, st := t.Context(), p.cluster.Store("")
	r := p.repairer(st)
	r.view.Store(survey(ctx, st.Servers()))
	for range 2 {
		r.repairKey(ctx, r.repairing, place.Volume, place.Key, st.Servers())
	}
	for _, s := range p.cluster.Servers {
		if keys, err := s.List(ctx, place.Volume); !keys[place.Key] || s.Has(p.id) {
			t.Errorf("%s no longer has its damaged copy: %v", s.Name, err)
		}
	}
}

// The pack cannot be pieced together while one of the two true copies is out of reach.
func TestAForgedCopyIsNotSpreadWhileARottenTrueOneIsAway(t *testing.T) {
	p, _ := newOneSpare(t)
	p.authentic = ofSize(2000)
	p.putVersion(2001, p.staying[0])
	for i, s := range p.staying[1:] {
		p.putVersion(2000, s)
		storetest.Rot(t, s.File(seaweed.PlaceOf(p.id).Volume, ".dat"), p.id, storetest.AtData+i*pieceSize*2)
	}
	p.staying[2].Kill()
	p.repair(func(int) {})
	if data, err := p.staying[1].Get(t.Context(), p.id, 0, -1); err == nil {
		t.Fatalf("a copy of %d bytes has replaced the rotten true one", len(data))
	}
	p.staying[2].Start()
	storetest.Eventually(t, func() error {
		p.repair(func(int) {})
		for _, s := range p.staying {
			if data, err := s.Get(t.Context(), p.id, 0, -1); !bytes.Equal(data, storetest.Pack(p.id, 2000)) {
				return fmt.Errorf("%s has %d bytes in place of the true copy: %v", s.Name, len(data), err)
			}
		}
		return nil
	})
}
