package network

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// blockSize is the unit in which a connection's outbound bytes are held.
	blockSize = 32 << 10
	// promptWrites is how many of a connection's first writes wait for no round. A TLS handshake and a request take about so many.
	promptWrites = 4
	// bulkMemory is what all the connections of a node may borrow together. It lets eight uploads run at full speed.
	bulkMemory = 16 << 20
)

// bulkLoans counts what has been borrowed of bulkMemory. A connection that finds none left goes on, in smaller chunks.
var bulkLoans = semaphore.NewWeighted(bulkMemory)

// blocks lends the blocks of outboxes, so that a connection holds only as many as it has filled.
var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// send copies from the guest. It takes what the guest has sent, then confirms the lease, and only then writes. In that order,
// a node that has lost its lease lets out nothing that the guest made afterwards. The guest's next bytes are read meanwhile.
func (f *flow) send(guest io.Reader) error {
	out := newOutbox(f.buffers)
	defer out.close()
	go out.fill(f.ctx, guest)
	for writes := 0; ; writes++ {
		out.await(f.ctx, out.hasNewsLocked, nil)
		if writes >= promptWrites && !out.check(out.isUrgentLocked) {
			out.await(f.ctx, out.isUrgentLocked, f.nextRound())
		}
		taken, readErr := out.take()
		if readErr != nil && readErr != io.EOF && taken.size == 0 {
			return readErr
		}
		if err := f.confirmAndWrite(taken); err != nil {
			return err
		}
		if readErr == io.EOF {
			f.remote.SetLinger(-1)
			return f.remote.CloseWrite()
		}
	}
}

// confirmAndWrite passes a chunk through the gate, and frees it.
func (f *flow) confirmAndWrite(c chunk) error {
	defer c.free()
	if err := f.passGate(); err != nil {
		return err
	}
	f.guestSpoke.Store(true)
	unwritten := net.Buffers(slices.Clone(c.blocks)) // WriteTo uses up its list.
	return f.writes.Do(func() error {
		_, err := unwritten.WriteTo(f.remote)
		return err
	})
}

// chunk is the bytes that leave on one confirmation.
type chunk struct {
	blocks   [][]byte // Every block but the last is full.
	size     int
	borrowed int // borrowed is the chunk's share of bulkLoans.
}

func (c *chunk) append(data []byte) {
	for len(data) > 0 {
		if c.size%blockSize == 0 {
			block := blocks.Get().(*[blockSize]byte)
			c.blocks = append(c.blocks, block[:0])
		}
		last := len(c.blocks) - 1
		n := min(len(data), blockSize-len(c.blocks[last]))
		c.blocks[last] = append(c.blocks[last], data[:n]...)
		c.size += n
		data = data[n:]
	}
}

func (c *chunk) free() {
	for _, block := range c.blocks {
		blocks.Put((*[blockSize]byte)(block[:blockSize]))
	}
	bulkLoans.Release(int64(c.borrowed))
}

// outbox holds the bytes that a guest has sent on one connection, until they are taken to the gate.
type outbox struct {
	buffers *buffers
	filled  chan struct{} // filled has a token when bytes have been added, or err has been set.
	emptied chan struct{} // emptied has a token when bytes have been taken.

	mu      sync.Mutex
	waiting chunk
	err     error // err is why no more will come. It is io.EOF after a clean close.
}

func newOutbox(b *buffers) *outbox {
	return &outbox{buffers: b, filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
}

// fill reads from the guest whenever there is room, until a read fails, the outbox is closed, or ctx ends.
func (o *outbox) fill(ctx context.Context, guest io.Reader) {
	buf := make([]byte, blockSize)
	for {
		o.mu.Lock()
		room := o.roomLocked()
		ended := o.err != nil
		o.mu.Unlock()
		if ended {
			return
		}
		if room > 0 {
			n, err := guest.Read(buf[:min(room, len(buf))])
			o.add(buf[:n], err)
			continue
		}
		select {
		case <-o.emptied:
		case <-ctx.Done():
			return
		}
	}
}

func (o *outbox) roomLocked() int { return o.buffers.chunk + o.waiting.borrowed - o.waiting.size }

// add takes in the results of one read. If that fills the outbox, it tries to borrow room for another block.
func (o *outbox) add(data []byte, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err != nil {
		return
	}
	o.waiting.append(data)
	o.err = err
	if o.roomLocked() == 0 && o.waiting.borrowed < o.buffers.loan && bulkLoans.TryAcquire(blockSize) {
		o.waiting.borrowed += blockSize
	}
	leaveToken(o.filled)
}

// take empties the outbox. It returns an error if no more will come. It does not wait. The caller must free the chunk.
func (o *outbox) take() (chunk, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.waiting
	o.waiting = chunk{}
	leaveToken(o.emptied)
	return taken, o.err
}

// close frees what the outbox holds, and has it take in no more.
func (o *outbox) close() {
	o.add(nil, net.ErrClosed)
	unsent, _ := o.take()
	unsent.free()
}

// hasNewsLocked reports whether there is anything to pass on.
func (o *outbox) hasNewsLocked() bool { return o.waiting.size > 0 || o.err != nil }

// isUrgentLocked reports whether waiting can gather no more, because the outbox is full or the guest has finished.
func (o *outbox) isUrgentLocked() bool { return o.roomLocked() == 0 || o.err != nil }

func (o *outbox) check(conditionLocked func() bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return conditionLocked()
}

// await waits until a condition holds, ctx ends, or stop is closed. stop may be nil.
func (o *outbox) await(ctx context.Context, conditionLocked func() bool, stop <-chan struct{}) {
	for !o.check(conditionLocked) {
		select {
		case <-o.filled:
		case <-stop:
			return
		case <-ctx.Done():
			return
		}
	}
}

func leaveToken(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
