package nodelog

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// maxInline is the most bytes that a caller of Wait sends by itself. That much always fits in an empty socket.
const maxInline = 2 << 10

// Writer appends to one log, and checks that it is open. It is safe for concurrent use.
//
// Each copy has at most one append and one check in flight. What comes meanwhile goes in its next message. So batches grow with
// the load, each keeper goes at its own pace, and one that is frozen is sent nothing more. It also means that a small message
// never finds its socket full. So the caller sends it, and no goroutine has to be woken for that.
type Writer struct {
	client *Client
	log    Log
	codec  codec
	copies []*remoteCopy
	worn   chan struct{}
	wear   func() // wear closes worn, once.
	stop   context.CancelFunc
	tasks  sync.WaitGroup

	mu      sync.Mutex
	data    []byte // data is the whole log. Bytes that are in it never change.
	checks  uint64 // checks is the number of the newest check.
	waiters []waiter
	err     error // err is set once no more appends or checks can succeed.
}

// progress is a point in a log's appends and in its checks.
type progress struct {
	length Length
	check  uint64
}

func (p progress) covers(other progress) bool {
	return p.length >= other.length && p.check >= other.check
}

// A remoteCopy is the writer's view of one keeper's copy.
type remoteCopy struct {
	site site
	conn *tls.Conn

	// Writer.mu guards these.
	sent, acknowledged progress
	sending            bool // sending is set while a write is in progress.
	failed             bool
}

type waiter struct {
	needs progress
	done  chan error
}

// A Ticket stands for an append or a check that has been begun. The zero Ticket has succeeded.
type Ticket struct {
	writer *Writer
	needs  progress
}

func newWriter(client *Client, log Log, codec codec, copies []*remoteCopy) *Writer {
	ctx, stop := context.WithCancel(context.Background())
	w := &Writer{client: client, log: log, codec: codec, copies: copies, worn: make(chan struct{}), stop: stop}
	w.wear = sync.OnceFunc(func() { close(w.worn) })
	for _, c := range copies {
		w.tasks.Go(func() { w.fail(c, w.listen(c)) })
	}
	w.tasks.Go(func() { w.watch(ctx) })
	return w
}

// Log describes the log.
func (w *Writer) Log() Log { return w.log }

// Worn is closed once the node should change to a new log. That is when a copy has failed, the log has been sealed or is half
// full, or better places can be had. The log may well still work.
func (w *Writer) Worn() <-chan struct{} { return w.worn }

// Err returns ErrSealed or ErrBroken once no more appends or checks can succeed.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Length returns how much has been appended.
func (w *Writer) Length() Length {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Length(len(w.data))
}

// Acknowledged returns how much each keeper has synced, and then each anchor, in the Log's order.
func (w *Writer) Acknowledged() []Length {
	w.mu.Lock()
	defer w.mu.Unlock()
	lengths := make([]Length, len(w.copies))
	for i, c := range w.copies {
		lengths[i] = c.acknowledged.length
	}
	return lengths
}

// Append gives entries the next places in the log. It does no I/O, so the caller may hold a lock. They are sent by the next Wait
// for any ticket of this log. The ticket succeeds when a quorum has synced them, and all entries before them.
func (w *Writer) Append(entries ...[]byte) Ticket {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, entry := range entries {
		if w.err == nil {
			w.data = w.codec.append(w.data, entry)
		}
		if len(w.data) > wire.MaxLength {
			w.endLocked(fmt.Errorf("%w: it is full", ErrBroken))
		}
	}
	if w.err != nil {
		return Ticket{writer: w, needs: progress{length: wire.MaxLength + 1}} // No keeper acknowledges that much.
	}
	if len(w.data) > wire.MaxLength/2 {
		w.wear()
	}
	return Ticket{writer: w, needs: progress{length: Length(len(w.data))}}
}

// Check begins a check, and does no I/O. The ticket succeeds when a quorum has found the log open, after this call.
// That waits for no disk, and for no append.
func (w *Writer) Check() Ticket {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.checks++
	return Ticket{writer: w, needs: progress{check: w.checks}}
}

// Wait sends what the tickets need, side by side, and waits until all have succeeded. They may be of different logs.
// It fails with ErrSealed, ErrBroken or the error of ctx. A seal may yet find the entries of an append that has failed.
func Wait(ctx context.Context, tickets ...Ticket) error {
	results := make([]chan error, 0, 2)
	for _, t := range tickets {
		if t.writer != nil {
			results = append(results, t.writer.await(t.needs))
			t.writer.sendAll()
		}
	}
	for _, done := range results {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close ends the connections, which seals the log. Its keepers keep it until Client.Free.
func (w *Writer) Close() {
	w.mu.Lock()
	w.endLocked(fmt.Errorf("%w: it has been closed", ErrBroken))
	w.mu.Unlock()
	w.tasks.Wait()
}

func (w *Writer) await(needs progress) chan error {
	done := make(chan error, 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.reachedLocked(needs):
		done <- nil
	case w.err != nil:
		done <- w.err
	default:
		w.waiters = append(w.waiters, waiter{needs: needs, done: done})
	}
	return done
}

func (w *Writer) reachedLocked(needs progress) bool {
	return w.quorumLocked(func(c *remoteCopy) bool { return c.acknowledged.covers(needs) })
}

func (w *Writer) quorumLocked(counts func(*remoteCopy) bool) bool {
	var found tally
	for _, c := range w.copies {
		if counts(c) {
			found.add(c.site)
		}
	}
	return found.reaches(w.log.quorum())
}

func (w *Writer) sendAll() {
	for _, c := range w.copies {
		w.send(c)
	}
}

// send sends a copy whatever it lacks and may be sent now. It does not block.
func (w *Writer) send(c *remoteCopy) {
	update, ok := w.nextUpdate(c)
	switch {
	case !ok:
	case len(update.Data) > maxInline:
		go w.write(c, update)
	default:
		w.write(c, update)
	}
}

// nextUpdate returns the next message for a copy, if there is one. The caller must then write it.
func (w *Writer) nextUpdate(c *remoteCopy) (update wire.Update, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.failed || c.sending {
		return update, false
	}
	if c.sent.check == c.acknowledged.check && c.sent.check < w.checks {
		update.Check = w.checks
		c.sent.check = w.checks
	}
	if c.sent.length == c.acknowledged.length {
		update.Data = w.data[c.sent.length:]
		c.sent.length = Length(len(w.data))
	}
	c.sending = update.Check != 0 || len(update.Data) > 0
	return update, c.sending
}

func (w *Writer) write(c *remoteCopy, update wire.Update) {
	if _, err := c.conn.Write(update.Append(nil)); err != nil {
		w.fail(c, err)
	}
	w.mu.Lock()
	c.sending = false
	w.mu.Unlock()
	// What has come meanwhile is other callers' work, which must not keep this one from its answer.
	if next, ok := w.nextUpdate(c); ok {
		go w.write(c, next)
	}
}

// listen takes in a keeper's answers, until its copy fails.
func (w *Writer) listen(c *remoteCopy) error {
	for {
		status, err := wire.ReadStatus(c.conn)
		if err != nil {
			return err
		}
		if err := w.hear(c, status); err != nil {
			return err
		}
		w.send(c)
	}
}

func (w *Writer) hear(c *remoteCopy, status wire.Status) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch status {
	case wire.Status{Kind: wire.Synced, Value: uint64(c.sent.length)}:
		c.acknowledged.length = c.sent.length
	case wire.Status{Kind: wire.Checked, Value: c.sent.check}:
		c.acknowledged.check = c.sent.check
	case wire.Status{Kind: wire.Sealed}:
		w.endLocked(ErrSealed)
	default:
		return errors.New("it has acknowledged something other than it was sent")
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool {
		reached := c.acknowledged.covers(waiting.needs) && w.reachedLocked(waiting.needs)
		if reached {
			waiting.done <- nil
		}
		return reached
	})
	return nil
}

// fail gives up on a copy. What it has acknowledged still counts.
func (w *Writer) fail(c *remoteCopy, reason error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.failed {
		return
	}
	w.client.cfg.Logger.Info("a copy of the node's log has failed", "copy", c.site.String(), "reason", reason)
	c.closeLocked()
	w.wear()
	if !w.quorumLocked(func(c *remoteCopy) bool { return !c.failed }) {
		w.endLocked(fmt.Errorf("%w: it has lost its quorum with %s: %v", ErrBroken, c.site, reason))
	}
}

func (c *remoteCopy) closeLocked() {
	c.failed = true
	c.conn.NetConn().Close() // Closing TLS itself would write, and so might block.
}

func (w *Writer) endLocked(err error) {
	if w.err != nil {
		return
	}
	w.err = err
	w.wear()
	w.stop()
	for _, c := range w.copies {
		c.closeLocked()
	}
	for _, waiting := range w.waiters {
		waiting.done <- err
	}
	w.waiters = nil
}
