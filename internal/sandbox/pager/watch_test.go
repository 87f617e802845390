package pager

import (
	"math/rand/v2"
	"testing"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
)

func TestMappingsAgainstATable(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var s addressSpace
	var want [200]uint32 // zero where nothing is mapped
	for range 2000 {
		at := random.Uint64N(160)
		start := 1 + random.Uint32N(1000)
		count := 1 + random.Uint32N(1+random.Uint32N(40))
		s.add(mapping{at, span{start, start + count}})
		for i := range count {
			want[at+uint64(i)] = start + i
		}
		for at, page := range want {
			m, ok := s.find(uint64(at))
			if ok != (page != 0) || ok && m.start+uint32(uint64(at)-m.firstAddressPage) != page {
				t.Fatalf("address %d is in %+v, and should be page %d", at, m, page)
			}
		}
	}
}

func TestOnlyAUserfaultfdIsWatched(t *testing.T) {
	memory, pageMap := onePage(t)
	s := newSentry(t, memory, pageMap)
	for _, fd := range []uint64{uint64(s.file.Fd()), 1 << 40} {
		s.send(opWatch, fd, 1)
		s.send(1<<30, 5, 6)
		reply := []byte{1}
		if _, err := s.socket.Read(reply); err != nil || reply[0] != 0 {
			t.Errorf("descriptor %d got the reply %d, and %v", fd, reply[0], err)
		}
	}
}

// The guest could have read such a page, so it must neither run on nor be saved.
func TestAPageThatComesFromElsewhereIsNoticed(t *testing.T) {
	memory, pageMap := onePage(t)
	memory.unknown = true
	s := newSentry(t, memory, pageMap)
	s.write(5, 0)
	_, saveErr := s.save()
	loadErr := s.handle(opLoad, 5, 6)
	if want := userfault.Available(); (saveErr != nil) != want || (loadErr != nil) != want || (len(s.failed) == 2) != want {
		t.Errorf("the save gave %v, and the load %v", saveErr, loadErr)
	}
}
