package pager

import (
	"bytes"
	"sync"
	"testing"
	"time"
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
				if err := s.install(first, data); err != nil {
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
	b, set := s.beginInstall(0, 1)
	check(t, s.Pager.write(memory.pages[0], 0))
	sums := &[blockPages]digest{digestOf(memory.pages[0])}
	s.write(0, 2)
	time.AfterFunc(200*time.Millisecond, func() { s.finishInstall(0, b, set, sums) })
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
	b, set := s.beginInstall(0, 1<<5)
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
