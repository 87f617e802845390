package listener

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/policy/mailbox"
)

// A pipelined request is one that was sent before the answer to the one before it. net/http reads it only after that answer,
// so it cannot take its place when it arrives. Later requests cannot wait for it either, since the answer may take any time,
// or depend on them. So the router refuses it if a later request for the same actor has gone ahead. This file tells it when.
//
// No ordinary request may be taken for a pipelined one, however slow this process is. So the test is not one of time.
// Just before each write of an answer, the connection notes how many bytes it has received. A request is pipelined
// if the server gets all of it from the bytes that had come before the last write. To tell that, no read crosses such a mark.
//
// A request that has another pipelined behind it is treated alike, since the kernel keeps only the time of the newest bytes.
// All that is known of it is that it came after a sweep last found the connection empty.

// maxMarks bounds what a connection remembers. With fewer marks, less is known of when a request came, and more may be refused.
const maxMarks = 16

// mark divides a connection's bytes into those that had come at some moment, and the rest.
type mark struct {
	received uint64 // received counts the bytes that had come.
	newest   moment // newest is when the last of them came.
	at       moment // The rest came after at.
}

// pipeline is what a connection knows of requests that came early.
type pipeline struct {
	mu        sync.Mutex
	lastWrite mark
	// marks has the last writes of earlier answers, oldest first, for as long as the server has needed no byte beyond them.
	marks []mark
	// notBefore is the earliest moment at which a pipelined request can have arrived.
	notBefore moment

	requests, answer framing
	// handled counts the requests that have got to the handler. headOnly is set if the latest is a HEAD.
	handled  int
	headOnly bool
	// bodyUnread is set if some of the request was still to come at the last write.
	bodyUnread bool
	// needed counts the bytes that had been read from the socket after the last read that the server waited for.
	needed uint64
}

// noteRead is given all that the server reads.
func (p *pipeline) noteRead(data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.answer.upgraded {
		p.requests.feed(data, false)
	}
}

// answerEnd returns the last write of the current answer, if that write has begun.
func (p *pipeline) answerEnd() (_ mark, ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastWrite, p.answer.begun > 0 && p.answer.atEnd() && !p.bodyUnread
}

// noteWrite comes just before each write of an answer.
func (p *pipeline) noteWrite(s *socket, data []byte, bodyUnread bool) {
	p.markNow(s)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answer.feed(data, p.headOnly)
	p.bodyUnread = bodyUnread
}

// markNow makes whatever has come behind the current request count as pipelined.
func (p *pipeline) markNow(s *socket) {
	info, at := s.info()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastWrite = mark{received: info.Bytes_received, newest: momentBefore(at, info.Last_data_recv), at: at}
}

// noteAnswerEnd makes the last write a mark, and returns its time.
func (p *pipeline) noteAnswerEnd() moment {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.marks); n == maxMarks || n > 0 && p.marks[n-1].received == p.lastWrite.received {
		p.marks = p.marks[:n-1]
	}
	p.marks = append(p.marks, p.lastWrite)
	return p.lastWrite.at
}

// limit shortens the buffer of a read, so that the read crosses no mark. read counts the bytes that have been read.
func (p *pipeline) limit(buffer []byte, read uint64) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.marks {
		if m.received > read {
			return buffer[:min(uint64(len(buffer)), m.received-read)]
		}
	}
	return buffer
}

// noteNeeded follows a read that the server has waited for. read counts the bytes that have been read.
func (p *pipeline) noteNeeded(read uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.needed = read
	for len(p.marks) > 0 && p.marks[0].received < read {
		p.notBefore = max(p.notBefore, p.marks[0].at)
		p.marks = p.marks[1:]
	}
}

// noteRequest is called as a request gets to its handler. Unless that request is pipelined, or followed by one that is,
// the newest bytes are its own, and whatever is pipelined behind it comes no earlier.
func (p *pipeline) noteRequest(c *Conn, method string) {
	arrived, _ := c.lastBytes()
	info, _ := c.socket.info()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handled++
	p.headOnly = method == http.MethodHead
	p.answer = framing{line: p.answer.line}
	if len(p.marks) > 0 {
		return
	}
	if p.isFollowedLocked(info) {
		arrived = max(c.emptyAt.Load(), c.lastAnswerWrite.Load())
	}
	p.notBefore = max(p.notBefore, arrived)
}

// isFollowedLocked reports whether bytes have come behind the current request.
func (p *pipeline) isFollowedLocked(info unix.TCPInfo) bool {
	const fin = 1 // The kernel counts the client's close as a byte.
	return p.requests.begun > p.handled || p.requests.atEnd() && info.Bytes_received > p.needed+fin
}

// Arrival says how the current request came. All of it that matters for the order must have been read.
func (c *Conn) Arrival() mailbox.Arrival {
	arrived, _ := c.place()
	a := mailbox.Arrival{Conn: c.number, Latest: timeOf(arrived)}
	info, _ := c.socket.info()
	p := &c.pipeline
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.marks) > 0 {
		a.Latest = timeOf(p.marks[0].newest)
	}
	if len(p.marks) > 0 || p.isFollowedLocked(info) {
		a.Precedes = timeOf(p.notBefore).Add(OrderGap - 2*kernelTick) // Both of the times that are compared may be off by a tick.
	}
	return a
}

func timeOf(m moment) time.Time { return processStart.Add(time.Duration(m)) }
