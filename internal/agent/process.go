package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const processKeepalive = `{"event":{"keepalive":{}}}`

// process is a command that a client started. It outlives its streams.
type process struct {
	protocol.Process
	child *child
	// terminal is our end of the process's terminal, or nil.
	terminal *os.File
	// input is nil if the process takes none.
	input *input
	// pipes has the names of its stdin, stdout and stderr, for those that are pipes.
	pipes      [3]string
	transcript *transcript
	// logged is set if the actor's log tells of the process.
	logged bool
	// isJob is set if it holds the actor awake.
	isJob bool
	// stream is the name of the stream that started it, if that has one.
	stream   string
	timedOut atomic.Bool
}

func (a *Agent) start(c *call, req protocol.Start) error {
	return a.streams.answer(c, processKeepalive, func(s *stream) error {
		acc, err := a.accountOf(c)
		if err != nil {
			return err
		}
		p := &process{Process: protocol.Process{Tag: req.Tag, Config: req.Process}, logged: c.r.Header.Get(protocol.HeaderSandbox) != ""}
		p.stream = c.r.Header.Get(protocol.HeaderStream)
		if a.isAbandoned(p.stream) {
			return errAbandoned
		}
		outputs, err := p.spawn(acc, req, a.defaultEnv(c))
		if err != nil {
			return err
		}
		p.logStart()
		if len(req.Input) > 0 && p.input != nil && p.terminal == nil {
			_, _ = p.input.write(req.Input, inputName{}) // A process need not read its input.
			p.input.close()
		}
		p.transcript = a.transcripts.begin(p.Process, s)
		a.mu.Lock()
		a.processes = append(a.processes, p)
		a.mu.Unlock()
		if a.isAbandoned(p.stream) {
			_ = p.child.signal(syscall.SIGKILL) // It may have ended already.
			s.discard(0)
		}
		a.keepAwake(c.w, time.Duration(req.KeepAwakeMs)*time.Millisecond)
		if req.Job {
			p.isJob = true
			a.jobs.add()
			a.jobs.announce(c.w)
		}
		if req.Tied {
			a.streams.tie(p.child, s)
		}
		timeout := c.duration(protocol.HeaderTimeout, time.Millisecond)
		cancelTimeout := p.child.killAfter(timeout, func() {
			p.timedOut.Store(true)
			s.finish(timedOut(timeout))
		})
		go a.supervise(p, outputs, cancelTimeout, req.WaitOutput)
		return nil
	})
}

// keepAwake makes the agent's hold last for at least so long, and has an answer ask for all that is left of it.
// Every answer does so, since a pause ends the hold that the node knows of.
func (a *Agent) keepAwake(w http.ResponseWriter, atLeast time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if hold := max(atLeast, a.awakeUntil.Sub(now)); hold > 0 {
		a.awakeUntil = now.Add(hold)
		w.Header().Set("Torpor-Keep-Awake", hold.String())
	}
}

// forgetHold ends the agent's hold, which a fork does not take from its source.
func (a *Agent) forgetHold() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awakeUntil = time.Time{}
}

// stdio is the files of a process that is about to start.
type stdio struct {
	ours    []*os.File
	theirs  []*os.File // These become its stdin, stdout and stderr.
	outputs []output
}

// spawn starts the process, and returns what the caller must read its output from.
func (p *process) spawn(acc account, req protocol.Start, defaults map[string]string) (_ []output, err error) {
	var files stdio
	defer func() {
		closeAll(files.theirs)
		if err != nil {
			closeAll(files.ours)
		}
	}()
	if req.PTY != nil {
		err = p.useTerminal(&files, req.PTY.Size)
	} else {
		err = p.usePipes(&files, req.Stdin == nil || *req.Stdin)
	}
	if err != nil {
		return nil, err
	}
	for fd, f := range files.theirs {
		if info, err := f.Stat(); err == nil && info.Mode().Type() == os.ModeNamedPipe {
			p.pipes[fd] = fmt.Sprintf("pipe:[%d]", info.Sys().(*syscall.Stat_t).Ino)
		}
		if fd > 0 || p.input != nil { // Otherwise the file is /dev/null.
			_ = f.Chown(acc.uid, acc.gid) // This only lets the process open /dev/stdout and the like.
		}
	}

	env := environmentOf(acc)
	for _, name := range []string{"USER", "LOGNAME"} {
		if !acc.isTemplates || env[name] == "" {
			env[name] = acc.user.Username
		}
	}
	maps.Copy(env, defaults)
	maps.Copy(env, p.Config.Envs)
	argv := append([]string{p.Config.Cmd}, p.Config.Args...)
	keepPath(argv, env, cmp.Or(p.Config.Envs["PATH"], defaults["PATH"]) != "")
	if p.child, err = spawn(acc, argv, env, acc.resolve(p.Config.Cwd), files.theirs, req.PTY != nil); err != nil {
		return nil, err
	}
	p.PID = p.child.pid
	return files.outputs, nil
}

// useTerminal fills files with the two ends of a new terminal.
func (p *process) useTerminal(files *stdio, size protocol.Size) error {
	ours, theirs, err := openTerminal(size)
	if err != nil {
		return err
	}
	p.terminal = ours
	p.input = &input{file: ours}
	files.ours = []*os.File{ours}
	files.theirs = []*os.File{theirs, theirs, theirs}
	files.outputs = []output{{ours, protocol.Terminal}}
	return nil
}

// usePipes fills files with three pipes. After an error, files holds those that the caller must close.
func (p *process) usePipes(files *stdio, withStdin bool) (err error) {
	for fd := range 3 {
		ours, theirs, err := os.Pipe()
		if err != nil {
			return err
		}
		if fd == 0 { // We write to stdin, and read the other two.
			ours, theirs = theirs, ours
		}
		files.ours = append(files.ours, ours)
		files.theirs = append(files.theirs, theirs)
	}
	if withStdin {
		p.input = &input{file: files.ours[0]}
	} else {
		// Some programs would search an empty pipe, and not the folder, so stdin is /dev/null.
		files.ours[0].Close()
		files.theirs[0].Close()
		if files.theirs[0], err = os.Open(os.DevNull); err != nil {
			return err
		}
	}
	files.outputs = []output{{files.ours[1], protocol.Stdout}, {files.ours[2], protocol.Stderr}}
	return nil
}

func closeAll(files []*os.File) {
	for _, f := range files {
		f.Close()
	}
}

// supervise copies a process's output until it ends, and then tells its streams.
func (a *Agent) supervise(p *process, outputs []output, cancelTimeout func(), waitOutput bool) {
	drained := make(chan bool, len(outputs))
	for _, o := range outputs {
		go func() { drained <- o.copy(p.transcript) }()
	}
	open := len(outputs)
	// The child is reaped only after this, so that its pid still names its jobs to a signal.
	for waitOutput && open > 0 {
		select {
		case <-drained:
			open--
		case <-p.child.killed:
			waitOutput = false
		}
	}
	status := p.child.wait()
	p.child.passOnFatalSignal(status)
	cancelTimeout()
	end := endOf(status)
	end.TimedOut = p.timedOut.Load() && status.Signaled()
	p.log("ended: %s", end.Status)
	end.OutputOpen = p.awaitOutput(outputs, open, drained)
	if p.terminal != nil {
		_ = p.terminal.SetWriteDeadline(time.Now()) // This ends the writes of input that are still queued.
	} else if p.input != nil {
		p.input.file.Close()
	}

	a.mu.Lock()
	a.processes = slices.DeleteFunc(a.processes, func(other *process) bool { return other == p })
	a.mu.Unlock()
	p.transcript.noteEnd(end)
	if p.isJob {
		a.jobs.remove()
	}

	// The output is read to its end, or a server that the process has left behind would block, or die of SIGPIPE.
	var late sync.WaitGroup
	for _, o := range outputs {
		late.Go(func() { o.copyLate(p.transcript) })
	}
	late.Wait()
	p.transcript.noteClosed()
}

// awaitOutput follows the process's end, and returns when its output has been passed on. drained gets a value for each of the
// outputs that are still being copied, which open counts. It reports whether a child still has one open.
func (p *process) awaitOutput(outputs []output, open int, drained <-chan bool) (leftOpen bool) {
	grace := time.NewTimer(outputGrace)
	defer grace.Stop()
	for waited := outputGrace; open > 0; {
		select {
		case stillOpen := <-drained:
			leftOpen = leftOpen || stillOpen
			open--
		case <-grace.C:
			if waited < filterGrace && p.terminal == nil && hasFilter(pipeUsers(), p.pipes) {
				waited += outputGrace
				grace.Reset(outputGrace)
				continue
			}
			for _, o := range outputs {
				_ = o.file.SetReadDeadline(time.Now()) // The file may have been closed.
			}
		}
	}
	return leftOpen
}

func endOf(status syscall.WaitStatus) *protocol.End {
	end := &protocol.End{ExitCode: status.ExitStatus(), Exited: status.Exited(), Status: fmt.Sprint("exit status ", status.ExitStatus())}
	if status.Signaled() {
		end.Signal = int(status.Signal())
		end.Status = "signal: " + status.Signal().String()
	}
	if end.ExitCode != 0 {
		end.Error = end.Status
	}
	return end
}

// find returns the newest running process that matches.
func (a *Agent) find(sel protocol.Selector) (*process, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range slices.Backward(a.processes) {
		if sel.Matches(p.PID, p.Tag) {
			return p, nil
		}
	}
	return nil, errEnded(sel)
}

func errEnded(sel protocol.Selector) error {
	if sel.Tag != "" {
		return protocol.Errorf(protocol.NotFound, "no process has the tag %.200q", sel.Tag)
	}
	return protocol.Errorf(protocol.NotFound, "process %d has ended, or was not started by the agent", sel.PID)
}

func (a *Agent) list(*call, struct{}) (any, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := []protocol.Process{}
	for _, p := range a.processes {
		all = append(all, p.Process)
	}
	return map[string]any{"processes": all}, nil
}

func (a *Agent) sendSignal(_ *call, req protocol.Control) (any, error) {
	var sig syscall.Signal
	switch given := req.Signal.(type) {
	case float64:
		sig = syscall.Signal(given)
	case string:
		sig = unix.SignalNum(strings.TrimPrefix(given, "SIGNAL_"))
	}
	if sig < 1 || sig > 64 {
		return nil, protocol.Errorf(protocol.InvalidArgument, "%.40v is not a signal", req.Signal)
	}
	p, err := a.find(req.Process)
	if err != nil {
		return nil, err
	}
	return emptyAnswer, p.child.signal(sig)
}

func (a *Agent) resize(_ *call, req protocol.Control) (any, error) {
	p, err := a.find(req.Process)
	switch {
	case err != nil || req.PTY == nil:
		return emptyAnswer, err
	case p.terminal == nil:
		return nil, protocol.Errorf(protocol.FailedPrecondition, "process %d has no terminal", p.PID)
	}
	if err = setSize(p.terminal, req.PTY.Size); errors.Is(err, os.ErrClosed) {
		err = protocol.Errorf(protocol.NotFound, "process %d has ended", p.PID)
	}
	return emptyAnswer, err
}
