package pager

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/sandbox/pager/userfault"
	"github.com/torpor-dev/torpor/internal/support/stack"
)

// The sentry maps absent pages into a guest's process, and asks the pager to watch them with userfaultfd. A thread that
// touches one then waits in the host's kernel, and the pager hears of it directly, which is quicker than a trip through
// the sentry.
//
// News of a fault may be out of date by the time that it is acted on. That is harmless, because all that the pager does
// is to make some page of the file what it should be, and let the thread try again. The other end is patch 0020-pager.
const (
	// Beyond maxSpaces address spaces, or maxMappings mappings in one, the pager refuses to watch.
	// The sentry then passes that process's faults on itself.
	maxSpaces   = 64
	maxMappings = 1 << 15
	// maxRows bounds the mappings in one request.
	maxRows = 1024
	// maxWaiting is how many faults of one guest are served at once. Each may be a read that goes ahead of all others.
	maxWaiting = 32
	// maxZeros is the most pages of zeros that one fault makes.
	maxZeros = 16
	// Pages that were made on a guess count against the guest's limit, touched or not. So the pager stops guessing
	// once one part in wasteParts of that limit has stayed untouched. The sentry's own use varies by more.
	wasteParts = 512
	// The memory file is measured after each measureEvery bytes of zeros. Freed pages take a moment
	// to leave it, so it may hold twice the guest's limit, and freeingSlack.
	measureEvery = 4 << 20
	freeingSlack = 64 << 20
	// pollTime is how long the pager polls for the next fault after it has served one.
	pollTime = 120 * time.Microsecond
)

// A mapping says where a span of the memory file is in an address space. Addresses are counted in pages.
type mapping struct {
	firstAddressPage uint64
	span
}

func (m mapping) endAddressPage() uint64 { return m.firstAddressPage + uint64(m.end-m.start) }

// An addressSpace is the memory map of one of the guest's processes.
type addressSpace struct {
	faults *userfault.Faults

	polling     sync.Mutex // polling is held by the one goroutine that polls, and guards the next two fields.
	emptyPolls  int        // emptyPolls counts the polls in a row that found no fault.
	pollsToSkip int

	mu       sync.Mutex
	mappings []mapping       // mappings are sorted, and do not overlap. The process may have removed some.
	serving  map[uint64]bool // serving has the addresses whose faults are being served.
	zeros    span            // zeros is the pages that the last fault on a hole made.
}

// watch serves opWatch, whose arguments are the sentry's userfaultfd for a process and a count of rows. The rows follow
// on the socket. Each is three uint64s: an address, and the start and end of the pages there. A reply of 0 is a
// refusal.
func (p *Pager) watch(socket io.Reader, fd, count uint64) (reply byte, err error) {
	if count > maxRows {
		return 0, fmt.Errorf("the sandbox asked to have %d mappings watched", count)
	}
	rows := make([]byte, 24*count)
	if _, err := io.ReadFull(socket, rows); err != nil {
		return 0, err
	}
	s := p.addressSpaceOf(fd)
	if s == nil {
		return 0, nil
	}
	for row := range slices.Chunk(rows, 24) {
		le := binary.LittleEndian
		address := le.Uint64(row)
		start := le.Uint64(row[8:])
		end := le.Uint64(row[16:])
		if start >= end || end > maxPages {
			return 0, fmt.Errorf("the sandbox asked to have pages %d to %d watched", start, end)
		}
		m := mapping{address / pageSize, span{uint32(start), uint32(end)}}
		if !s.add(m) {
			return 0, nil
		}
		if s.faults.Watch(address, (end-start)*pageSize) != nil {
			return 0, nil
		}
	}
	return opWatch, nil
}

// addressSpaceOf returns the address space for one of the sentry's userfaultfds, and starts to listen to it if it is
// new. It returns nil if the space cannot be watched.
func (p *Pager) addressSpaceOf(theirs uint64) *addressSpace {
	p.spacesMu.Lock()
	defer p.spacesMu.Unlock()
	if s := p.spaces[theirs]; s != nil || p.filler == nil || len(p.spaces) == maxSpaces {
		return s
	}
	fd, err := p.Descriptor(int(theirs))
	if err != nil {
		return nil
	}
	faults, err := userfault.Adopt(fd)
	if err != nil {
		return nil
	}
	s := &addressSpace{faults: faults, serving: map[uint64]bool{}}
	p.spaces[theirs] = s
	context.AfterFunc(p.ctx, faults.Close)
	p.tasks.Go(func() { p.listen(s) })
	return s
}

// listen starts a goroutine for each fault of an address space, until the pager closes.
func (p *Pager) listen(s *addressSpace) {
	for {
		address, err := s.faults.Next()
		if err != nil {
			p.failUnlessClosed(fmt.Errorf("wait for a fault: %w", err))
			return
		}
		p.faultSlots <- struct{}{}
		p.tasks.Go(func() {
			stack.Grow()
			p.serveFaults(s, address)
			<-p.faultSlots
		})
	}
}

// serveFaults serves a fault, and those that come straight after it. Waking a thread for each would cost more than
// polling for them does.
func (p *Pager) serveFaults(s *addressSpace, address uint64) {
	for more := true; more; address, more = s.poll() {
		if !s.setServing(address, true) {
			return // Another goroutine is serving this address, and its wake will do for both.
		}
		if err := p.resolve(s, address/pageSize); err != nil {
			p.failUnlessClosed(err)
			return
		}
		s.setServing(address, false)
		_ = s.faults.Wake(address) // The process may be gone.
	}
}

// poll returns the next fault, if it comes at once. After several empty polls it polls less often, since the guest may
// be waiting for this very processor.
func (s *addressSpace) poll() (address uint64, ok bool) {
	if !s.polling.TryLock() {
		return 0, false
	}
	defer s.polling.Unlock()
	if s.pollsToSkip > 0 {
		s.pollsToSkip--
		return 0, false
	}
	if address, ok = s.faults.Poll(pollTime); ok {
		s.emptyPolls = 0
	} else {
		s.emptyPolls = min(s.emptyPolls+1, 8)
		s.pollsToSkip = 1 << s.emptyPolls / 8
	}
	return address, ok
}

// resolve makes a page of an address space present. It loads the page if it is absent, and otherwise fills the hole
// with zeros.
func (p *Pager) resolve(s *addressSpace, at uint64) error {
	m, ok := s.find(at)
	if !ok {
		return nil
	}
	page := m.start + uint32(at-m.firstAddressPage)
	p.mu.Lock()
	b := p.blocks.find(page / blockPages)
	bit := uint64(1) << (page % blockPages)
	absent := b != nil && b.absent&bit != 0
	if absent {
		b.used |= bit
	}
	mayGuess := p.wasted.Load() < p.limit/wasteParts
	p.mu.Unlock()
	if absent {
		return p.fault(span{page, page + 1}, m.span, 0)
	}
	return p.makeZeros(p.zerosFor(s, span{page, m.end}, mayGuess))
}

// makeZeros turns the holes at the start of s into zeros, up to the first page that is absent.
func (p *Pager) makeZeros(s span) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	end := s.start
	for end < s.end && !p.blocks.has(end, absent) {
		end++
	}
	// These pages are charged to the node, and nothing else counts them for a sandbox that only says that it is frozen.
	size := int64(end-s.start) * pageSize
	made := p.zeroed.Add(size)
	if made/measureEvery != (made-size)/measureEvery {
		if resident, _ := p.Size(); resident > 2*p.limit+freeingSlack {
			return ErrOverLimit
		}
	}
	conn, closed := p.file.SyscallConn()
	if closed == nil {
		closed = conn.Control(func(fd uintptr) {
			for err = unix.EINTR; err == unix.EINTR; {
				err = unix.Fallocate(int(fd), unix.FALLOC_FL_KEEP_SIZE, int64(s.start)*pageSize, size)
			}
		})
	}
	if err = cmp.Or(closed, err); err != nil {
		return fmt.Errorf("make page %d: %w", s.start, err)
	}
	return nil
}

// zerosFor returns the pages to make for a fault on a hole, which is at the start of rest. If that is just after
// the last pages that were made, it may guess that twice as many will be used.
func (p *Pager) zerosFor(s *addressSpace, rest span, mayGuess bool) span {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.zeros
	p.wasted.Add(p.untouched(last))
	count := uint32(1)
	if mayGuess && rest.start == last.end {
		count = min(max(2*(last.end-last.start), 1), maxZeros)
	}
	s.zeros = span{rest.start, min(rest.start+count, rest.end)}
	return s.zeros
}

// untouched returns at least the bytes of a guess that the guest has not touched. Those still look like a hole.
func (p *Pager) untouched(guess span) int64 {
	start, end := int64(guess.start+1)*pageSize, int64(guess.end)*pageSize
	if start >= end {
		return 0
	}
	hole, _ := p.file.Seek(start, unix.SEEK_HOLE) // After an error that is 0, and so all of the guess counts.
	return end - min(max(hole, start), end)
}

// setServing records whether the fault at an address is being served, and reports whether that is a change.
func (s *addressSpace) setServing(address uint64, serving bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.serving[address]
	delete(s.serving, address)
	if serving {
		s.serving[address] = true
	}
	return was != serving
}

// unwatch stops watching the mappings so far. It remembers them, because news of earlier faults may still come.
func (s *addressSpace) unwatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.mappings {
		// After an error the mapping is gone or still watched, and neither does harm.
		_ = s.faults.Unwatch(m.firstAddressPage*pageSize, uint64(m.end-m.start)*pageSize)
	}
}

// searchLocked returns the place of the first mapping that ends after at.
func (s *addressSpace) searchLocked(at uint64) int {
	i, _ := slices.BinarySearchFunc(s.mappings, at+1, func(m mapping, at uint64) int { return cmp.Compare(m.endAddressPage(), at) })
	return i
}

// find returns the mapping that covers a page of the address space.
func (s *addressSpace) find(at uint64) (mapping, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.searchLocked(at); i < len(s.mappings) && s.mappings[i].firstAddressPage <= at {
		return s.mappings[i], true
	}
	return mapping{}, false
}

// add puts m in place of whatever it overlaps, if there is room.
func (s *addressSpace) add(m mapping) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.mappings) >= maxMappings {
		return false
	}
	replacement := []mapping{m}
	first := s.searchLocked(m.firstAddressPage)
	last := first
	for ; last < len(s.mappings) && s.mappings[last].firstAddressPage < m.endAddressPage(); last++ {
		// The parts of an old mapping that lie before m or after it are kept.
		old := s.mappings[last]
		if old.firstAddressPage < m.firstAddressPage {
			count := uint32(m.firstAddressPage - old.firstAddressPage)
			replacement = slices.Insert(replacement, 0, mapping{old.firstAddressPage, span{old.start, old.start + count}})
		}
		if old.endAddressPage() > m.endAddressPage() {
			count := uint32(old.endAddressPage() - m.endAddressPage())
			replacement = append(replacement, mapping{m.endAddressPage(), span{old.end - count, old.end}})
		}
	}
	s.mappings = slices.Replace(s.mappings, first, last, replacement...)
	return true
}
