package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

const (
	// maxKept is the size of the largest body that is kept for repeats.
	maxKept = 64 << 10

	// The guest may run ahead of the gate by chunksAhead chunks of chunkSize bytes, and one confirmation covers them all.
	// Both are judgements.
	chunkSize   = 32 << 10
	chunksAhead = 32
)

// bodyBuffer is a response's body, on its way from the guest to the gate.
type bodyBuffer struct {
	chunks chan []byte

	// These belong to the goroutine that sends the answer.
	received []byte // received has the bytes that have come from chunks, and have not been taken.
	ended    bool   // ended is set once chunks has been seen to be closed.

	// These are complete once chunks is closed.
	status int
	keep   bool   // keep is set if the answer is kept for repeats.
	kept   []byte // kept is then the whole body.
	err    error  // err says why the body was broken off.
	// trailer is what may pass of the fields that followed the body.
	trailer http.Header
	// last has the bytes that complete a body of known length. They tell the client that the answer has ended,
	// so they are received only together with the end.
	last []byte
	// endEpoch is the epoch in which the body ended.
	endEpoch actor.Epoch
}

// readBody reads a body in the background until the guest has finished it. It puts a small one in the ledger, for repeats.
func (x *exchange) readBody(resp *response) *bodyBuffer {
	out := &bodyBuffer{chunks: make(chan []byte, chunksAhead), status: resp.first.Status, keep: !resp.upgraded}
	header := resp.first.Header.Clone()
	read := func() {
		defer close(out.chunks)
		defer x.finishWork()
		if err := x.copyBody(out, resp); err != io.EOF {
			out.err = err
			out.keep = false
			x.awaitExit()
			return
		}
		out.trailer = x.ScrubTrailer(*resp.trailer)
		if err := x.awaitSent(out.status); err != nil {
			out.err = err
			out.keep = false
			out.last = nil // Those bytes would make the answer look whole.
		} else {
			x.keepConn()
		}
		if out.keep {
			x.updateQuietly(func() { x.keeping = true })
			x.inc.cutMu.Lock()
			x.updateQuietly(func() { out.endEpoch = x.openEpochLocked() })
			x.keepAnswer(header, out)
			x.inc.cutMu.Unlock()
		}
	}
	if resp.arrived && x.meter == nil && closed(x.sent) { // Another goroutine would cost more than all of this.
		read()
	} else {
		go read()
	}
	return out
}

// copyBody fills out from a response's body. It returns io.EOF if it has reached the end.
func (x *exchange) copyBody(out *bodyBuffer, resp *response) error {
	size := int64(chunkSize)
	if resp.length > 0 {
		size = min(size, resp.length)
	}
	buf := make([]byte, size)
	for {
		n, err := resp.body.Read(buf)
		copied := x.received.Add(int64(n))
		if n > 0 {
			out.keep = out.keep && len(out.kept)+n <= maxKept
			if out.keep {
				out.kept = append(out.kept, buf[:n]...)
			}
			if copied == resp.length {
				out.last = buf[:n]
				return io.EOF
			}
			select {
			case out.chunks <- bytes.Clone(buf[:n]):
			case <-x.ctx.Done(): // The client has gone, so the chunk is skipped.
			case <-x.lifetime.Done():
				return context.Cause(x.lifetime)
			}
		}
		if err != nil {
			return err
		}
	}
}

// whyBrokenOff returns what the client may be told of b.err.
func (b *bodyBuffer) whyBrokenOff() error {
	if errors.Is(b.err, errBodyUnread) {
		return errBodyUnread
	}
	return errBrokenOff
}

// isUrgent reports whether waiting can gather no more, because the body has ended or the buffer is full.
func (b *bodyBuffer) isUrgent() bool { return b.ended || len(b.received) >= chunkSize*chunksAhead }

// awaitRound waits until the body ends, the buffer is full, or round is closed.
func (b *bodyBuffer) awaitRound(round <-chan struct{}) {
	for !b.isUrgent() {
		select {
		case chunk, ok := <-b.chunks:
			b.add(chunk, ok)
		case <-round:
			return
		}
	}
}

// awaitEnd waits until the body ends, the buffer is full, or the timeout has passed.
func (b *bodyBuffer) awaitEnd(timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for !b.isUrgent() {
		select {
		case chunk, ok := <-b.chunks:
			b.add(chunk, ok)
		case <-timer.C:
			return
		}
	}
}

// awaitMore waits until another chunk has come, or the body has ended.
func (b *bodyBuffer) awaitMore() {
	if !b.ended {
		chunk, ok := <-b.chunks
		b.add(chunk, ok)
	}
}

// take returns what the guest has made since the last call, and whether more may follow. It does not wait.
func (b *bodyBuffer) take() (body []byte, more bool) {
	b.receiveReady()
	body = b.received
	b.received = nil
	return body, !b.ended
}

// receiveReady receives the chunks that are ready. It stops after a full channel and its end, so that a fast guest cannot keep it here.
func (b *bodyBuffer) receiveReady() {
	for n := 0; n <= chunksAhead && !b.ended; n++ {
		select {
		case chunk, ok := <-b.chunks:
			b.add(chunk, ok)
		default:
			return
		}
	}
}

// add takes the two results of a receive from b.chunks.
func (b *bodyBuffer) add(chunk []byte, ok bool) {
	if !ok {
		chunk = b.last
	}
	b.received = append(b.received, chunk...)
	b.ended = !ok
}
