package agent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"hash/fnv"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// maxQueued is how much input may wait for a process before more is refused.
const maxQueued = 8 << 20

// rememberedInputs is how many of a process's named inputs are remembered, for a client that has lost an answer. It is a judgement.
const rememberedInputs = 4096

// input writes to a process in the order of the calls, without making the mailbox wait for it to read.
type input struct {
	file *os.File

	mu sync.Mutex
	// last is closed when all that is queued has been done. It is nil at first.
	last chan struct{}
	// queued is the memory that the waiting writes hold, in bytes.
	queued int
	closed bool
	// taken has hashes of the names of the latest inputs that were queued.
	taken []uint64
}

// inputName is what a client calls one input. again says that it has sent that before.
type inputName struct {
	name  string
	again bool
}

func (n inputName) hash() uint64 {
	h := fnv.New64a()
	_, _ = io.WriteString(h, n.name)
	return h.Sum64()
}

// queueLocked runs do after all that was queued before. The channel that it returns is closed after that.
func (in *input) queueLocked(do func()) <-chan struct{} {
	before, done := in.last, make(chan struct{})
	in.last = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		do()
	}()
	return done
}

// hasNoReader reports whether the file is a pipe whose other end is closed.
// A write would find that out too, but only after its answer has begun as a success.
func (in *input) hasNoReader() bool {
	raw, err := in.file.SyscallConn()
	if err != nil {
		return true
	}
	polled := []unix.PollFd{{Events: unix.POLLOUT}}
	err = raw.Control(func(fd uintptr) {
		polled[0].Fd = int32(fd)
		_, _ = unix.Poll(polled, 0) // If this fails, the write is tried.
	})
	return err != nil || polled[0].Revents&unix.POLLERR != 0
}

func (in *input) write(data []byte, n inputName) (<-chan struct{}, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch {
	case n.again && slices.Contains(in.taken, n.hash()):
		return in.last, nil
	case n.again && (n.name == "" || len(in.taken) == rememberedInputs):
		return nil, protocol.Errorf(protocol.Internal, "it is no longer known whether the process was given this input")
	case in.closed || in.hasNoReader():
		return nil, protocol.Errorf(protocol.FailedPrecondition, "the process's stdin is closed")
	case in.queued >= maxQueued:
		return nil, protocol.Errorf(protocol.ResourceExhausted, "the process has not read the %d MiB that it was sent before", in.queued>>20)
	}
	if n.name != "" {
		in.taken = append(in.taken[max(0, len(in.taken)+1-rememberedInputs):], n.hash())
	}
	cost := len(data) + 4096 // The extra bytes are for the goroutine.
	in.queued += cost
	return in.queueLocked(func() {
		_, err := in.file.Write(data)
		in.mu.Lock()
		defer in.mu.Unlock()
		in.queued -= cost
		in.closed = in.closed || err != nil
	}), nil
}

func (in *input) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	in.queueLocked(func() { in.file.Close() })
}

func (a *Agent) write(sel protocol.Selector, data []byte, n inputName) (written <-chan struct{}, err error) {
	p, err := a.find(sel)
	if err != nil {
		return nil, err
	}
	if p.input == nil {
		return nil, protocol.Errorf(protocol.FailedPrecondition, "process %d was started without stdin", p.PID)
	}
	return p.input.write(data, n)
}

// sendInput serves SendInput, and ResendInput, which drops an input that has been taken.
func (a *Agent) sendInput(c *call, req protocol.Control) (any, error) {
	n := inputName{name: c.r.Header.Get(protocol.HeaderInput), again: c.r.URL.Path == protocol.ResendInput}
	return a.writeAndWait(c, req.Process, append(req.Input.Stdin, req.Input.PTY...), n)
}

// writeInput serves WriteInput.
func (a *Agent) writeInput(w http.ResponseWriter, r *http.Request) {
	c := &call{w: w, r: r}
	query := r.URL.Query()
	pid, badPID := strconv.Atoi(query.Get("pid"))
	data := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), maxMessage)+bytes.MinRead))
	_, err := data.ReadFrom(http.MaxBytesReader(w, r.Body, maxMessage))
	if err = cmp.Or(badPID, err); err != nil {
		c.conclude(nil, malformed(err))
		return
	}
	n := inputName{name: r.Header.Get(protocol.HeaderInput), again: query.Get("again") == "true"}
	c.conclude(a.writeAndWait(c, protocol.Selector{PID: pid}, data.Bytes(), n))
}

// writeAndWait begins the answer once the input is queued, and returns once it is written.
func (a *Agent) writeAndWait(c *call, sel protocol.Selector, data []byte, n inputName) (any, error) {
	written, err := a.write(sel, data, n)
	if err != nil {
		return nil, err
	}
	c.begin()
	select {
	case <-written:
	case <-c.r.Context().Done():
	}
	return emptyAnswer, nil
}

func (a *Agent) closeStdin(_ *call, req protocol.Control) (any, error) {
	p, err := a.find(req.Process)
	switch {
	case err != nil:
		return nil, err
	case p.terminal != nil:
		return nil, protocol.Errorf(protocol.FailedPrecondition, "process %d has a terminal: send it Ctrl-D", p.PID)
	case p.input != nil:
		p.input.close()
	}
	return emptyAnswer, nil
}

// streamInput queues all the input in its request, and does not wait for the process to read it. The router has already
// gathered the whole of that request.
func (a *Agent) streamInput(w http.ResponseWriter, r *http.Request) {
	var frames []byte
	err := a.queueFrames(r.Body)
	if err == nil {
		frames = protocol.AppendFrame(nil, 0, encode(emptyAnswer))
	}
	_, _ = io.Copy(io.Discard, r.Body)
	w.Header().Set("Content-Type", protocol.StreamType)
	_, _ = w.Write(appendLast(frames, protocol.Last{Error: protocolError(err)}))
}

// queueFrames queues the messages for one process as one write, since each write has a cost of its own.
func (a *Agent) queueFrames(r io.Reader) error {
	var run protocol.Control
	for {
		var m struct{ Start, Data *protocol.Control }
		_, message, err := protocol.ReadFrame(r, maxMessage)
		if err == nil {
			err = json.Unmarshal(message, &m)
		}
		if err != nil && err != io.EOF {
			return malformed(err)
		}
		if m.Data != nil {
			run.Input.Stdin = append(append(run.Input.Stdin, m.Data.Input.Stdin...), m.Data.Input.PTY...)
		}
		if (err == io.EOF || m.Start != nil) && len(run.Input.Stdin) > 0 {
			if _, err := a.write(run.Process, run.Input.Stdin, inputName{}); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		}
		if m.Start != nil {
			run = protocol.Control{Process: m.Start.Process}
		}
	}
}
