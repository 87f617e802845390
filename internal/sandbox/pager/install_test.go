package pager

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const many = 4096

// manyPages returns a memory in which each page holds its number.
func manyPages() (*ram, []byte) {
	memory := &ram{pages: map[uint32][]byte{}}
	var stored table
	for page := range uint32(many) {
		memory.pages[page] = bytes.Repeat([]byte{byte(page)}, pageSize)
		stored.at(page / blockPages).stored = ^uint64(0)
	}
	return memory, stored.encode()
}

// The guest frees or faults each page and then writes it, while the prefetch and more loads of the same pages go on.
func TestNoInstallOverwritesTheGuest(t *testing.T) {
	memory, pageMap := manyPages()
	s := newSentry(t, memory, pageMap)
	var loads sync.WaitGroup
	for range 4 {
		loads.Go(func() {
			for first := uint32(0); first < many; first += blockPages {
				var data []byte
				for page := range uint32(blockPages) {
					data = append(data, memory.pages[first+page]...)
				}
				if err := s.install(actor.PageRun{First: first, Data: data}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for page := uint64(blockPages - 1); page < many; page += blockPages {
		check(t, s.handle(opDrop, page, page+1))
		s.write(page, 0)
		check(t, s.handle(opLoad, page-1, page))
		s.write(page-1, 0)
	}
	loads.Wait()
	s.call(opLoad, 0, many)
	for page := range uint64(many) {
		want := byte(page)
		if page%blockPages >= blockPages-2 {
			want = 0
		}
		if got := s.read(page); got != want {
			t.Fatalf("page %d holds %d, want %d", page, got, want)
		}
	}
}

// A guest can change a page as soon as it is written, which on a busy host may be long before its install ends.
func TestASaveHoldsAChangeToAPageThatIsStillBeingInstalled(t *testing.T) {
	memory := &ram{pages: map[uint32][]byte{0: bytes.Repeat([]byte{1}, pageSize)}, unknown: true}
	var stored table
	stored.at(0).stored = 1
	s := newSentry(t, memory, stored.encode())
	parts := []blockInstall{{set: 1, sums: []digest{digestOf(memory.pages[0])}}}
	s.beginInstall(parts)
	check(t, s.Pager.write(memory.pages[0], 0))
	s.write(0, 2)
	time.AfterFunc(200*time.Millisecond, func() { s.finishInstall(parts) })
	_, err := s.save()
	check(t, err)
	if got := memory.pages[0][0]; got != 2 {
		t.Errorf("the saved page holds %d, want 2", got)
	}
}

func TestASaveHasAChangeToAPageThatIsStillArriving(t *testing.T) {
	memory, pageMap := onePage(t)
	memory.unknown = true
	s := newSentry(t, memory, pageMap)
	const set = 1 << 5
	s.beginInstall([]blockInstall{{set: set}})
	b := s.blocks.find(0)
	s.write(5, 2) // the install has written the page, and the guest has changed it
	saved := make(chan struct{})
	go func() {
		select {
		case <-saved:
		case <-time.After(50 * time.Millisecond): // any time will do for a save that waits
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		b.writing &^= set
		b.sums.put(5, digestOf(bytes.Repeat([]byte{1}, pageSize)))
		s.clearAbsentLocked(0, b, set)
		s.installed.Broadcast()
	}()
	_, err := s.save()
	close(saved)
	check(t, err)
	if got := memory.pages[5][0]; got != 2 {
		t.Errorf("the stored page holds %d", got)
	}
}

// Each load has the pages in an order of its own, so their installs wait for each other in every direction.
func TestInstallsOfScatteredRunsOverlapAndKeepEachPagesDigest(t *testing.T) {
	memory, pageMap := manyPages()
	memory.unknown = true
	s := newSentry(t, memory, pageMap)
	s.SetLimit(many * pageSize)
	var loads sync.WaitGroup
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		var all []actor.PageRun
		for page := uint32(0); page < many; {
			run := actor.PageRun{First: page}
			for end := min(page+1+random.Uint32N(5), many); page < end; page++ {
				run.Data = append(run.Data, memory.pages[page]...)
			}
			all = append(all, run)
		}
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		loads.Go(func() {
			for runs := range slices.Chunk(all, 40) {
				if err := s.install(runs...); err != nil {
					t.Error(err)
				}
			}
		})
	}
	loads.Wait()
	for page := range uint64(many) {
		if got := s.read(page); got != byte(page) {
			t.Fatalf("page %d holds %d", page, got)
		}
	}
	_, err := s.save()
	check(t, err)
	if _, absent := s.Size(); absent != 0 || s.Stats().Written != 0 {
		t.Errorf("%d bytes are still absent, and %d seem to have changed", absent, s.Stats().Written)
	}
}
