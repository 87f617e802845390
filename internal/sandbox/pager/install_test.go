package pager

import (
	"bytes"
	"sync"
	"testing"
)

// manyPages returns a memory that is large enough for a chute, in which each page holds its number.
func manyPages() (*ram, []byte) {
	memory := &ram{pages: map[uint32][]byte{}}
	var stored table
	for page := range uint32(2 * chutePages) {
		memory.pages[page] = bytes.Repeat([]byte{byte(page)}, pageSize)
		stored.at(page / blockPages).stored = ^uint64(0)
	}
	return memory, stored.encode()
}

func TestAChuteWritesOnlyNewPages(t *testing.T) {
	s := newSentry(t, &ram{}, nil)
	c := openChute(s.file, span{10, 20})
	defer c.close()
	s.write(13, 1)
	two := bytes.Repeat([]byte{2}, 2*pageSize)
	if wrote := c.write(two, 10*pageSize); wrote != (userfaultfd() >= 0) || wrote && s.read(11) != 2 {
		t.Errorf("new pages: wrote is %v, and page 11 holds %d", wrote, s.read(11))
	}
	for _, page := range []int64{9, 12, 19} {
		if c.write(two, page*pageSize) {
			t.Errorf("it took two pages at %d", page)
		}
	}
	if got := s.read(13); got != 1 {
		t.Errorf("a present page now holds %d", got)
	}
}

// The guest frees or faults each page and then writes it, while the prefetch and more loads of the same pages go on.
func TestNoInstallOverwritesTheGuest(t *testing.T) {
	memory, pageMap := manyPages()
	s := newSentry(t, memory, pageMap)
	var loads sync.WaitGroup
	for range 4 {
		loads.Go(func() {
			for first := uint32(0); first < 2*chutePages; first += blockPages {
				var data []byte
				for page := range uint32(blockPages) {
					data = append(data, memory.pages[first+page]...)
				}
				if err := s.install(nil, first, data); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for page := uint64(blockPages - 1); page < 2*chutePages; page += blockPages {
		check(t, s.handle(opDrop, page, page+1))
		s.write(page, 0)
		check(t, s.handle(opLoad, page-1, page))
		s.write(page-1, 0)
	}
	loads.Wait()
	s.call(opLoad, 0, 2*chutePages)
	for page := range uint64(2 * chutePages) {
		want := byte(page)
		if page%blockPages >= blockPages-2 {
			want = 0
		}
		if got := s.read(page); got != want {
			t.Fatalf("page %d holds %d, want %d", page, got, want)
		}
	}
}
