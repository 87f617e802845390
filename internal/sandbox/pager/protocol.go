package pager

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// The sentry sends requests over sockets, one at a time on each. A request is three little-endian uint64s: an operation
// and two arguments. For a load or a drop, those are the start and the end of a span of pages. The reply is one byte,
// whose value matters only for opWatch, opLower and opTryLoad. There is no reply for an error: the pager kills the sandbox.
//
// Sleeping actors are restored by the sandbox build that saved them, so these numbers must never change.
const (
	opLoad    = iota + 1 // The sentry is about to use the pages, and waits until none is absent.
	opDrop               // The sentry has freed the pages, so the pager must never install them.
	opSave               // The guest is stopped, and the memory file will not change until the reply. See save.go.
	opWatch              // The sentry has mapped absent pages into a process. See watch.go.
	opScan               // A fork is about to empty the page tables, so now is the time to read them. See touched.go.
	opLower              // The guest is frozen, and the sentry uses no page until the reply. See lower.go.
	opTryLoad            // This is opLoad, but the reply is 0 if another load has claimed some of the pages, and is slow.
)

// socketCount is how many requests the sentry can have open at once.
const socketCount = 4

// othersLoadWait is how long opTryLoad keeps a socket from other faults, for a load that is not its own. It is a judgement.
const othersLoadWait = 50 * time.Millisecond

// serve answers the requests on one socket, until it closes or a request fails.
func (p *Pager) serve(socket *os.File) {
	var message [24]byte
	for {
		if _, err := io.ReadFull(socket, message[:]); err != nil {
			return
		}
		op := binary.LittleEndian.Uint64(message[:])
		first := binary.LittleEndian.Uint64(message[8:])
		second := binary.LittleEndian.Uint64(message[16:])

		// The reply is the message's first byte, which is the operation's number unless it is replaced here.
		var err error
		switch op {
		case opWatch:
			message[0], err = p.watch(socket, first, second)
		case opLower:
			message[0], err = p.serveLower()
		default:
			err = p.handle(op, first, second)
		}
		if errors.Is(err, errStillLoading) {
			message[0] = 0
		} else if err != nil {
			p.failUnlessClosed(err)
			return
		}
		if _, err := socket.Write(message[:1]); err != nil {
			return
		}
	}
}

// handle carries out a request whose reply says only that it is done.
func (p *Pager) handle(op, start, end uint64) error {
	if start > end {
		return fmt.Errorf("the sandbox asked for pages %d to %d", start, end)
	}
	s := span{uint32(min(start, maxPages)), uint32(min(end, maxPages))}
	switch op {
	case opLoad:
		return p.fault(s, span{0, maxPages}, 0)
	case opTryLoad:
		return p.fault(s, span{0, maxPages}, othersLoadWait)
	case opDrop:
		p.drop(s)
		return nil
	case opScan:
		p.scanPageTables()
		return nil
	case opSave:
		return p.serveSave()
	}
	return fmt.Errorf("the sandbox sent request %d, which the pager does not know", op)
}

// drop serves opDrop. It waits for installs of those pages, so that none can overwrite a page that is used again.
func (p *Pager) drop(s span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, b := range p.blocks.within(s.start, s.end) {
		set := mask(n, s.start, s.end)
		p.awaitWritesLocked(b, set)
		p.clearAbsentLocked(n, b, set)
	}
}

// serveSave serves opSave, by doing the work that Save has left for it.
func (p *Pager) serveSave() error {
	select {
	case save := <-p.pendingSave:
		p.busy.Add(1)
		defer p.busy.Add(-1)
		save()
		return nil
	default:
		return errors.New("the sandbox began a save that nobody asked for")
	}
}
