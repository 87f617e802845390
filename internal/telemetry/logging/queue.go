package logging

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

// These values are judgements.
const (
	// writeWait is how long a caller waits for its line. It is well under the second by which a refusal may be late.
	writeWait = 200 * time.Millisecond
	// maxQueued bounds the bytes that wait. Further lines are dropped, and counted.
	maxQueued = 4 << 20
)

// A queue keeps a disk or a pipe that has stalled from stopping every goroutine that logs, and their deadlines with them.
// While the log keeps up, Write returns only once its line is out, so that a crash loses none.
type queue struct {
	to io.Writer

	mu      sync.Mutex
	next    *batch    // next is nil if no line waits.
	began   time.Time // began is when the write in progress did. It is zero if there is none.
	dropped int
}

// A batch is the lines of one write.
type batch struct {
	lines   []byte
	written chan struct{}
}

func newQueue(to io.Writer) *queue { return &queue{to: to} }

func (q *queue) Write(line []byte) (int, error) {
	written, until := q.add(line)
	select {
	case <-written:
	case <-time.After(time.Until(until)):
	}
	return len(line), nil
}

func (q *queue) add(line []byte) (written <-chan struct{}, waitUntil time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &batch{written: make(chan struct{})}
	}
	if len(q.next.lines) < maxQueued {
		q.next.lines = append(q.next.lines, line...)
	} else {
		q.dropped++
	}
	if q.began.IsZero() {
		q.began = time.Now()
		go q.drain()
	}
	return q.next.written, q.began.Add(writeWait)
}

func (q *queue) drain() {
	for b, dropped := q.take(); b != nil; b, dropped = q.take() {
		for line := range bytes.Lines(b.lines) { // Other processes may share the file, and a longer write could be split.
			_, _ = q.to.Write(line) // There is nowhere to report a failure.
		}
		if dropped > 0 {
			slog.New(slog.NewJSONHandler(q.to, nil)).Warn("the log stalled, and lines were dropped", "count", dropped)
		}
		close(b.written)
	}
}

// take returns the next batch, or nil if drain is to end.
func (q *queue) take() (b *batch, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b, q.next = q.next, nil
	dropped, q.dropped = q.dropped, 0
	q.began = time.Now()
	if b == nil {
		q.began = time.Time{}
	}
	return b, dropped
}
