package agent

import (
	"errors"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const (
	// outputGrace is how long the children of a process that has ended may add to its output. They may be servers, which
	// never close it. The value is a judgement.
	outputGrace = 250 * time.Millisecond
	// filterGrace is how long they may while a filter is among them. See filters.go. The value is a judgement.
	filterGrace = 30 * time.Second
	// maxPipe is the most that a pipe can hold.
	maxPipe = 1 << 20
)

// bufferPool lends buffers, so that a quiet process holds none.
var bufferPool = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// output is our end of a pipe or a terminal that a process writes to.
type output struct {
	file *os.File
	// wrap puts bytes in the field of a message that belongs to this file.
	wrap func([]byte) *protocol.Data
}

// copy passes output on until its end or the file's deadline, and then calls drained. leftOpen says that more may come, and be lost.
func (o output) copy(p *process, drained func(leftOpen bool)) {
	var err error
	for err == nil {
		_, err = o.pass(p, true)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// A slow client may have used the time up, and what the process wrote must all get out.
		err = o.file.SetReadDeadline(time.Time{})
		for n, total := 0, 0; err == nil && total < maxPipe; total += n {
			n, err = o.pass(p, false)
		}
	}
	drained(err == nil || err == syscall.EAGAIN)
	if o.file != p.terminal {
		// A pipe is read to its end, or a server that the process left behind would die of SIGPIPE.
		_, _ = io.Copy(io.Discard, o.file)
		o.file.Close()
	}
}

// discardAndClose closes the terminal of a process that has ended, once no job has it open.
// Until then it throws their output away, or they would block when the terminal's buffer is full.
func discardAndClose(terminal *os.File) {
	_ = terminal.SetWriteDeadline(time.Now()) // This ends the writes of input that are still queued.
	_ = terminal.SetReadDeadline(time.Time{})
	_, _ = io.Copy(io.Discard, terminal)
	terminal.Close()
}

// pass reads once, and gives the bytes to the process's streams. If wait is false, it does not wait for any.
func (o output) pass(p *process, wait bool) (n int, err error) {
	raw, err := o.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	var streams []*stream
	var message []byte
	failed := raw.Read(func(fd uintptr) bool {
		chunk := bufferPool.Get().(*[32 << 10]byte)
		defer bufferPool.Put(chunk)
		for {
			n, err = syscall.Read(int(fd), chunk[:])
			if err != syscall.EINTR {
				break
			}
		}
		if streams = p.readers(); n > 0 && len(streams) > 0 {
			message = encode(protocol.Message{Event: protocol.Event{Data: o.wrap(chunk[:n])}})
		}
		return err != syscall.EAGAIN || !wait
	})
	switch {
	case failed != nil:
		return 0, failed
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	for _, s := range streams {
		s.push(message)
	}
	return n, nil
}
