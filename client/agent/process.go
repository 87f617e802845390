package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// Command says what to run.
type Command struct {
	Config
	Stdin    bool          // Stdin keeps the command's input open for Write. Without it, the input is empty.
	Terminal *Size         // Terminal gives the command a terminal of this size. If it is nil, the command gets pipes.
	Tag      string        // Tag is a name by which Connect can find the process.
	Timeout  time.Duration // Timeout, unless it is zero, is how long the command may run before it is killed.
	// WaitOutput has Wait go on until the jobs that the command leaves have closed its output. A server never does.
	WaitOutput bool
	// KeepAwake holds the actor awake for this long, so that the command runs on after Detach. The template's MaxBusy limits it.
	KeepAwake time.Duration
	// Job holds the actor awake until the command ends, or for MaxBusy after the latest call of the agent. An older agent ignores it.
	Job bool
}

// Process is a command that runs. It holds the actor awake until Wait returns or it is detached.
// Its methods may be called during Wait, and they all end with the context that it was started with.
type Process struct {
	PID int
	// Dropped counts the bytes that Connect or Output should begin with, and that the agent has not kept.
	Dropped int64

	ctx    context.Context
	stream *stream
	// mayRunOn is set if the stream may end before the process does.
	mayRunOn bool
}

const startPath = "process.Process/Start"

// Start runs a command. Then call Wait or Detach.
func (c *Client) Start(ctx context.Context, cmd Command) (*Process, error) {
	texts := append([]string{cmd.Cmd, cmd.Cwd, cmd.Tag}, cmd.Args...)
	for key, value := range cmd.Envs {
		texts = append(texts, key, value)
	}
	if err := checkText(texts...); err != nil {
		return nil, err
	}
	req := protocol.Start{Process: cmd.Config, Tag: cmd.Tag, Stdin: &cmd.Stdin, Job: cmd.Job}
	if cmd.WaitOutput || cmd.KeepAwake > 0 {
		if err := c.requireCurrent(ctx, "wait for a job's output, or keep its actor awake"); err != nil {
			return nil, err
		}
		req.WaitOutput = cmd.WaitOutput
		req.KeepAwakeMs = uint32(min(max(cmd.KeepAwake.Milliseconds(), 0), math.MaxUint32))
	}
	if cmd.Terminal != nil {
		req.PTY = &protocol.PTY{Size: *cmd.Terminal}
	}
	return c.follow(ctx, startPath, req, cmd.Timeout)
}

// Output returns a process whose Wait gives all that the agent keeps of its output: what it printed while nobody followed it, and what
// its jobs printed after its end. With follow, Wait goes on until the output is closed. Without, the End is zero if the process runs.
func (c *Client) Output(ctx context.Context, which Selector, follow bool) (*Process, error) {
	if err := c.requireCurrent(ctx, "keep output that nobody reads"); err != nil {
		return nil, err
	}
	p, err := c.follow(ctx, "agent.Output/Read", protocol.ReadOutput{Process: which, Follow: follow}, 0)
	if err == nil {
		p.mayRunOn = !follow
	}
	return p, err
}

// Connect follows a process, beginning with the output that no client has been sent. If the process has ended, it follows its jobs.
func (c *Client) Connect(ctx context.Context, which Selector) (*Process, error) {
	return c.follow(ctx, "process.Process/Connect", protocol.Control{Process: which}, 0)
}

func (c *Client) follow(ctx context.Context, path string, req any, timeout time.Duration) (*Process, error) {
	s, first, err := c.open(ctx, path, req, timeout)
	if err != nil {
		return nil, err
	}
	if first.Event.Start == nil {
		s.stop()
		return nil, errors.New("the agent did not say which process it is")
	}
	return &Process{PID: first.Event.Start.PID, Dropped: first.Event.Start.Dropped, ctx: ctx, stream: s}, nil
}

// Processes lists the processes that the agent has started, and that are still running.
func (c *Client) Processes(ctx context.Context) ([]ProcessInfo, error) {
	var list struct{ Processes []ProcessInfo }
	err := c.callRepeatable(ctx, jsonRequest("process.Process/List", struct{}{}), &list)
	return list.Processes, err
}

// Wait copies output until the process ends. A terminal's goes to stdout. After an error, the process may still run.
func (p *Process) Wait(stdout, stderr io.Writer) (End, error) {
	defer p.stream.stop()
	const releaseAbove = 64 << 10 // Less output than this is not worth a call to free the agent's copy early.
	size := 0
	for {
		m, err := p.stream.next()
		data := m.Event.Data
		switch {
		case err == io.EOF && p.mayRunOn:
			p.stream.release()
			return End{}, nil
		case err == io.EOF:
			return End{}, errors.New("the agent did not say how the process ended")
		case err != nil:
			if p.ctx.Err() != nil {
				p.Detach() // Otherwise the process could wait for minutes for a reader.
			}
			return End{}, err
		case m.Event.End != nil:
			if _, err := p.stream.next(); err != nil && err != io.EOF { // What the process has synced is saved only at the stream's end.
				return End{}, err
			}
			if size > releaseAbove || p.stream.releaseAsked {
				p.stream.release()
			}
			return *m.Event.End, nil
		case data != nil:
			w := stdout
			output := append(data.Stdout, data.PTY...)
			if len(data.Stderr) > 0 {
				w = stderr
				output = data.Stderr
			}
			if _, err := w.Write(output); err != nil {
				p.Detach()
				return End{}, err
			}
			size += len(output)
		}
	}
}

// Detach leaves the process to run in the background, and to sleep with its actor unless it is a Job. Output gives what it prints.
func (p *Process) Detach() { p.stream.release() }

// KeepsOutput reports whether the actor's agent keeps the output that nobody reads. That of an old actor throws it away.
func (p *Process) KeepsOutput() bool { return p.stream.current.Load() }

// control sends the process one call. A lost answer counts as a success, since the agent has had the call,
// and has no passing reason to refuse it.
func (p *Process) control(method string, req protocol.Control) error {
	req.Process.PID = p.PID
	if err := p.stream.c.callOnce(p.ctx, jsonRequest("process.Process/"+method, req), nil); !errors.Is(err, errAnswerLost) {
		return err
	}
	return p.ctx.Err()
}

// inputPart is the most input that one request carries, since each has a cost of its own. The agent holds a whole part in RAM.
const inputPart = 4 << 20

// Write sends input, to a pipe or a terminal, and waits for the process to take it.
func (p *Process) Write(data []byte) (n int, err error) {
	for part := range slices.Chunk(data, inputPart) {
		err = p.sendInput(part)
		if hasCode(err, protocol.NotFound) || hasCode(err, protocol.FailedPrecondition) {
			return n, io.ErrClosedPipe
		}
		if err != nil && n > 0 {
			err = afterBeginning(p.ctx, err)
		}
		if err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// sendInput sends one part of the input, and tries again for as long as the agent has no room for it.
// An answer that is lost may have been a refusal, so the part is then sent again, and the agent drops it if it has it.
func (p *Process) sendInput(part []byte) error {
	req, pathOfRepeat := p.inputRequest(part)
	req.header.Set(protocol.HeaderInput, rand.Text())
	var b backoff
	for {
		err := p.stream.c.callOnce(p.ctx, req, nil)
		switch {
		case errors.Is(err, errBodyLost): // The answer begins only once the input is queued.
			return p.ctx.Err()
		case errors.Is(err, errAnswerLost):
			req.path = pathOfRepeat
		case hasCode(err, protocol.ResourceExhausted): // Nothing has failed, so this wait does not count towards the limit.
			b.waited = min(b.waited, retryLimit/10)
		case req.path == pathOfRepeat:
			return afterBeginning(p.ctx, err)
		default:
			return err
		}
		if b.sleep(p.ctx, err) != nil {
			return err
		}
	}
}

// inputRequest carries input as it is, unless the agent is too old for that.
func (p *Process) inputRequest(part []byte) (_ request, pathOfRepeat string) {
	if !p.stream.current.Load() {
		message := protocol.Control{Process: Selector{PID: p.PID}, Input: protocol.Data{Stdin: part}}
		return jsonRequest("process.Process/SendInput", message), protocol.ResendInput
	}
	path := protocol.WriteInput + "?pid=" + strconv.Itoa(p.PID)
	return post(path, "application/octet-stream", part), path + "&again=true"
}

// CloseStdin ends the input of a process that has no terminal. It does nothing if the process has ended.
func (p *Process) CloseStdin() error {
	if err := p.control("CloseStdin", protocol.Control{}); !hasCode(err, protocol.NotFound) {
		return err
	}
	return nil
}

// Signal sends a signal to the process's group. SIGKILL also goes to the rest of its session, and to all their descendants.
func (p *Process) Signal(sig syscall.Signal) error {
	return p.control("SendSignal", protocol.Control{Signal: int(sig)})
}

// Resize changes the size of the process's terminal.
func (p *Process) Resize(size Size) error {
	return p.control("Update", protocol.Control{PTY: &protocol.PTY{Size: size}})
}

// feedPart is how much Feed reads at a time.
const feedPart = 64 << 10

// Feed writes all of r to the process, or as much as the process takes. Each request carries whatever was read from r while the
// last one was under way. So a keystroke is sent at once, and a file is sent in large parts.
func (p *Process) Feed(r io.Reader) error {
	const partsAhead = inputPart/feedPart - 1
	parts := make(chan []byte, partsAhead)
	stop := make(chan struct{})
	defer close(stop)
	var readErr error
	go func() {
		defer close(parts)
		buf := make([]byte, feedPart)
		for readErr == nil {
			var n int
			n, readErr = r.Read(buf)
			select {
			case parts <- slices.Clone(buf[:n]):
			case <-stop:
				return
			}
		}
	}()
	for data := range parts {
		waiting := len(parts)
		data = slices.Grow(data, waiting*len(data))
		for range waiting {
			data = append(data, <-parts...)
		}
		if _, err := p.Write(data); err == io.ErrClosedPipe {
			return nil
		} else if err != nil {
			return err
		}
	}
	if readErr == io.EOF {
		return nil
	}
	return readErr
}

// Run starts a command, gives it stdin if that is not nil, and waits for its end.
func (c *Client) Run(ctx context.Context, cmd Config, stdin io.Reader, stdout, stderr io.Writer) (End, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p, err := c.Start(ctx, Command{Config: cmd, Stdin: stdin != nil})
	if err != nil {
		return End{}, err
	}
	if stdin != nil {
		go func() {
			// The command may end just as its input meets a rollback, and nobody then sees that error.
			input := &Process{PID: p.PID, ctx: client.Unheeded(ctx), stream: p.stream}
			err := input.Feed(stdin)
			if err == nil {
				err = input.CloseStdin()
			}
			// After an error the input stays open. If it were closed, the command would take a part of it for the whole.
			if err != nil {
				cancel(afterBeginning(ctx, err))
			}
		}()
	}
	end, err := p.Wait(stdout, stderr)
	if err != nil && !errors.Is(err, ErrRolledBack) {
		p.Abandon()
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return end, err
}

// Abandon kills a process that nobody will wait for, even if its context has ended.
func (p *Process) Abandon() { p.abandon(syscall.SIGKILL, briefWait) }

// AbandonBeforeExit is Abandon with any signal, for a program that may be about to end. So it waits longer.
func (p *Process) AbandonBeforeExit(sig syscall.Signal) { p.abandon(sig, lastWait) }

func (p *Process) abandon(sig syscall.Signal, patience time.Duration) {
	killInBackground(p.ctx, patience, func(ctx context.Context) error {
		return (&Process{PID: p.PID, ctx: ctx, stream: p.stream}).Signal(sig)
	})
}

// These are how long a caller waits for a kill. Both are judgements.
const (
	briefWait = 5 * time.Second
	lastWait  = 30 * time.Second
)

// killInBackground waits for a kill only for so long. That goes on if it is held up, as by a pause. Nobody sees its error.
func killInBackground(ctx context.Context, patience time.Duration, kill func(context.Context) error) {
	ctx, cancel := context.WithTimeout(client.Unheeded(context.WithoutCancel(ctx)), retryLimit)
	go func() {
		defer cancel()
		_ = kill(ctx)
	}()
	select {
	case <-ctx.Done():
	case <-time.After(patience):
	}
}
