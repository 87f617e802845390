package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestFolderLeavesSlack(t *testing.T) {
	dir := SmallDisk(t, 32<<20)
	st := open(t, dir)
	first := NewID()
	id, err := first, error(nil)
	for ; ; id.N++ {
		if err = st.Put(t.Context(), id, Pack(id, 1<<20)); err != nil {
			break
		}
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	if _, err := st.Read(t.Context(), id, 0, -1, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("the refused pack: %v", err)
	}
	other := filepath.Join(dir, "registry")
	Must(t, os.WriteFile(other, make([]byte, 3<<20), 0o600))
	Must(t, os.Remove(other))
	_, err = st.Delete(t.Context(), first)
	Must(t, err)
	Must(t, st.Put(t.Context(), id, Pack(id, 1<<19)))
}

func TestAFullFolderStillTakesMetadata(t *testing.T) {
	dir := SmallDisk(t, 32<<20)
	st := open(t, dir)
	filler := filepath.Join(dir, "filler")
	for round := range uint64(2) { // the second round needs the ballast to have come back
		if os.WriteFile(filler, make([]byte, 32<<20), 0o600) == nil {
			t.Fatal("the disk is not full")
		}
		id := NewID()
		refusal, _ := errors.AsType[*actor.StoreError](st.Put(t.Context(), id, Pack(id, 1000)))
		if refusal == nil || refusal.Cause != actor.StoreFull {
			t.Fatalf("an ordinary put got %v", refusal)
		}
		Must(t, store.PutObject(t.Context(), st, store.Object{Kind: store.KindSegment, Number: round}, make([]byte, 1000)))

		Must(t, os.Remove(filler))
		id = NewID()
		Must(t, st.Put(t.Context(), id, Pack(id, 1000)))
	}
}

func TestFolderRemovesOnlyAbandonedFiles(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	const deadName, liveName = "DEADDEADDEADDEADDEADDEAD22", "LIVELIVELIVELIVELIVELIVE22"
	Must(t, os.WriteFile(filepath.Join(dir, "tmp", deadName), nil, 0o600))
	live, err := os.Create(filepath.Join(dir, "tmp", liveName))
	Must(t, err)
	defer live.Close()
	Must(t, syscall.Flock(int(live.Fd()), syscall.LOCK_EX))
	open(t, dir)
	if left, _ := os.ReadDir(filepath.Join(dir, "tmp")); len(left) != 1 || left[0].Name() != liveName {
		t.Errorf("left %v", left)
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(store.Name(NewID()))
	f.Add(store.Name(NewID()) + ".tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if id, ok := store.ParseName(name); ok && store.Name(id) != name {
			t.Errorf("%q parses as %s", name, id)
		}
	})
}

func TestFolderSurvivesPowerCut(t *testing.T) {
	disk := NewDisk(t)
	writers := Write(t, open(t, disk.Dir).Put)
	writers.Await(t, 50)
	acked := writers.Acked()
	disk.CutPower()
	writers.Stop()
	disk.RestorePower()

	st := open(t, disk.Dir)
	read := func(id actor.PackID) error {
		_, err := st.Read(t.Context(), id, 0, -1, Check(id))
		return err
	}
	for _, id := range acked {
		Must(t, read(id))
	}
	Must(t, st.Scan(t.Context(), read)) // none is half written
}

// A disk that is away for a moment gives that error too.
func TestFolderTakesNoIOErrorForDamage(t *testing.T) {
	dir, id := t.TempDir(), NewID()
	st := open(t, dir)
	// Nothing is mapped at address 0, so reading there gives EIO.
	Must(t, os.Symlink("/proc/self/mem", filepath.Join(dir, "packs", id.Owner.String()[:2], store.Name(id))))
	for _, n := range []int{-1, 100} {
		if _, err := st.Read(t.Context(), id, 0, n, nil); !errors.Is(err, store.ErrUnreadable) || errors.Is(err, actor.ErrDamaged) {
			t.Errorf("reading %d bytes: %v", n, err)
		}
	}
	if err := st.Put(t.Context(), id, Pack(id, 1000)); err == nil || errors.Is(err, store.ErrTaken) {
		t.Errorf("a file that cannot be read shows no rival, but a put gives: %v", err)
	}
}

func TestFolderGathers(t *testing.T) {
	st, id := open(t, t.TempDir()).(store.Gatherer), NewID()
	pack := Pack(id, 1<<20)
	Must(t, st.Put(t.Context(), id, pack))
	ranges := []store.Range{{Off: 3, N: 5}, {Off: 4000, N: 200_000}, {Off: len(pack) - 7, N: 7}}
	got, err := st.Gather(t.Context(), id, ranges, nil)
	Must(t, err)
	if !bytes.Equal(got, slices.Concat(pack[3:8], pack[4000:204_000], pack[len(pack)-7:])) {
		t.Error("the bytes are wrong")
	}
	if _, err := st.Gather(t.Context(), id, ranges, func([]byte) error { return errors.New("no") }); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("bytes that fail their check: %v", err)
	}
	if _, err := st.Gather(t.Context(), NewID(), ranges, nil); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("no such pack: %v", err)
	}
	ranges[2].N++
	if _, err := st.Gather(t.Context(), id, ranges, nil); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("past the end: %v", err)
	}
}
