package writeout

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func create(t testing.TB, size int) *os.File {
	t.Helper()
	f, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.Close() })
	if _, err := f.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestOnlyLargeWritesWaitForABusyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(disks.Clear) // A channel that was made in this bubble cannot be used outside it.
		large := create(t, 4*Piece)
		disk := make(chan struct{})
		var writing atomic.Int32
		for range 10 {
			go InTurn(large, func() error {
				writing.Add(1)
				<-disk
				return nil
			})
		}
		synctest.Wait()
		synced := make(chan error, 1)
		go func() { synced <- Sync(large, 0, 4*Piece) }()
		synctest.Wait()
		if writing.Load() != turns || len(synced) > 0 {
			t.Errorf("%d pieces are on their way, and %d large syncs have passed them", writing.Load(), len(synced))
		}

		if err := Sync(create(t, small), 0, small); err != nil {
			t.Errorf("a small sync: %v", err)
		}
		elsewhere, err := os.Open("/proc/self/stat")
		if err != nil {
			t.Fatal(err)
		}
		defer elsewhere.Close()
		if err := InTurn(elsewhere, func() error { return nil }); err != nil {
			t.Errorf("another file system: %v", err)
		}

		close(disk)
		if err := <-synced; err != nil {
			t.Error(err)
		}
	})
}
