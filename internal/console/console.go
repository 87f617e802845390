// Package console joins this process's input, output, terminal and signals to a command in an actor.
// It also shows progress, and keeps what a guest says from driving the terminal.
package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/term"

	"github.com/torpor-dev/torpor/client/agent"
)

// DefaultSize is that of the command's terminal when we have none.
var DefaultSize = agent.Size{Cols: 80, Rows: 24}

// Run returns how the command ended. ctx covers only its start: from then on, signals go to the command.
// If nobody reads our output any more, the error is syscall.EPIPE.
func Run(ctx context.Context, a *agent.Client, cmd agent.Command, tty bool, stdout, stderr io.Writer) (agent.End, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGPIPE, syscall.SIGWINCH)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		signal.Notify(signals, syscall.SIGHUP)
	}
	defer signal.Stop(signals)
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	defer end(nil)

	if cmd.Stdin = true; tty {
		cmd.Terminal = new(size())
	}
	started := context.AfterFunc(ctx, func() { end(errors.New("interrupted before the command was seen to start")) })
	p, err := a.Start(life, cmd)
	if started(); err != nil {
		return agent.End{}, why(life, err)
	}
	if fd := int(os.Stdin.Fd()); tty && term.IsTerminal(fd) {
		before, err := term.MakeRaw(fd)
		if err != nil {
			return agent.End{}, err
		}
		defer term.Restore(fd, before)
	}
	go func() {
		if err := feed(p, tty); err != nil {
			end(fmt.Errorf("send the input: %w", err))
		}
	}()
	go forward(life, signals, p, tty, end)

	status, err := p.Wait(stdout, stderr)
	if errors.Is(err, syscall.EPIPE) {
		_ = p.Signal(syscall.SIGPIPE) // it may have ended
	}
	return status, why(life, err)
}

func why(life context.Context, err error) error {
	if err != nil && life.Err() != nil {
		return context.Cause(life)
	}
	return err
}

func size() agent.Size {
	for _, f := range []*os.File{os.Stdin, os.Stdout} {
		if cols, rows, err := term.GetSize(int(f.Fd())); err == nil && cols > 0 {
			return agent.Size{Cols: uint16(cols), Rows: uint16(rows)}
		}
	}
	return DefaultSize
}

func feed(p *agent.Process, tty bool) error {
	if err := p.Feed(os.Stdin); err != nil {
		return err
	} else if !tty {
		return p.CloseStdin()
	}
	const ctrlD = 4
	_, _ = p.Write([]byte{ctrlD}) // it may have ended
	return nil
}

// forward passes the first signal on. A second kills the command, and a third gives up on it.
// Errors are left to Wait, which meets the same ones.
func forward(life context.Context, signals <-chan os.Signal, p *agent.Process, tty bool, end func(error)) {
	resized := make(chan struct{}, 1)
	defer close(resized)
	go func() {
		for range resized {
			_ = p.Resize(size())
		}
	}()
	for count := 0; ; {
		var sig os.Signal
		select {
		case sig = <-signals:
		case <-life.Done():
			return
		}
		switch {
		case sig == syscall.SIGWINCH && tty && len(resized) == 0:
			resized <- struct{}{}
			continue
		case sig == syscall.SIGWINCH || sig == syscall.SIGPIPE:
			continue
		case count > 1:
			end(fmt.Errorf("gave up on process %d, which may still run", p.PID))
		case count == 1:
			sig = syscall.SIGKILL
		case tty && sig == syscall.SIGTERM: // which a shell ignores
			sig = syscall.SIGHUP
		}
		count++
		go p.Signal(sig.(syscall.Signal))
	}
}
