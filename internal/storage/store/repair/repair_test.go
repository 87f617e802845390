package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// rig is a cluster of servers, with three nodes that repair it. Two of them share
// out the work, and the third believes that it is alone, so all of it is done twice at once.
type rig struct {
	*Cluster
	t       testing.TB
	st      *replica.Store
	clients []*replica.Store
	stats   repair.Stats
	dead    sync.Map
	live    []actor.PackID
	halt    func()

	authentic func([]byte) bool
}

func newRig(t *testing.T, servers, packs int) *rig {
	t.Parallel()
	r := &rig{Cluster: NewCluster(t, servers), t: t}
	for range 4 {
		r.clients = append(r.clients, r.Store(""))
	}
	r.st = r.clients[3]
	r.put(packs, 20<<10)
	return r
}

func (r *rig) put(packs, size int) {
	for range packs {
		id := NewID()
		Must(r.t, r.st.Put(r.t.Context(), id, Pack(id, size)))
		r.live = append(r.live, id)
	}
}

// run starts repair. With no scrubber, a test shows that the review alone is enough.
func (r *rig) run(scrub bool) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var wg sync.WaitGroup
	r.halt = func() { cancel(); wg.Wait() }
	r.t.Cleanup(r.halt)
	for i, nodes := range [][]string{{"0", "1"}, {"0", "1"}, {"2"}} {
		cfg := r.config(r.clients[i])
		cfg.Self = fmt.Sprint(i)
		cfg.Nodes = func() []string { return nodes }
		if !scrub {
			cfg.ScrubPause = time.Hour
		}
		wg.Go(func() { repair.Run(ctx, cfg) })
	}
}

func (r *rig) config(st store.Store) repair.Config {
	return repair.Config{
		Store: st, Nodes: func() []string { return nil }, Check: CheckPack, Stats: &r.stats, Log: Log(r.t), Authentic: r.authentic,
		Dead: func(_ context.Context, id actor.PackID) (bool, error) {
			_, dead := r.dead.Load(id)
			return dead, nil
		},
		Every: 300 * time.Millisecond, Grace: time.Second, Rate: 1 << 30, ScrubRate: 1 << 30, ScrubPause: time.Second,
	}
}

func (r *rig) announce() {
	for _, client := range r.clients {
		client.SetServers(r.List())
	}
}

// holders returns the servers that have a pack. They are its first three, unless one was slow and the put went round it.
func (r *rig) holders(id actor.PackID) []*Server {
	return slices.DeleteFunc(r.Order(r.st, id.Owner), func(s *Server) bool { return !s.Has(id) })
}

// collect does what the collector would.
func (r *rig) collect(ids []actor.PackID) {
	for _, id := range ids {
		r.dead.Store(id, true)
		_, err := r.st.Delete(r.t.Context(), id)
		Must(r.t, err)
	}
}

// settle waits until every live pack is sound on its first three servers, bar those to be gone round, and nothing else is anywhere.
func (r *rig) settle(without ...*Server) {
	r.t.Helper()
	Eventually(r.t, func() error {
		want := make(map[*Server]int)
		for _, id := range r.live {
			order := slices.DeleteFunc(r.Order(r.st, id.Owner), func(s *Server) bool { return slices.Contains(without, s) })
			for _, s := range order[:3] {
				want[s]++
				if !s.Has(id) {
					return fmt.Errorf("%s lacks pack %s", s.Name, id)
				}
			}
		}
		for _, s := range r.Servers {
			if slices.Contains(without, s) {
				continue
			}
			status, err := s.Status(r.t.Context())
			held := 0
			for _, v := range status.Volumes {
				held += v.Puts - v.Deletes
			}
			if held != want[s] || err != nil {
				return fmt.Errorf("%s holds %d packs, not %d: %v", s.Name, held, want[s], err)
			}
		}
		return nil
	})
}

// load puts packs and reads the live ones until the returned function is called. No call may fail.
func (r *rig) load() (stop func()) {
	old := slices.Clone(r.live)
	writers := Write(r.t, func(ctx context.Context, id actor.PackID, data []byte) error {
		time.Sleep(50 * time.Millisecond)
		other := old[int(id.Owner[0])%len(old)]
		_, err := r.st.Read(ctx, other, 0, -1, Check(other))
		return errors.Join(err, r.st.Put(ctx, id, data))
	})
	writers.Await(r.t, 10)
	return func() {
		writers.Await(r.t, 10)
		acked, err := writers.Stop()
		Must(r.t, err)
		r.live = append(r.live, acked...)
	}
}

func TestLostServerAndItsReturn(t *testing.T) {
	r := newRig(t, 4, 100)
	r.run(false)
	stop := r.load()
	r.Servers[0].Kill()
	stop()
	r.settle(r.Servers[0])

	// It returns without the newest packs, and with some that have been deleted since.
	r.collect(r.live[:50])
	r.live = r.live[50:]
	stop = r.load()
	r.Servers[0].Start()
	stop()
	r.settle()
	if r.stats.DeadDeleted.Load() == 0 || r.stats.Trimmed.Load() == 0 {
		t.Error("nothing was there to clean up")
	}
}

func TestWipedServer(t *testing.T) {
	r := newRig(t, 4, 100)
	r.run(false)
	// One after another, until no first copy is left.
	for _, s := range r.Servers[:3] {
		stop := r.load()
		s.Kill()
		Must(t, os.RemoveAll(s.Config.Dir))
		s.Start()
		stop()
		r.settle()
	}
}

func TestOldDisk(t *testing.T) {
	r := newRig(t, 4, 100)
	r.run(false)
	s, old := r.Servers[0], filepath.Join(t.TempDir(), "old")
	stop := r.load()
	s.Freeze()
	Must(t, os.CopyFS(old, os.DirFS(s.Config.Dir)))
	s.Thaw()
	stop()
	r.collect(r.live[:50])
	r.live = r.live[50:]
	r.put(50, 20<<10)

	stop = r.load()
	s.Kill()
	Must(t, os.RemoveAll(s.Config.Dir))
	Must(t, os.Rename(old, s.Config.Dir))
	s.Start()
	stop()
	r.settle()
}

func TestReplaceEveryServerUnderLoad(t *testing.T) {
	r := newRig(t, 3, 100)
	r.run(false)
	stop := r.load()
	for range 3 {
		r.Add(t.TempDir()).Start()
	}
	old := r.Servers[:3]
	for _, s := range old {
		s.Retiring = true
	}
	r.announce()
	for _, s := range old {
		r.awaitRetirement(s)
	}
	r.Servers = r.Servers[3:]
	r.announce()
	stop()
	r.settle()
}

func (r *rig) awaitRetirement(s *Server) {
	Eventually(r.t, func() error {
		if left, err := repair.Remaining(r.t.Context(), r.st, s.Name); left > 0 || err != nil {
			return fmt.Errorf("%d packs need %s: %v", left, s.Name, err)
		}
		return nil
	})
}

func TestRetireDeadServer(t *testing.T) {
	r := newRig(t, 4, 50)
	s := r.Servers[0]
	s.Kill()
	s.Retiring = true
	r.announce()
	if left, err := repair.Remaining(t.Context(), r.st, s.Name); left == 0 {
		t.Fatalf("it may go before any repair: %v", err)
	}
	r.run(false)
	r.awaitRetirement(s)
	r.halt()
	for _, id := range r.live {
		if n, err := r.st.Copies(t.Context(), id, Check(id)); n != 3 {
			t.Fatalf("%d copies: %v", n, err)
		}
	}
}

func TestScrubberMendsRotAndDeletesOrphans(t *testing.T) {
	r := newRig(t, 4, 40)
	for i, id := range r.live {
		place := seaweed.PlaceOf(id)
		for _, s := range r.holders(id)[:1+i/4%2] {
			Rot(t, s.File(place.Volume, ".dat"), id, []int{AtData, AtCookie, AtKey, AtSize}[i%4])
		}
	}
	r.put(5, 1000)
	for _, orphan := range r.live[40:] {
		r.dead.Store(orphan, true)
	}
	r.live = r.live[:40]
	r.run(true)
	r.settle()
}

func TestHopelessPackIsLeftAlone(t *testing.T) {
	r := newRig(t, 3, 10)
	id := r.live[0]
	for _, s := range r.Servers {
		Rot(t, s.File(seaweed.PlaceOf(id).Volume, ".dat"), id, AtData)
	}
	r.run(true)
	Eventually(t, func() error {
		if r.stats.Unrepairable.Load() < 4 {
			return errors.New("it has not been reported")
		}
		return nil
	})
	// The disks recover.
	for _, s := range r.Servers {
		Rot(t, s.File(seaweed.PlaceOf(id).Volume, ".dat"), id, AtData)
	}
	r.settle()
}

func TestReadsPointOutRot(t *testing.T) {
	r := newRig(t, 3, 1)
	id := r.live[0]
	first := r.Order(r.st, id.Owner)[0]
	Rot(t, first.File(seaweed.PlaceOf(id).Volume, ".dat"), id, AtData)
	r.run(false)
	Eventually(t, func() error {
		_, err := r.clients[0].Read(t.Context(), id, 0, -1, Check(id))
		Must(t, err)
		if !first.Has(id) {
			return errors.New("the copy is still rotten")
		}
		return nil
	})
}

func TestVacuumGivesSpaceBack(t *testing.T) {
	r := newRig(t, 4, 0)
	const kept, size = 40, 256 << 10
	r.put(200, size)
	r.run(true)
	r.collect(r.live[kept:])
	r.live = r.live[:kept]
	Eventually(t, func() error {
		var total int64
		for _, s := range r.Servers {
			files, _ := filepath.Glob(filepath.Join(s.Config.Dir, "volumes", "*"))
			for _, file := range files {
				if info, err := os.Stat(file); err == nil {
					total += info.Size()
				}
			}
		}
		if live := int64(3 * kept * size); total > live*105/100 {
			return fmt.Errorf("the store takes %d bytes for %d", total, live)
		}
		return nil
	})
	r.settle()
}

func TestFullServer(t *testing.T) {
	r := newRig(t, 3, 0)
	disk := SmallDisk(t, 64<<20)
	small := r.Add(filepath.Join(disk, "store"))
	small.Start()
	r.announce()
	r.put(20, 100<<10)
	r.run(false)

	// Something else takes the very last byte.
	filler := filepath.Join(disk, "filler")
	if os.WriteFile(filler, make([]byte, 64<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	r.collect(r.live[:10])
	r.live = r.live[10:]
	r.put(40, 100<<10)
	for _, id := range r.live {
		if n, err := r.st.Copies(t.Context(), id, Check(id)); n < 3 {
			t.Fatalf("%d copies: %v", n, err)
		}
	}
	Must(t, os.Remove(filler))
	r.settle()
}

func TestMissingVolumeIsRevived(t *testing.T) {
	r := newRig(t, 3, 30)
	s, volume := r.Servers[0], seaweed.PlaceOf(r.live[0]).Volume
	// While its file is away, it can be closed but not opened.
	dat := s.File(volume, ".dat")
	Must(t, os.Rename(dat, dat+"-away"))
	s.Reopen(t.Context(), volume, false)
	if s.Has(r.live[0]) {
		t.Fatal("the volume is open")
	}
	Must(t, os.Rename(dat+"-away", dat))
	r.run(false)
	r.settle()
}

func TestFolderIsSwept(t *testing.T) {
	r := &rig{t: t}
	st, err := store.NewFolder(t.TempDir())
	Must(t, err)
	live, orphan := NewID(), NewID()
	r.dead.Store(orphan, true)
	for _, id := range []actor.PackID{live, orphan} {
		Must(t, st.Put(t.Context(), id, Pack(id, 1000)))
	}
	go repair.Run(t.Context(), r.config(st))
	Eventually(t, func() error {
		var left []actor.PackID
		st.Scan(t.Context(), func(id actor.PackID) error { left = append(left, id); return nil })
		if !slices.Equal(left, []actor.PackID{live}) {
			return fmt.Errorf("left %v", left)
		}
		return nil
	})
}

func TestObjectsAreMendedAndNeverJudgedDead(t *testing.T) {
	r := newRig(t, 4, 0)
	id := store.Object{Kind: store.KindSegment, Number: 1}.ID()
	r.dead.Store(id, true)
	order := r.st.Servers().Order(seaweed.CatalogGroup)
	first, last := order[0], order[3]
	Must(t, first.Put(t.Context(), id, Pack(id, 1000)))
	Must(t, last.Put(t.Context(), id, Pack(id, 1000)))
	for _, s := range r.Servers {
		if s.Name == first.Name {
			Rot(t, s.File(seaweed.CatalogVolume, ".dat"), id, AtData)
		}
	}
	r.run(true)
	Eventually(t, func() error {
		for _, s := range r.Servers {
			if want := s.Name != last.Name; s.Has(id) != want {
				return fmt.Errorf("whether %s has a good copy is not %v", s.Name, want)
			}
		}
		return nil
	})
}
