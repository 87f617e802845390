package backup

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// hooked is a store that calls before ahead of each put and each deletion.
type hooked struct {
	store.Scanner
	before func(actor.PackID)
}

func (s hooked) Put(ctx context.Context, id actor.PackID, data []byte) error {
	s.before(id)
	return s.Scanner.Put(ctx, id, data)
}

func (s hooked) Delete(ctx context.Context, id actor.PackID) (bool, error) {
	s.before(id)
	return s.Scanner.Delete(ctx, id)
}

func newDestination(t *testing.T) Destination {
	keys, err := trust.New(trust.NewSecret())
	Must(t, err)
	d := Destination{spared{newFolder(t)}, &checkpoint.Key{1}, keys}
	_, err = datakey.Repair(t.Context(), d.Store, keys, d.Key)
	Must(t, err)
	return d
}

// addBackup finishes a backup of an empty registry, which has taken up some packs of the destination.
func addBackup(t *testing.T, d Destination, needs ...actor.PackID) Summary {
	number, err := d.takeNumber(t.Context(), time.Now())
	Must(t, err)
	s := Summary{Name: nameOf(number), Began: time.Now(), Cluster: "cluster", Generation: 1, Revision: int64(number)}
	s.Pages, err = d.catalog().PutPages(t.Context(), number<<pageBits, func(context.Context, func(kv.Change) error) error { return nil })
	Must(t, err)
	c := newCopier(nil, d.Store, d.Key, new(Progress))
	for _, id := range needs {
		c.has[id] = true
	}
	s, err = d.finish(t.Context(), s, c)
	Must(t, err)
	return s
}

func TestASuspendedPruneCannotHarmALaterBackup(t *testing.T) {
	ctx := t.Context()
	d := newDestination(t)
	engine, err := checkpoint.NewEngine(checkpoint.Config{Store: d.Store, Key: d.Key, Dir: t.TempDir(), Log: Log(t)})
	Must(t, err)
	defer engine.Close()
	image, err := engine.Open(ctx, actor.UID{1}, actor.Root{})
	Must(t, err)
	defer image.Close()
	leftOver, err := image.Cut().Save(ctx, 1) // An interrupted backup has left this.
	Must(t, err)

	suspended, resume := make(chan bool), make(chan bool)
	pruned := make(chan error, 1)
	slow := d
	slow.Store.Scanner = hooked{d.Store.Scanner, func(id actor.PackID) {
		if id == leftOver.Root.Pack {
			close(suspended)
			<-resume
		}
	}}
	go func() {
		_, err := slow.Prune(ctx, 1, new(Progress))
		pruned <- err
	}()
	<-suspended
	addBackup(t, d, leftOver.Root.Pack)
	close(resume)
	Must(t, <-pruned)
	Must(t, checkpoint.Verify(ctx, d.Store, d.Key, leftOver.Root))
}

func TestARestoreKeepsPrunesOut(t *testing.T) {
	d := newDestination(t)
	older := addBackup(t, d)
	addBackup(t, d)
	var pruneErr error
	prune := sync.OnceFunc(func() {
		for began := time.Now(); d.checkAlone(t.Context(), toPrune) == nil && time.Since(began) < time.Minute; {
			time.Sleep(10 * time.Millisecond) // A restore does not wait long for a slow disk to take its turn.
		}
		_, pruneErr = d.Prune(t.Context(), 1, new(Progress))
	})
	_, err := d.Restore(t.Context(), older, hooked{newFolder(t), func(actor.PackID) { prune() }}, new(Progress))
	if err != nil || pruneErr == nil {
		t.Fatalf("the restore gave %v, and a prune beside it %v", err, pruneErr)
	}
	_, err = d.Prune(t.Context(), 1, new(Progress))
	Must(t, err)
}

func TestARestoreThatHasFilledItsStoreCanBeRunAgain(t *testing.T) {
	d, to := newDestination(t), newFolder(t)
	own, other := addBackup(t, d), addBackup(t, d)
	for range 2 {
		_, err := d.Restore(t.Context(), own, to, new(Progress))
		Must(t, err)
	}
	if _, err := d.Restore(t.Context(), other, to, new(Progress)); err != ErrHasCluster {
		t.Errorf("the restore of another backup gave %v", err)
	}
}

func TestBackupsThatBeginTogetherGetNumbersOfTheirOwn(t *testing.T) {
	d := newDestination(t)
	began := time.Now()
	take := func(d Destination) uint64 {
		number, err := d.takeNumber(t.Context(), began)
		Must(t, err)
		return number
	}
	rival := sync.OnceValue(func() uint64 { return take(d) })
	slow := d
	slow.Store.Scanner = hooked{d.Store.Scanner, func(actor.PackID) { rival() }}
	if take(slow) == rival() {
		t.Error("both have one number")
	}
}

func TestAPruneDeletesAnOldBackupWhoseSummaryIsDamaged(t *testing.T) {
	d := newDestination(t)
	Must(t, d.put(t.Context(), store.Object{Kind: kindSummary, Number: 1}, []byte("rot")))
	addBackup(t, d)
	if pruned, err := d.Prune(t.Context(), 1, new(Progress)); err != nil || len(pruned.Backups) != 1 {
		t.Errorf("the prune deleted %v: %v", pruned.Backups, err)
	}
}

func TestAPruneSparesABackupThatIsMadeBeforeItsAnnouncement(t *testing.T) {
	ctx := t.Context()
	d := newDestination(t)
	leftOver := actor.PackID{Owner: actor.UID{1}, Fence: 1}
	Must(t, d.Store.Put(ctx, leftOver, []byte("from an interrupted backup")))
	backUp := sync.OnceFunc(func() { addBackup(t, d, leftOver) })
	slow := d
	slow.Store.Scanner = hooked{d.Store.Scanner, func(id actor.PackID) {
		if store.IsObject(id) && store.ObjectIn(id).Kind == kindVictims {
			backUp()
		}
	}}
	_, pruneErr := slow.Prune(ctx, 1, new(Progress))
	stock, err := stockOf(ctx, d.Store)
	Must(t, err)
	if _, kept := stock[leftOver]; !kept {
		t.Errorf("the new backup has lost its pack, and the prune gave %v", pruneErr)
	}
}
