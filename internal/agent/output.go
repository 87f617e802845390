package agent

import (
	"cmp"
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
	// chunkSize is the most output that one message has.
	chunkSize = 32 << 10
)

// bufferPool lends buffers, so that a quiet process holds none.
var bufferPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// output is our end of a pipe or a terminal that a process writes to.
type output struct {
	file    *os.File
	channel protocol.Channel
}

// copy passes output on until its end or the file's deadline. leftOpen says that more may come.
func (o output) copy(t *transcript) (leftOpen bool) {
	var err error
	for err == nil {
		_, err = o.pass(t, true)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// A slow client may have used the time up, and what the process wrote must all get out.
		err = o.file.SetReadDeadline(time.Time{})
		for n, total := 0, 0; err == nil && total < maxPipe; total += n {
			n, err = o.pass(t, false)
		}
	}
	return err == nil || err == syscall.EAGAIN
}

// copyLate follows the end of a process. It passes on what the jobs that are left print, until none has the file open.
func (o output) copyLate(t *transcript) {
	defer o.file.Close()
	if o.file.SetReadDeadline(time.Time{}) == nil {
		o.copy(t)
	}
}

// pass reads once, gives the bytes to the transcript, and waits for its streams to have room. If wait is false, it waits for no bytes.
func (o output) pass(t *transcript, wait bool) (n int, err error) {
	raw, err := o.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	var fed []*stream
	failed := raw.Read(func(fd uintptr) bool {
		buffer := bufferPool.Get().(*[chunkSize]byte)
		defer bufferPool.Put(buffer)
		for {
			n, err = syscall.Read(int(fd), buffer[:])
			if err != syscall.EINTR {
				break
			}
		}
		if n > 0 {
			fed = t.add(o.channel, buffer[:n])
		}
		return err != syscall.EAGAIN || !wait
	})
	if n <= 0 || failed != nil {
		return 0, cmp.Or(failed, err, io.EOF)
	}
	for _, s := range fed {
		s.awaitRoom()
	}
	return n, nil
}
