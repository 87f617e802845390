package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// fill leaves a catalog that has no writer. Its snapshot has ten actors, in several parts, and so many segments add one each.
func (r *rig) fill(segments int) {
	for i := range 10 {
		r.create(actor.ID(fmt.Sprint("early-", i)))
	}
	n := r.start("node")
	r.await()
	for i := range segments {
		r.create(actor.ID(fmt.Sprint("late-", i)))
	}
	Must(r, n.stop())
}

// rebuilder is as a process that has just started.
func (r *rig) rebuilder() Rebuild {
	reg, err := registry.ConnectToRebuild(r.ctx, []string{r.server.Addr()}, r.server.Keys)
	Must(r, err)
	r.Cleanup(func() { reg.Close() })
	return Rebuild{Catalog: r.Catalog, Registry: reg, Log: quiet, partBytes: 700, InquiryWait: time.Nanosecond}
}

// actors reconnects, and returns all the records.
func (r *rig) actors() []actor.Record {
	r.Helper()
	r.reg = r.server.Connect(r)
	recs, _, err := r.reg.Actors().List(r.ctx, "", 1000)
	Must(r, err)
	return recs
}

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestCheckTellsAnOldRegistryByItsClaims(t *testing.T) {
	r := newRig(t)
	Must(t, r.Check(r.ctx, r.reg))
	r.fill(1)
	Must(t, r.Check(r.ctx, r.reg))

	other := emptyRig(t, r.Catalog)
	wantError(t, "an empty registry", r.Check(r.ctx, other.reg), ErrBehind)
	other.addTemplate("theirs")
	wantError(t, "another cluster's registry", r.Check(r.ctx, other.reg), ErrForeign)
	wantError(t, "another key", Catalog{Store: r.Store, Key: &pack.Key{2}}.Check(r.ctx, r.reg), ErrForeign)

	// A later life of this registry has put one more segment. No number of other changes may hide that.
	state := r.state()
	_, err := r.put(r.ctx, store.Object{Kind: kindSegment, Number: numberOf(1, state.Claims+1)}, header{Cluster: r.reg.Identity()}, nil)
	Must(t, err)
	for i := range 100 {
		r.change(fmt.Sprint(i))
	}
	wantError(t, "an old registry", r.Check(r.ctx, r.reg), ErrBehind)
}

func TestARebuildCanBeInterruptedAtEveryStep(t *testing.T) {
	r := newRig(t)
	r.fill(2)
	r = emptyRig(t, r.Catalog)
	var highest actor.Fence
	// Each round fails at one step later than the last, and goes on from what that left.
	for step := int64(1); ; step++ {
		var calls atomic.Int64
		st := &faultyStore{Scanner: r.Store.(store.Scanner)}
		st.setFault(func(store.Object, bool) error {
			if calls.Add(1) >= step {
				return errRefused
			}
			return nil
		})
		interrupted := r.rebuilder()
		interrupted.Store = st
		_, err := interrupted.Run(r.ctx)
		if err != nil && !errors.Is(err, errRefused) {
			t.Fatalf("at step %d: %v", step, err)
		}

		Must(t, r.rebuilder().RunIfNeeded(r.ctx))
		recs := r.actors()
		if len(recs) != 12 || recs[0].Fence < highest || err == nil && recs[0].Fence == highest {
			t.Fatalf("after step %d there are %d actors, and a fence of %d follows %d", step, len(recs), recs[0].Fence, highest)
		}
		highest = recs[0].Fence
		Must(t, r.Check(r.ctx, r.reg))
		r.isCurrent()
		if calls.Load() < step {
			t.Log("a rebuild has", step-1, "steps")
			break
		}
	}
	if snapshots := r.objects(kindSnapshot); len(snapshots) != 1 || len(r.objects(kindSegment)) != 0 {
		t.Errorf("the old generations are still in the store: %v", snapshots)
	}
}

func TestADamagedCatalogIsRefusedAndChangesNothing(t *testing.T) {
	r := newRig(t)
	r.fill(3)
	found, whole := r.stored()
	last := found.Objects[len(found.Objects)-1]
	before := r.dump()
	for _, o := range found.Objects {
		sound, err := r.Store.Read(r.ctx, o.ID(), 0, -1, nil)
		Must(t, err)
		flipped := append([]byte(nil), sound...)
		flipped[len(flipped)/2] ^= 1
		for what, data := range map[string][]byte{"a flipped bit": flipped, "its first half": sound[:len(sound)/2], "nothing": nil} {
			Must(t, store.DeleteObject(r.ctx, r.Store, o))
			if data != nil {
				Must(t, r.Store.Put(r.ctx, o.ID(), data))
			} else if o == last {
				continue // the store alone cannot show that it ever existed
			}
			_, err := r.rebuilder().Run(r.ctx)
			wantError(t, fmt.Sprintf("with %s for %s", what, describe(o)), err, ErrBroken)
		}
		Must(t, store.DeleteObject(r.ctx, r.Store, o))
		Must(t, r.Store.Put(r.ctx, o.ID(), sound))
	}
	if _, got := r.stored(); !maps.Equal(got, whole) || !maps.Equal(r.dump(), before) {
		t.Fatal("the catalog or the registry has changed")
	}

	// With the second of the three late actors, the third is lost too.
	Must(t, store.DeleteObject(r.ctx, r.Store, found.Objects[len(found.Objects)-2]))
	b := r.rebuilder()
	b.AcceptLoss = true
	report, err := b.Run(r.ctx)
	Must(t, err)
	if report.Broken == "" || len(r.actors()) != 11 {
		t.Errorf("the report is %+v", report)
	}
}

func TestAnObjectOpensUnderNoOtherNameAndWithNoBitChanged(t *testing.T) {
	r := newRig(t)
	o := store.Object{Kind: kindSegment, Number: 7}
	_, err := r.put(r.ctx, o, header{To: 1}, appendChange(nil, kv.Change{Key: "a/secret"}))
	Must(t, err)
	sealed, err := store.ReadObject(r.ctx, r.Store, o, nil)
	Must(t, err)
	for _, other := range []store.Object{{Kind: kindSegment, Number: 8}, {Kind: kindSnapshot, Number: 7}} {
		if _, err := r.open(other, sealed); err == nil {
			t.Errorf("it opens as %s", describe(other))
		}
	}
	for bit := range 8 * len(sealed) {
		sealed[bit/8] ^= 1 << (bit % 8)
		if _, err := r.open(o, sealed); err == nil {
			t.Errorf("it opens with bit %d flipped", bit)
		}
		sealed[bit/8] ^= 1 << (bit % 8)
		if _, err := r.open(o, sealed[:bit/8]); err == nil {
			t.Errorf("its first %d bytes open", bit/8)
		}
	}
}

func FuzzDecodeBody(f *testing.F) {
	put := appendChange([]byte("\x02{}"), kv.Change{Key: "a", Value: []byte("b")})
	f.Add(appendChange(put, kv.Change{Key: "c", Deleted: true}))
	f.Fuzz(func(t *testing.T, body []byte) { _, _ = decodeBody(body) })
}

func TestARebuildRefusesWhatItsStoreServersHadHidden(t *testing.T) {
	r := newRig(t)
	r.fill(2)
	segments := r.objects(kindSegment)
	last := segments[len(segments)-1]
	hidden, err := r.Store.Read(r.ctx, last.ID(), 0, -1, nil)
	Must(t, err)
	Must(t, store.DeleteObject(r.ctx, r.Store, last))

	// The catalog names a server that the rebuild did not know of, and that has the last segment.
	r = emptyRig(t, r.Catalog)
	b := r.rebuilder()
	b.Loaded = func(ctx context.Context) error { return r.Store.Put(ctx, last.ID(), hidden) }
	if _, err := b.Run(r.ctx); err == nil {
		t.Fatal("it finished without the last segment")
	}
	Must(t, r.rebuilder().RunIfNeeded(r.ctx))
	if n := len(r.actors()); n != 12 {
		t.Errorf("there are %d actors", n)
	}
}

// Nodes that were running while the registry was put back have passed Check long ago, and their callers make claims.
func TestCheckTellsAnOldRegistryByItsHistoryOnceItsClaimsHaveCaughtUp(t *testing.T) {
	r := newRig(t)
	r.fill(1)
	putSegment := func(c kv.Claim) {
		segment := store.Object{Kind: kindSegment, Number: numberOf(1, c.Number)}
		_, err := r.put(r.ctx, segment, header{Cluster: r.reg.Identity(), To: c.Revision, Claim: c.ID}, nil)
		Must(t, err)
	}
	claim := func() kv.Claim {
		c, err := r.reg.Catalog().ClaimNumber(r.ctx)
		Must(t, err)
		return c
	}
	own := claim()
	putSegment(own)
	claim()
	Must(t, r.Check(r.ctx, r.reg)) // Its writer died before it raised the mark.

	// The registry comes to give out the very same number at the very same revision.
	putSegment(kv.Claim{Number: own.Number + 2, Revision: own.Revision + 2, ID: "of another history"})
	for range 3 {
		wantError(t, "an old registry", r.Check(r.ctx, r.reg), ErrBehind)
		claim()
	}
	r.compact(r.ctx)
	Must(t, r.Check(r.ctx, r.reg)) // The history is gone, so only the counter can tell.
}
