package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

const smallPack = 64 << 10

// beside returns a store that reads the first server's files.
func beside(t testing.TB, c *Cluster) *replica.Store {
	st := replica.New(c.Keys, c.Servers[0].Machine, Log(t))
	st.ShortCircuit = true
	st.SetServers(c.List())
	t.Cleanup(st.Close)
	return st
}

// putIn puts a new small pack in one volume.
func putIn(t testing.TB, st *replica.Store, volume int) actor.PackID {
	id := NewID()
	for seaweed.PlaceOf(id).Volume != volume {
		id.N++
	}
	Must(t, st.Put(t.Context(), id, Pack(id, smallPack)))
	return id
}

// readRange reads part of a small pack, with a check as strict as a frame's.
func readRange(t testing.TB, st *replica.Store, id actor.PackID, off, n int) error {
	want := Pack(id, smallPack)[off : off+n]
	check := func(data []byte) error {
		if !bytes.Equal(data, want) {
			return errors.New("wrong bytes")
		}
		return nil
	}
	data, err := st.Read(t.Context(), id, off, n, check)
	if err != nil {
		return err
	}
	return check(data)
}

// readDirectly waits until a read is served from the files. On a busy disk, one may not be.
func readDirectly(t *testing.T, st *replica.Store, id actor.PackID, off, n int) {
	t.Helper()
	before := st.Stats().Direct
	Eventually(t, func() error {
		Must(t, readRange(t, st, id, off, n))
		if st.Stats().Direct == before {
			return errors.New("the read went to a server")
		}
		return nil
	})
}

func TestDirectReads(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	st := beside(t, c)
	dat := c.Servers[0].File(1, ".dat")
	id := putIn(t, st, 1)

	// These must ask a server.
	_, err := st.Read(t.Context(), id, 0, 100, nil)
	Must(t, errors.Join(err, read(t, st, id)))
	_, err = st.Read(store.FromServer(t.Context()), id, 0, 100, func([]byte) error { return nil })
	Must(t, err)
	plain := c.Store(c.Servers[0].Machine)
	Must(t, readRange(t, plain, id, 0, 100))
	if _, err := st.Read(t.Context(), id, smallPack-1, 2, func([]byte) error { return nil }); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("a read past the end: %v", err)
	}
	if n := st.Stats().Direct + plain.Stats().Direct; n > 0 {
		t.Errorf("%d reads went round the servers", n)
	}

	readDirectly(t, st, id, 0, smallPack)
	f, err := os.Open(dat)
	Must(t, err)
	Must(t, errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	readDirectly(t, st, id, smallPack-1, 1)

	Rot(t, dat, id, AtData)
	Must(t, readRange(t, st, id, 0, 4096))
	Must(t, c.Servers[0].Put(t.Context(), id, Pack(id, smallPack))) // as repair would
	readDirectly(t, st, id, 0, 4096)

	_, err = st.Delete(t.Context(), id)
	Must(t, err)
	if err := readRange(t, st, id, 0, 100); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("a deleted pack: %v", err)
	}

	id = putIn(t, st, 1)
	readDirectly(t, st, id, 0, 100)
	Must(t, os.Truncate(dat, 100))
	Must(t, readRange(t, st, id, 0, 100))
	Must(t, os.RemoveAll(filepath.Dir(dat)))
	Must(t, readRange(t, st, id, 0, 100))
}

func TestDirectReadsDuringVacuumAndRot(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	st, local := beside(t, c), c.Servers[0]
	const rounds = 12
	var doomed, kept []actor.PackID
	for range rounds { // the doomed come first, so that each vacuum moves all the others
		doomed = append(doomed, putIn(t, st, 1))
	}
	for range 2 * rounds {
		kept = append(kept, putIn(t, st, 1))
	}
	var stop atomic.Bool
	var readers sync.WaitGroup
	finish := func() { stop.Store(true); readers.Wait() }
	defer finish()
	for range 4 {
		readers.Go(func() {
			for !stop.Load() {
				off := rand.N(2) * rand.N(smallPack-4096)
				if err := readRange(t, st, kept[rand.N(len(kept))], off, 4096); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i, id := range doomed {
		// Not st.Delete, which passes over a server that has just hung up on a rotten needle.
		if found, err := local.Delete(t.Context(), id); !found {
			t.Fatalf("no garbage to vacuum: %v", err)
		}
		Rot(t, local.File(1, ".dat"), kept[i], []int{AtData, AtCookie, AtKey, AtSize, -2}[i%5])
		putIn(t, st, 1)
		Eventually(t, func() error {
			Must(t, local.Vacuum(t.Context(), 1, 0))
			if status, err := local.Status(t.Context()); err != nil || status.Volumes[0].Vacuums <= i {
				return fmt.Errorf("no vacuum yet (%v)", err)
			}
			return nil
		})
		readDirectly(t, st, kept[rounds+i], 0, 4096)
	}
	finish()
	for _, id := range kept[rounds:] {
		readDirectly(t, st, id, 0, smallPack)
	}
	Eventually(t, func() error {
		fds, _ := filepath.Glob("/proc/self/fd/*")
		for _, fd := range fds {
			if path, _ := os.Readlink(fd); strings.HasPrefix(path, local.Dir+"/volumes/") {
				return fmt.Errorf("%s is still open", path)
			}
		}
		return nil
	})
	t.Logf("%+v", st.Stats())
}

func TestDirectReadsLeaveAHungDiskBehind(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	st := beside(t, c)
	dat := c.Servers[0].File(1, ".dat")
	id, other := putIn(t, st, 1), putIn(t, st, 2)
	// Opening a pipe hangs until somebody writes to it. The server keeps the file that it has open.
	Must(t, errors.Join(os.Rename(dat, dat+".aside"), unix.Mkfifo(dat, 0o600)))
	Must(t, readRange(t, st, id, 0, 100))
	Eventually(t, func() error {
		before := st.Stats().Direct
		Must(t, readRange(t, st, other, 0, 100))
		if st.Stats().Direct > before {
			return errors.New("the disk is still in use")
		}
		return nil
	})
	for range 200 {
		Must(t, readRange(t, st, id, 0, 100))
	}
	pipe, err := os.OpenFile(dat, os.O_RDWR, 0)
	Must(t, err)
	defer pipe.Close()
	Must(t, os.Rename(dat+".aside", dat))
	readDirectly(t, st, id, 0, 100)
}

func TestGather(t *testing.T) {
	t.Parallel()
	c := NewCluster(t, 3)
	const size = 3 << 20
	for name, st := range map[string]*replica.Store{"direct": beside(t, c), "remote": c.Store(c.Servers[0].Machine)} {
		id := NewID()
		data := Pack(id, size)
		Must(t, st.Put(t.Context(), id, data))
		ranges := []store.Range{{Off: 0, N: 4096}, {Off: 4096, N: 1}, {Off: 70_000, N: 200_000}, {Off: size - 5, N: 5}}
		var want []byte
		for _, r := range ranges {
			want = append(want, data[r.Off:r.Off+r.N]...)
		}
		gather := func() {
			t.Helper()
			got, err := st.Gather(t.Context(), id, ranges, func(got []byte) error {
				if !bytes.Equal(got, want) {
					return errors.New("wrong bytes")
				}
				return nil
			})
			if !bytes.Equal(got, want) {
				t.Errorf("%s: got %d bytes, %v", name, len(got), err)
			}
		}
		gather()
		accept := func([]byte) error { return nil }
		for _, past := range []int{size - 1, size, 2 * size} {
			for _, within := range [][]store.Range{ranges[:1:1], ranges[:2:2]} {
				if _, err := st.Gather(t.Context(), id, append(within, store.Range{Off: past, N: 2}), accept); !errors.Is(err, actor.ErrDamaged) {
					t.Errorf("%s: past the end, at %d: %v", name, past, err)
				}
			}
		}
		if _, err := st.Gather(t.Context(), NewID(), ranges, accept); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("%s: a missing pack: %v", name, err)
		}
		for i, s := range c.Servers {
			gather()
			Rot(t, s.File(seaweed.PlaceOf(id).Volume, ".dat"), id, []int{AtData, 100_000, size - 1}[i])
		}
		if _, err := st.Gather(t.Context(), id, ranges, nil); !errors.Is(err, actor.ErrDamaged) {
			t.Errorf("%s: three rotten copies: %v", name, err)
		}
	}
}
