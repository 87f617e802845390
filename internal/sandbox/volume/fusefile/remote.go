package fusefile

import (
	"io"
	"net"
	"sync"
)

// remote is the server's end of one file's socket.
type remote struct {
	size   uint64
	conn   *net.UnixConn
	stream stream // stream reads and writes conn.

	mu      sync.Mutex // mu guards all that follows.
	lastTag uint32
	calls   map[uint32]*call // calls has the requests in progress, by tag. It is nil once the socket has closed.
}

// A call is a request that waits for its reply.
type call struct {
	into []byte // into gets the data of a read.
	done chan outcome
}

type outcome int

const (
	succeeded outcome = iota
	failed
	disconnected
)

// do sends a request and waits for its reply. data is the source of a write, or the target of a read.
func (r *remote) do(h header, data []byte) outcome {
	c := &call{done: make(chan outcome, 1)}
	if h.op == opRead {
		c.into = data
		data = nil
	}
	r.mu.Lock()
	if r.calls == nil {
		r.mu.Unlock()
		return disconnected
	}
	r.lastTag++
	h.tag = r.lastTag
	r.calls[h.tag] = c
	r.mu.Unlock()

	if h.send(r.stream, data) != nil {
		r.conn.Close()
	}
	return <-c.done
}

// receiveReplies returns when the socket has closed, and every call has ended.
func (r *remote) receiveReplies() {
	for r.receiveReply() {
	}
	r.conn.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.calls {
		c.done <- disconnected
	}
	r.calls = nil
}

// receiveReply ends one call, and reports whether the socket is still usable.
func (r *remote) receiveReply() bool {
	h, err := receive(r.stream)
	if err != nil {
		return false
	}
	r.mu.Lock()
	c := r.calls[h.tag]
	delete(r.calls, h.tag)
	r.mu.Unlock()

	if h.op == opFailed {
		c.done <- failed
	} else if _, err = io.ReadFull(r.stream, c.into); err != nil {
		c.done <- disconnected
	} else {
		c.done <- succeeded
	}
	return err == nil
}
