// Package console joins this process's input, output, terminal and signals to a command in an actor.
// It also shows progress, and keeps what a guest says from driving the terminal.
package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"golang.org/x/term"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

// DefaultSize is the size of the command's terminal if this process has no terminal.
var DefaultSize = agent.Size{Cols: 80, Rows: 24}

// Outcome is how a command ended.
type Outcome struct {
	agent.End
	// Process is the command, for its pid and for what its agent can do.
	Process *agent.Process
}

// ReaderHasGone returns the signals which say that nobody reads this process's output any more.
func ReaderHasGone() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // Under nohup, SIGHUP must stay ignored.
		return []os.Signal{syscall.SIGPIPE}
	}
	return []os.Signal{syscall.SIGPIPE, syscall.SIGHUP}
}

// errInput marks a failure to read this process's input.
var errInput = errors.New("read the input")

// Run runs a command in an actor with this process's input, and returns how it ended. ctx covers only its start: from then on,
// signals go to the command. If nobody reads the output any more, the error is syscall.EPIPE.
func Run(ctx context.Context, a *agent.Client, cmd agent.Command, tty bool, stdout, stderr io.Writer) (Outcome, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, append(ReaderHasGone(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)...)
	defer signal.Stop(signals)
	running, giveUp := context.WithCancelCause(context.WithoutCancel(ctx))
	defer giveUp(nil)

	cmd.Stdin = true
	var resized <-chan os.Signal
	if tty {
		resized = watchSize(running)
		cmd.Terminal = new(terminalSize())
	}
	stopWatchingStart := context.AfterFunc(ctx, func() { giveUp(errors.New("interrupted before the command was seen to start")) })
	p, err := a.Start(running, cmd)
	stopWatchingStart()
	if err != nil {
		return Outcome{}, causeIfEnded(running, err)
	}
	if fd := int(os.Stdin.Fd()); tty && term.IsTerminal(fd) {
		before, err := term.MakeRaw(fd)
		if err != nil {
			return Outcome{}, err
		}
		defer term.Restore(fd, before)
	}
	go func() {
		if err := sendInput(p, tty); err != nil {
			giveUp(fmt.Errorf("send the input: %w", err))
		}
	}()
	go forwardSize(running, resized, p)
	var passedOn atomic.Int64
	go forwardSignals(running, signals, p, tty, &passedOn, giveUp)

	status, err := p.Wait(stdout, stderr)
	_, cannotWrite := errors.AsType[*fs.PathError](err)
	err = causeIfEnded(running, err)
	switch {
	case errors.Is(err, syscall.EPIPE):
		_ = p.Signal(syscall.SIGPIPE) // This fails if the command has already ended.
	case cannotWrite || errors.Is(err, errInput): // As a rule, the terminal has been closed.
		p.AbandonBeforeExit(syscall.SIGHUP)
	case err == nil && cmd.WaitOutput && status.Exited && status.ExitCode == 0 && passedOn.Load() != 0:
		// The status is the first process's, and says nothing of the jobs that a signal has ended.
		status = agent.End{ExitCode: -1, Signal: int(passedOn.Load())}
	}
	return Outcome{status, p}, err
}

// causeIfEnded replaces an error with the reason why the context ended, if it has.
func causeIfEnded(running context.Context, err error) error {
	if err != nil && running.Err() != nil {
		return context.Cause(running)
	}
	return err
}

func terminalSize() agent.Size {
	for _, f := range []*os.File{os.Stdin, os.Stdout} {
		if cols, rows, err := term.GetSize(int(f.Fd())); err == nil && cols > 0 {
			return agent.Size{Cols: uint16(cols), Rows: uint16(rows)}
		}
	}
	return DefaultSize
}

// sendInput sends this process's input to the command, and then tells the command that there is no more.
func sendInput(p *agent.Process, tty bool) error {
	typed := &lineWatcher{Reader: os.Stdin}
	if err := p.Feed(typed); err != nil {
		return err
	} else if !tty {
		return p.CloseStdin()
	}
	const ctrlD = 4
	end := []byte{ctrlD}
	if typed.inLine.Load() {
		end = append(end, ctrlD) // The first only passes on the half of a line.
	}
	_, _ = p.Write(end) // This fails if the command has already ended.
	return nil
}

// lineWatcher notes whether what has been read ends in the middle of a line.
type lineWatcher struct {
	io.Reader
	inLine atomic.Bool
}

func (w *lineWatcher) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if errors.Is(err, syscall.EBADF) {
		err = io.EOF // In place of a terminal, nohup gives an input that is open only for writing.
	}
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", errInput, err)
	}
	if n > 0 {
		w.inLine.Store(p[n-1] != '\n' && p[n-1] != '\r')
	}
	return n, err
}

func forwardSize(running context.Context, resized <-chan os.Signal, p *agent.Process) {
	for {
		select {
		case <-resized:
			_ = p.Resize(terminalSize())
		case <-running.Done():
			return
		}
	}
}

// forwardSignals passes the first signal on. A second kills the command, and a third gives up on it.
// Errors are left to Wait, which meets the same ones. passedOn gets the number of the last signal that was sent.
func forwardSignals(running context.Context, signals <-chan os.Signal, p *agent.Process, tty bool, passedOn *atomic.Int64,
	giveUp func(error)) {
	count := 0
	var echoes stopsignal.Echoes
	for {
		var sig os.Signal
		select {
		case sig = <-signals:
		case <-running.Done():
			return
		}
		switch {
		case sig == syscall.SIGPIPE || echoes.Has(sig):
			continue
		case count > 1:
			giveUp(fmt.Errorf("gave up on process %d, which may still run", p.PID))
		case count == 1:
			sig = syscall.SIGKILL
		case tty && sig == syscall.SIGTERM:
			// An interactive shell ignores SIGTERM.
			sig = syscall.SIGHUP
		}
		count++
		passedOn.Store(int64(sig.(syscall.Signal)))
		go p.Signal(sig.(syscall.Signal))
	}
}
