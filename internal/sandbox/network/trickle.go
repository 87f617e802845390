package network

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A model streams its answer in about 40 small writes a second. We call that a trickle. A guest that is run for each write
// spends more processor time on starting and stopping than on the words. So while workers are short, a trickle reaches the
// guest in batches, as a network card coalesces its interrupts. journal/agents.md has the measurements behind these values.
const (
	// A trickle is trickleReads reads in a row of at most smallRead bytes, with nothing from the guest between them.
	// So no handshake, download or exchange of requests and answers is one.
	trickleReads = 8
	smallRead    = 1 << 10
	// A batch gathers the reads that follow one another within batchGap, for batchTime at most.
	batchGap  = 50 * time.Millisecond
	batchTime = 400 * time.Millisecond
)

// trickles is what all the connections of a Network share about trickles.
type trickles struct {
	batched atomic.Bool // batched is the setting of BatchTrickles.
}

// BatchTrickles says whether trickles reach the guest in batches.
func (nw *Network) BatchTrickles(on bool) { nw.trickles.batched.Store(on) }

// trickleReader reads from a server. It notices a trickle, and may gather it into batches.
type trickleReader struct {
	server net.Conn
	all    *trickles
	// guestSpoke is set when the guest sends on this connection, and cleared by the next read.
	guestSpoke *atomic.Bool

	inRow    int // inRow counts the latest reads that could be part of a trickle.
	lastRead time.Time
	lastGap  time.Duration // lastGap is the time between the last two reads.
}

// remoteReader gives io.EOF only for the server's clean end.
type remoteReader struct {
	*net.TCPConn
	writes *wait.Writes
}

func (r remoteReader) Read(p []byte) (int, error) {
	n, err := r.TCPConn.Read(p)
	return n, r.writes.ReadError(r.TCPConn, err)
}

// input returns the reader of what the server sends. A flow must have only one.
func (f *flow) input() *trickleReader {
	return &trickleReader{server: remoteReader{f.remote, &f.writes}, all: f.trickles, guestSpoke: &f.guestSpoke}
}

func (r *trickleReader) Read(p []byte) (int, error) {
	n, err := r.readOnce(p)
	if err != nil || !r.shouldGather() {
		return n, err
	}
	// A deadline can fail to be set only on a closed connection, and the read then fails too.
	defer r.server.SetReadDeadline(time.Time{})
	began := r.lastRead
	for err == nil && n < len(p) && r.shouldGather() {
		left := batchTime - r.lastRead.Sub(began)
		r.server.SetReadDeadline(r.lastRead.Add(min(batchGap, left)))
		var more int
		more, err = r.readOnce(p[n:])
		n += more
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, nil
	}
	return n, err
}

// readOnce makes one read, and notes whether it is part of a trickle.
func (r *trickleReader) readOnce(p []byte) (int, error) {
	n, err := r.server.Read(p)
	if n == 0 {
		return 0, err
	}
	now := time.Now()
	r.lastGap = now.Sub(r.lastRead)
	r.lastRead = now
	r.inRow++
	if r.guestSpoke.Swap(false) || n > smallRead {
		r.inRow = 0
	}
	return n, err
}

// shouldGather reports whether the bytes so far should wait for more.
func (r *trickleReader) shouldGather() bool {
	return r.inRow >= trickleReads && r.lastGap <= batchGap && r.all.batched.Load()
}
