package pager

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/sealed"
)

// offer is a Lender whose file has the value 1 in pages 0 to 7.
type offer struct{ file *sealed.File }

func (o offer) Offer(context.Context, []uint32) *Loan {
	return &Loan{Pages: map[uint32]uint64{0: 0xff}, Await: func(context.Context) (*sealed.File, error) { return o.file, nil }}
}

// restoredOnes returns a sentry whose pages 0 to 7 are absent, and hold the value 1.
func restoredOnes(t *testing.T) *sentry {
	memory := &ram{pages: map[uint32][]byte{}, unknown: true}
	first := newSentry(t, memory, nil)
	for page := range uint64(8) {
		first.write(page, 1)
	}
	pageMap, err := first.save()
	check(t, err)
	s := newSentry(t, memory, nil)
	s.mu.Lock()
	s.blocks, err = decode(pageMap) // Restore would ask for the loan at once.
	s.mu.Unlock()
	check(t, err)
	s.absent.Store(8)
	if s.filler != nil {
		check(t, s.filler.Grow(8*pageSize))
	}
	return s
}

// lend gives s a loan, and returns a function that reads the first word of the sentry's bitmap.
func (s *sentry) lend() (lent func() uint64) {
	file, err := sealed.Make(8*pageSize, func(to io.WriterAt) error {
		_, err := to.WriteAt(bytes.Repeat([]byte{1}, 8*pageSize), 0)
		return err
	})
	check(s.t, err)
	handed, ended := make(chan *os.File), s.t.Context().Done()
	s.t.Cleanup(file.Close)
	s.Lender = offer{file}
	s.HandOver = func(_, bitmap *os.File) error {
		handed <- bitmap
		<-ended
		return nil
	}
	s.considerLoan(s.t.Context(), nil)
	bitmap := <-handed
	return func() (word uint64) {
		check(s.t, binary.Read(io.NewSectionReader(bitmap, 0, 8), binary.NativeEndian, &word))
		return word
	}
}

// A process may change a page as soon as it is in the memory file, which is before the install has ended.
func TestAPageIsNoLongerLentOnceItsInstallHasBegun(t *testing.T) {
	s := restoredOnes(t)
	s.beginInstall([]blockInstall{{set: 1 << 2}})
	lent := s.lend()
	s.beginInstall([]blockInstall{{set: 1 << 5}})
	if got := lent(); got != 0xff&^(1<<2|1<<5) {
		t.Errorf("the pages %08b are lent, while 2 and 5 are being written", got)
	}
}

func TestAPageThatIsAbsentAgainOrWasFreedIsNotLent(t *testing.T) {
	s := restoredOnes(t)
	s.call(opLoad, 0, 2)
	s.write(1, 9)
	_, err := s.save()
	check(t, err)
	check(t, s.Unload(t.Context(), func() error { s.call(opLower, 0, 0); return nil }))
	lent := s.lend()
	s.call(opDrop, 7, 8)
	if got := lent(); got != 0b01111100 || s.Lent() != 5*pageSize {
		t.Errorf("the pages %08b are lent, and count for %d bytes", got, s.Lent())
	}
	s.call(opLoad, 0, 4)
	if got := [2]byte{s.read(1), s.read(3)}; got != [2]byte{9, 1} {
		t.Errorf("a changed page and a lent one hold %v", got)
	}
}
