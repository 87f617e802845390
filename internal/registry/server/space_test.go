package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry"
)

func one(t *testing.T, dir string) (*Member, *registry.Registry) {
	m := must(Start(t.Context(), Config{Dir: dir, Keys: keys, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}))
	t.Cleanup(func() { check(m.Close()) })
	r := dial(t, m.Addr())
	publish(t, r)
	return m, r
}

// bulky returns a step that writes about size bytes to the log.
func bulky(rec actor.Record, size int) ownership.Step {
	rec.Seq++
	rec.LastNode = strings.Repeat("x", size)
	return ownership.Step{Record: rec}
}

// smallDisk runs the test again in a mount namespace, which takes the disk with it. Only there does it return a folder.
func smallDisk(t *testing.T) string {
	t.Parallel()
	const dirVar = "TORPOR_TEST_SMALL_DISK"
	dir := os.Getenv(dirVar)
	if dir == "" {
		cmd := exec.Command(must(os.Executable()), "-test.v", "-test.timeout=5m", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), dirVar+"="+t.TempDir())
		cmd.Stdout = t.Output()
		cmd.Stderr = t.Output()
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if err := cmd.Run(); err != nil {
			t.Fatal(err)
		}
		return ""
	}
	check(syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=160m"))
	return dir
}

// hasSpares reports whether a new member has allocated all that it will. The overrun of its one spare comes last.
func hasSpares(m *Member) bool {
	var spare syscall.Stat_t
	found := must(filepath.Glob(filepath.Join(m.dataDir(), "member/wal/*.tmp")))
	return len(found) > 0 && syscall.Stat(found[0], &spare) == nil && spare.Blocks*512 >= segmentBytes+overrun
}

func TestASecondSpareIsAllocatedOnlyOnceTheSegmentIsHalfWritten(t *testing.T) {
	t.Parallel()
	m, r := one(t, t.TempDir())
	count := func() int { return len(must(filepath.Glob(filepath.Join(m.dataDir(), "member/wal/*.tmp")))) }
	rec := first(r.Actors().Create(t.Context(), "a", "box"))
	eventually(t, "the first spare exists", func() bool { return hasSpares(m) })
	for !isHalfWritten(must(m.lastSegment())) {
		if count() > 1 && !isHalfWritten(must(m.lastSegment())) {
			t.Fatal("the second spare is early")
		}
		rec = first(r.Steps().Apply(t.Context(), bulky(rec, 64<<10)))
	}
	eventually(t, "the second spare exists", func() bool { return count() == len(spares) })
}

func TestADiskThatFillsBeforeASnapshotLosesNothing(t *testing.T) {
	dir := smallDisk(t)
	if dir == "" {
		return
	}
	m, r := one(t, filepath.Join(dir, "registry"))
	rec := first(r.Actors().Create(t.Context(), "a", "box"))
	eventually(t, "the spares exist", func() bool { return hasSpares(m) && m.maintenance.Load() != nil })
	for segment := must(m.lastSegment()); must(m.lastSegment()) == segment; {
		rec = first(r.Steps().Apply(t.Context(), bulky(rec, 64<<10)))
	}
	// Unless a snapshot has just come between, the old segment is still needed.
	hog := must(os.Create(filepath.Join(dir, "hog")))
	for err := error(nil); err == nil; {
		_, err = hog.Write(make([]byte, 64<<10))
	}
	m.maintenance.Load().askForSnapshot()
	step := bulky(rec, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 2*maintainEvery) // as long as a wrong purge would take
	defer cancel()
	_, _, _ = r.Steps().Apply(ctx, step)
	<-ctx.Done()
	check(errors.Join(hog.Close(), os.Remove(hog.Name())))
	rec = first(r.Steps().Apply(t.Context(), step))

	check(m.Close())
	m = must(Start(t.Context(), Config{Dir: m.cfg.Dir, Keys: keys}))
	defer m.Close()
	if got := first(dial(t, m.Addr()).Actors().Get(t.Context(), "a")); got.Seq != rec.Seq {
		t.Fatalf("the record is at %d, want %d", got.Seq, rec.Seq)
	}
}

func TestAFullDiskOnlyPausesTheMember(t *testing.T) {
	dir := smallDisk(t)
	if dir == "" {
		return
	}
	m, r := one(t, filepath.Join(dir, "registry"))
	rec := first(r.Actors().Create(t.Context(), "a", "box"))
	eventually(t, "the spares exist", func() bool { return hasSpares(m) })

	for round := range 2 {
		hog := must(os.Create(filepath.Join(dir, "hog")))
		var step ownership.Step
		steps := 0
		for ; ; steps++ {
			for err := error(nil); err == nil; { // take whatever the member frees
				_, err = hog.Write(make([]byte, 64<<10))
			}
			step = bulky(rec, 2<<10)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			next, _, err := r.Steps().Apply(ctx, step)
			cancel()
			if err != nil {
				break
			}
			rec = next
		}
		t.Logf("%d steps of 2 KiB fitted on a full disk", steps)
		if round == 0 && steps < 1000 {
			t.Error("that is too few")
		}
		hog.Close()
		check(os.Remove(hog.Name()))
		rec = first(r.Steps().Apply(t.Context(), step))
		if got := first(r.Actors().Get(t.Context(), "a")); got.Seq != rec.Seq {
			t.Fatalf("the record is at %d, want %d", got.Seq, rec.Seq)
		}
	}
}

func TestTheRegistryDoesNotGrowWithUse(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, r := one(t, dir)
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			rec := first(r.Actors().Create(t.Context(), actor.ID(fmt.Sprint("a", i)), "box"))
			for range 4000 { // 160 MB in all, to the log and again to the database
				rec = first(r.Steps().Apply(t.Context(), bulky(rec, 10_000)))
			}
		})
	}
	wg.Wait()
	rec := first(r.Actors().Create(t.Context(), "b", "box"))
	eventually(t, "its files are small again", func() bool {
		rec = first(r.Steps().Apply(t.Context(), bulky(rec, 0)))
		var size int64
		_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { // files come and go
			if err == nil {
				size += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		})
		return size < 128<<20
	})
}
