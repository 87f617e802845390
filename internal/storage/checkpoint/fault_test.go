package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// failing returns a hook that fails every call of one kind.
func failing(op string) func(context.Context, string, actor.PackID) error {
	return func(_ context.Context, got string, _ actor.PackID) error {
		if got == op {
			return errInjected
		}
		return nil
	}
}

func (r *rig) cacheFiles() []string {
	files, err := filepath.Glob(filepath.Join(r.cfg.Dir, "packs", "*"))
	r.must(err)
	return files
}

// The story has a wake, reads, a save of several packs, and one that must compact.
func TestEachCallToTheStoreFailsInTurn(t *testing.T) {
	t.Parallel()
	for failAt := int64(1); ; failAt++ {
		r, rng := newRig(t, 0, 64*mib), newRand(1)
		want := noise(rng, 1500)
		im := r.open(alice, actor.Root{})
		r.write(im.Memory, 0, want)
		im.Ledger.Add(actor.Entry{Key: keyOf(1)})
		root := r.sleep(im)

		var calls atomic.Int64
		r.st.setHook(func(context.Context, string, actor.PackID) error {
			if calls.Add(1) == failAt {
				return errInjected
			}
			return nil
		})
		im = r.open(alice, root)
		save := func() {
			cut := im.Cut()
			saved, err := cut.Save(t.Context(), r.fence)
			if errors.Is(err, errInjected) {
				root = r.save(im)
				return
			}
			r.must(err)
			r.collect(saved)
			cut.Committed()
			root = saved.Root
		}
		r.expect(im.Memory, 0, want)
		disk := noise(rng, 1200)
		r.write(im.Disk, 0, disk)
		im.Ledger.Add(actor.Entry{Key: keyOf(2)})
		save()
		r.must(im.Disk.Discard(100*pageSize, 1100*pageSize))
		r.must(im.Memory.Discard(0, 900*pageSize))
		clear(want[:900*pageSize])
		save()
		im.Close()
		r.st.setHook(nil)

		h := history{rig: r, owner: alice, root: root}
		h.checkGarbage()
		r.must(Verify(t.Context(), r.st, testKey, root))
		im = r.open(alice, root)
		r.expect(im.Memory, 0, want)
		r.expect(im.Disk, 0, disk[:100*pageSize])
		for n := range 3 {
			if _, ok, err := im.Ledger.Lookup(t.Context(), keyOf(n)); err != nil || ok != (n > 0) {
				t.Fatalf("with call %d failed, id %d is known: %v, %v", failAt, n, ok, err)
			}
		}
		im.Close()
		clear(r.st.packs)
		if calls.Load() < failAt {
			if failAt < 20 {
				t.Fatalf("the story made only %d calls", failAt)
			}
			return
		}
	}
}

func TestAFlippedBitInAPackIsAnErrorOrHarmless(t *testing.T) {
	t.Parallel()
	r, rng := newRig(t, 0, 0), newRand(2)
	want := slices.Concat(noise(rng, 3), prose(rng, 20))
	im := r.open(alice, actor.Root{})
	r.write(im.Disk, 0, want)
	root := r.sleep(im)
	data := r.st.packs[root.Pack]
	for at := 0; at < len(data); at++ {
		if at > 100 && at < len(data)-300 && at%37 != 0 {
			continue
		}
		bit := byte(1) << rng.IntN(8)
		data[at] ^= bit
		if _, err := CheckPack(data); !errors.Is(err, actor.ErrDamaged) {
			t.Fatalf("CheckPack missed byte %d: %v", at, err)
		}
		got := make([]byte, len(want))
		im, err := r.Open(t.Context(), alice, root)
		if err == nil {
			err = im.Disk.ReadAt(got, 0)
			im.Close()
			r.Drop(alice, true)
		}
		inFrame := at >= 64 && at < len(data)-32 // The tag and the checksum follow the frames.
		verified := Verify(t.Context(), r.st, testKey, root)
		if errors.Is(err, actor.ErrDamaged) != inFrame || errors.Is(verified, actor.ErrDamaged) != inFrame {
			t.Fatalf("byte %d of %d: the read gave %v, and Verify %v", at, len(data), err, verified)
		}
		if !inFrame && !bytes.Equal(got, want) {
			t.Fatalf("byte %d: wrong data", at)
		}
		data[at] ^= bit
	}
}

func TestSoundBytesFromElsewhereAreRefused(t *testing.T) {
	build := func(seed uint64) (*rig, actor.Root) {
		r := newRig(t, 0, 0)
		im := r.open(alice, actor.Root{})
		r.write(im.Memory, 0, noise(newRand(seed), 2500))
		return r, r.sleep(im)
	}
	first := actor.PackID{Owner: alice, Fence: 1}
	second := actor.PackID{Owner: alice, Fence: 1, N: 1}
	for name, spoil := range map[string]func(packs map[actor.PackID][]byte){
		"another pack":   func(packs map[actor.PackID][]byte) { packs[first] = packs[second] },
		"another offset": func(packs map[actor.PackID][]byte) { packs[first] = packs[first][pageSize+9:] },
		"a missing pack": func(packs map[actor.PackID][]byte) { delete(packs, first) },
		"a short pack":   func(packs map[actor.PackID][]byte) { packs[first] = packs[first][:1000] },
		"an older pack of the same name": func(packs map[actor.PackID][]byte) {
			older, _ := build(2)
			packs[first] = older.st.packs[first]
		},
	} {
		r, root := build(1)
		spoil(r.st.packs)
		if err := r.open(alice, root).Memory.ReadAt(make([]byte, pageSize), 0); !errors.Is(err, actor.ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// twoCopies is a store whose copies are damaged in different places.
type twoCopies struct {
	*memStore
	flips [2]int
}

func (s twoCopies) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) (data []byte, err error) {
	for _, at := range s.flips {
		data, err = s.memStore.Read(ctx, id, off, n, func(data []byte) error {
			if off <= at && at < off+n {
				data[at-off] ^= 1
			}
			return check(data)
		})
		if err == nil {
			break
		}
	}
	return data, err
}

func TestEachFrameComesFromACopyThatHasItWhole(t *testing.T) {
	r, want := newRig(t, 0, 0), noise(newRand(1), 64)
	r.cfg.Store = twoCopies{r.st, [2]int{5000, 90000}}
	r.restart()
	im := r.open(alice, actor.Root{})
	r.write(im.Disk, 0, want)
	r.expect(r.open(alice, r.sleep(im)).Disk, 0, want)
}

func TestTheEngineCarriesOnWithoutItsDiskCache(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, path string){
		"flipped bits": func(r *rig, path string) {
			data, err := os.ReadFile(path)
			r.must(err)
			for i := 77; i < len(data); i += 30011 {
				data[i] ^= 4
			}
			r.must(os.WriteFile(path, data, 0o600))
		},
		"cut short": func(r *rig, path string) { r.must(os.Truncate(path, 100_000)) },
		"removed":   func(r *rig, path string) { r.must(os.Remove(path)) },
		"full": func(r *rig, path string) {
			r.must(errors.Join(os.Remove(path), os.Symlink("/dev/full", path)))
		},
		"no folder": func(r *rig, path string) {
			r.must(errors.Join(os.RemoveAll(filepath.Dir(path)), os.WriteFile(filepath.Dir(path), nil, 0o600)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, rng := newRig(t, 64*mib, 0), newRand(1)
			want := slices.Concat(noise(rng, 1500), prose(rng, 500))
			im := r.open(alice, actor.Root{})
			r.write(im.Disk, 0, want)
			root := r.save(im)
			im.Close()
			for _, path := range r.cacheFiles() {
				spoil(r, path)
			}
			for i := range 2 {
				im = r.open(alice, root)
				if c := r.cost(func() { r.expect(im.Disk, 0, want) }); i == 0 && c.Fetched == 0 {
					t.Fatal("the damage was not met")
				}
				r.write(im.Disk, 5000, want[:pageSize])
				root = r.save(im)
				r.restart()
			}
		})
	}
}

func TestUnsavedPagesSpill(t *testing.T) {
	r := newRig(t, 0, 2*mib)
	want := noise(newRand(1), 4096)
	im := r.open(alice, actor.Root{})
	for range 2 {
		for n := 0; n < 4096; n += 32 {
			r.write(im.Disk, uint32(n), want[n*pageSize:][:32*pageSize])
		}
	}
	if im.Resident() > 2*mib || r.Stats().UnsavedBytes != 16*mib {
		t.Fatalf("%d bytes are resident, and %d unsaved", im.Resident(), r.Stats().UnsavedBytes)
	}
	r.expect(im.Disk, 0, want)
	root := r.save(im)
	if n := r.Stats().UnsavedBytes; n != 0 {
		t.Fatalf("%d bytes are still unsaved", n)
	}
	r.expect(r.open(alice, root).Disk, 0, want)
}

func TestWritesSlowDownButSucceedWithNowhereToSpill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 0, 2*mib)
		want := noise(newRand(1), 2048)
		r.must(os.Remove(filepath.Join(r.cfg.Dir, "spill")))
		im := r.open(alice, actor.Root{})
		start := time.Now()
		for n := 0; n < 2048; n += 32 {
			r.write(im.Disk, uint32(n), want[n*pageSize:][:32*pageSize])
		}
		if time.Since(start) == 0 {
			t.Error("there was no back-pressure")
		}
		r.expect(r.open(alice, r.sleep(im)).Disk, 0, want)
	})
}

func TestReadsWaitOutAnUnreachableStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, want := newRig(t, 0, 0), noise(newRand(1), 8)
		im := r.open(alice, actor.Root{})
		r.write(im.Memory, 0, want)
		root := r.sleep(im)
		im = r.open(alice, root)
		r.st.setHook(failing("read"))

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := r.Open(ctx, alice, root); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Open gave %v", err)
		}
		ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := im.Memory.Load(ctx, []uint32{0}, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Load gave %v", err)
		}
		time.AfterFunc(time.Hour, func() { r.st.setHook(nil) })
		r.expect(im.Memory, 0, want)

		r.st.setHook(func(ctx context.Context, _ string, _ actor.PackID) error { <-ctx.Done(); return ctx.Err() })
		time.AfterFunc(time.Hour, im.Close)
		if err := im.Memory.ReadAt(want, 0); !errors.Is(err, ErrClosed) {
			t.Errorf("a read of a closed image gave %v", err)
		}
	})
}

func TestLoadStopsAtItsCallersError(t *testing.T) {
	r := newRig(t, 0, 0)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 1000))
	im = r.open(alice, r.sleep(im))
	refuse := func(uint32, []byte) error { return errInjected }
	if err := im.Memory.Load(t.Context(), pageRange(0, 1000), refuse); !errors.Is(err, errInjected) {
		t.Fatalf("got %v", err)
	}
}

func TestAReadOutlivesTheCollectionOfItsPack(t *testing.T) {
	for _, commit := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 0, 0)
			want := noise(newRand(1), 500)
			im := r.open(alice, actor.Root{})
			r.write(im.Memory, 0, want)
			old := r.save(im).Pack

			var stalled atomic.Bool
			resume := make(chan struct{})
			r.st.setHook(func(context.Context, string, actor.PackID) error {
				if stalled.CompareAndSwap(false, true) {
					<-resume
				}
				return nil
			})
			got := make([]byte, pageSize)
			result := make(chan error)
			go func() { result <- im.Memory.ReadAt(got, 0) }()
			synctest.Wait()

			r.must(im.Memory.Discard(10*pageSize, 490*pageSize))
			cut := im.Cut()
			saved, err := cut.Save(t.Context(), r.fence)
			r.must(err)
			if !slices.Contains(saved.Dropped, old) {
				t.Fatal("compaction kept the pack")
			}
			r.collect(saved)
			if commit {
				cut.Committed()
			}
			close(resume)
			if err := <-result; err != nil || !bytes.Equal(got, want[:pageSize]) {
				t.Fatalf("committed %v: the read failed or is wrong: %v", commit, err)
			}
		})
	}
}

func TestCompactionLeavesWhatItCannotRead(t *testing.T) {
	for name, fail := range map[string]func(context.Context) error{
		"damaged":     func(context.Context) error { return actor.ErrDamaged },
		"unreachable": func(context.Context) error { return errInjected },
		"frozen":      func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 0, 0)
				want := noise(newRand(1), 3000)
				im := r.open(alice, actor.Root{})
				r.write(im.Memory, 0, want)
				r.save(im)
				for n := 0; n < 3000; n += 100 {
					r.must(im.Memory.Discard(int64(n)*pageSize, 90*pageSize))
					clear(want[n*pageSize:][:90*pageSize])
				}
				bad := actor.PackID{Owner: alice, Fence: r.fence}
				r.st.setHook(func(ctx context.Context, _ string, id actor.PackID) error {
					if id == bad {
						return fail(ctx)
					}
					return nil
				})
				root := r.sleep(im)
				if packs, _ := r.st.held(alice); packs != 2 {
					t.Errorf("the store has %d packs; want the unreadable one and the new one", packs)
				}
				r.st.setHook(nil)
				r.expect(r.open(alice, root).Memory, 0, want)
			})
		})
	}
}

func TestConcurrentUseDuringSaves(t *testing.T) {
	t.Parallel()
	const writers, region = 4, 400
	r := newRig(t, 6*mib, 2*mib)
	im := r.open(alice, actor.Root{})
	var stop atomic.Bool
	var guests sync.WaitGroup
	want := make([]byte, writers*region*pageSize)
	for w := range writers {
		guests.Go(func() {
			rng := newRand(uint64(w))
			got := make([]byte, 8*pageSize)
			for i := 0; !stop.Load(); i++ {
				at := (w*region + rng.IntN(region-8)) * pageSize
				if err := im.Disk.ReadAt(got, int64(at)); err != nil || !bytes.Equal(got, want[at:][:len(got)]) {
					t.Errorf("a read at %d failed or is wrong: %v", at, err)
					return
				}
				if i%8 == 0 {
					data := slices.Concat(noise(rng, 2), zeroPage[:], prose(rng, 2))
					copy(want[at:], data)
					im.Ledger.Add(actor.Entry{Key: keyOf(i + w)})
					err := im.Disk.WriteAt(data, int64(at))
					if _, ok, lookup := im.Ledger.Lookup(t.Context(), keyOf(w)); err != nil || !ok {
						t.Errorf("write: %v; the first id is known: %v, %v", err, ok, lookup)
						return
					}
				}
			}
		})
	}
	for i := 0; r.Stats().Stored < 40*mib && !t.Failed(); i++ {
		r.save(im)
		r.Drop(alice, i%3 == 0)
	}
	stop.Store(true)
	guests.Wait()
	r.expect(r.open(alice, r.sleep(im)).Disk, 0, want)
}

func TestPackNamesAreNeverUsedAgain(t *testing.T) {
	r := newRig(t, 0, 0)
	im := r.open(alice, actor.Root{})
	r.st.setHook(failing("ack"))
	if _, err := im.Cut().Save(t.Context(), 7); !errors.Is(err, errInjected) {
		t.Fatalf("got %v", err)
	}
	r.st.setHook(nil)
	r.fence = 7
	r.save(im)
	r.fence = 9
	root := r.save(im)
	if _, err := im.Cut().Save(t.Context(), 7); err == nil {
		t.Error("saved under an older fence")
	}
	im = r.open(alice, root)
	r.fence = 9
	r.save(im)
	want := map[actor.PackID]bool{
		{Owner: alice, Fence: 7}:       true,
		{Owner: alice, Fence: 7, N: 1}: true,
		{Owner: alice, Fence: 9}:       true,
		{Owner: alice, Fence: 9, N: 1}: true,
	}
	if packs, _ := r.st.held(alice); !maps.Equal(r.st.named, want) || packs != 1 {
		t.Errorf("named %v, and %d packs remain", r.st.named, packs)
	}
}

func diskUse(t *testing.T, dir string) (n int64) {
	err := filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			n += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// Or its tries would use up whatever room is made, and leave none for other actors' saves.
func TestAFailedSaveGivesItsRoomBack(t *testing.T) {
	t.Parallel()
	r, rng := newRig(t, 0, 64*mib), newRand(1)
	var room atomic.Int64 // in packs
	r.st.setHook(func(_ context.Context, op string, _ actor.PackID) error {
		if packs, _ := r.st.held(alice); op == "ack" && int64(packs) > room.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	want := noise(rng, 2500) // three packs
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, want)
	room.Store(2)
	for range 3 {
		if _, err := im.Cut().Save(t.Context(), r.fence); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("a save with no room: %v", err)
		}
	}
	room.Store(3)
	r.expect(r.open(alice, r.sleep(im)).Memory, 0, want)
}

// The list goes to the registry in the commit's own transaction, whose size is limited.
func TestALongOutageLeavesAShortListOfGarbage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0, 64*mib)
	im := r.open(alice, actor.Root{})
	r.write(im.Memory, 0, noise(newRand(1), 1))
	r.st.setHook(failing("put"))
	for range 2 * maxOrphans {
		if _, err := im.Cut().Save(t.Context(), r.fence); !errors.Is(err, errInjected) {
			t.Fatal(err)
		}
	}
	r.st.setHook(nil)
	saved, err := im.Cut().Save(t.Context(), r.fence)
	r.must(err)
	if len(saved.Dropped) > maxOrphans {
		t.Errorf("the commit drops %d packs", len(saved.Dropped))
	}
}
