package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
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
	pipes [3]string

	mu sync.Mutex
	// streams get the process's output. The slice is replaced and never written, so it can be read without mu.
	streams []*stream
}

func (a *Agent) start(c *call, req protocol.Start) error {
	return a.streams.answer(c, processKeepalive, func(s *stream) error {
		acc, err := a.accountOf(c)
		if err != nil {
			return err
		}
		p := &process{Process: protocol.Process{Tag: req.Tag, Config: req.Process}}
		outputs, err := p.spawn(acc, req, a.defaultEnv(c))
		if err != nil {
			return err
		}
		a.mu.Lock()
		a.processes = append(a.processes, p)
		a.mu.Unlock()
		p.attach(s)
		go a.supervise(p, outputs, s, c.duration(protocol.HeaderTimeout, time.Millisecond))
		return nil
	})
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

	env := environment()
	env["HOME"] = acc.user.HomeDir
	env["USER"] = acc.user.Username
	env["LOGNAME"] = acc.user.Username
	maps.Copy(env, defaults)
	maps.Copy(env, p.Config.Envs)
	argv := append([]string{p.Config.Cmd}, p.Config.Args...)
	// A login shell reads /etc/profile first, which sets a PATH of its own in most images.
	switch path := cmp.Or(p.Config.Envs["PATH"], defaults["PATH"]); {
	case path == "":
	case isLoginCommand(argv):
		argv[3] = "PATH='" + strings.ReplaceAll(path, "'", `'\''`) + "'; " + argv[3]
	case slices.Equal(argv, []string{"/bin/bash", "-i", "-l"}): // This is the SDK's terminal.
		env["TORPOR_PATH"] = path
		env["PROMPT_COMMAND"] = strings.TrimSpace(env["PROMPT_COMMAND"] + "\nPATH=${TORPOR_PATH-$PATH}; unset TORPOR_PATH")
	}
	if p.child, err = spawn(acc, argv, env, acc.resolve(p.Config.Cwd), files.theirs, req.PTY != nil); err != nil {
		return nil, err
	}
	p.PID = p.child.pid
	return files.outputs, nil
}

// isLoginCommand reports whether argv runs a command as E2B's SDK does.
func isLoginCommand(argv []string) bool {
	return len(argv) == 4 && slices.Equal(argv[:3], []string{"/bin/bash", "-l", "-c"})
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
	files.outputs = []output{{ours, func(b []byte) *protocol.Data { return &protocol.Data{PTY: b} }}}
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
	files.outputs = []output{
		{files.ours[1], func(b []byte) *protocol.Data { return &protocol.Data{Stdout: b} }},
		{files.ours[2], func(b []byte) *protocol.Data { return &protocol.Data{Stderr: b} }},
	}
	return nil
}

func closeAll(files []*os.File) {
	for _, f := range files {
		f.Close()
	}
}

// supervise copies a process's output until it ends, and then tells its streams. first is the stream that started it.
func (a *Agent) supervise(p *process, outputs []output, first *stream, timeout time.Duration) {
	drained := make(chan bool, len(outputs))
	for _, o := range outputs {
		go o.copy(p, func(leftOpen bool) { drained <- leftOpen })
	}
	stop := func() bool { return false }
	if timeout > 0 {
		stop = time.AfterFunc(timeout, func() {
			first.finish(timedOut(timeout))
			_ = p.child.signal(syscall.SIGKILL) // The process may just have ended.
		}).Stop
	}
	status := p.child.wait()
	if stop() {
		forgetStoppedTimers()
	}
	end := endOf(status)
	end.OutputOpen = p.awaitOutput(outputs, drained)
	if p.terminal != nil {
		go discardAndClose(p.terminal)
	} else if p.input != nil {
		p.input.file.Close()
	}

	a.mu.Lock()
	a.processes = slices.DeleteFunc(a.processes, func(other *process) bool { return other == p })
	a.mu.Unlock()
	for _, s := range p.readers() {
		s.add(protocol.Message{Event: protocol.Event{End: end}})
		s.finish(nil)
	}
}

// awaitOutput follows the process's end, and returns when its output has been passed on. drained gets a value for each output.
// It reports whether a child still has one open.
func (p *process) awaitOutput(outputs []output, drained <-chan bool) (leftOpen bool) {
	grace := time.NewTimer(outputGrace)
	defer grace.Stop()
	for open, waited := len(outputs), outputGrace; open > 0; {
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

func (p *process) attach(s *stream) {
	s.add(protocol.Message{Event: protocol.Event{Start: &protocol.Selector{PID: p.PID}}})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.streams = append(slices.DeleteFunc(slices.Clone(p.streams), (*stream).finished), s)
}

// readers returns the process's streams that have not finished.
func (p *process) readers() []*stream {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.ContainsFunc(p.streams, (*stream).finished) {
		p.streams = slices.DeleteFunc(slices.Clone(p.streams), (*stream).finished)
	}
	return p.streams
}

func (a *Agent) find(sel protocol.Selector) (*process, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.findLocked(sel)
}

// findLocked returns the newest process that matches.
func (a *Agent) findLocked(sel protocol.Selector) (*process, error) {
	for _, p := range slices.Backward(a.processes) {
		if p.PID == sel.PID || sel.Tag != "" && p.Tag == sel.Tag {
			return p, nil
		}
	}
	if sel.Tag != "" {
		return nil, protocol.Errorf(protocol.NotFound, "no process has the tag %.200q", sel.Tag)
	}
	return nil, protocol.Errorf(protocol.NotFound, "process %d has ended, or was not started by the agent", sel.PID)
}

func (a *Agent) connect(c *call, req protocol.Control) error {
	return a.streams.answer(c, processKeepalive, func(s *stream) error {
		a.mu.Lock() // The lock is held, so that the stream cannot miss the process's end.
		defer a.mu.Unlock()
		p, err := a.findLocked(req.Process)
		if err == nil {
			p.attach(s)
			s.limit(c)
		}
		return err
	})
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
