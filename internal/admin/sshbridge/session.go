package sshbridge

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/torpor-dev/torpor/client/agent"
)

// These scripts for sh run a client's command, and the guest's own server for sftp.
const (
	runCommand = `exec "$(command -v bash || echo sh)" -c "$0"`
	runSFTP    = `PATH=/usr/lib/openssh:/usr/libexec/openssh:/usr/lib/ssh; command -v sftp-server >/dev/null && exec sftp-server
echo "The actor has no sftp-server: install openssh-sftp-server, or use torpor actor cp" >&2; exit 127`
)

// statusFailed is the exit status of ssh's own failures.
const statusFailed = 255

// session is one shell or command.
type session struct {
	channel ssh.Channel
	shell   string
	command agent.Command
	process *agent.Process // process is nil until the command has started.
}

func serveSession(ctx context.Context, asked ssh.NewChannel, a *agent.Client, shell string) {
	channel, requests, err := asked.Accept()
	if err != nil {
		return
	}
	defer channel.Close()
	// The command outlasts ctx by a moment, so that it can be told of the hang-up.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	s := &session{channel: channel, shell: shell, command: agent.Command{Stdin: true}}
	s.command.Config = agent.Config{Cmd: "sh", Envs: map[string]string{"LANG": "C.UTF-8"}}
	var ended atomic.Bool
	for req := range requests {
		_ = req.Reply(s.apply(req), nil) // If this fails, the requests end.
		if s.process != nil || s.command.Args == nil {
			continue
		}
		if s.process, err = start(ctx, a, s.command); err != nil {
			s.exit(agent.End{}, err)
			return
		}
		go s.feed(s.command.Terminal != nil)
		go func() {
			end, err := s.process.Wait(channel, channel.Stderr())
			ended.Store(err == nil)
			s.exit(end, err)
		}()
	}
	if s.process != nil && !ended.Load() {
		defer time.AfterFunc(5*time.Second, cancel).Stop()
		_ = s.process.Signal(syscall.SIGHUP)
		s.process.Detach()
	}
}

// start runs a command. As under sshd, one that has no terminal lasts until its output is closed, if the guest agent can wait for that.
func start(ctx context.Context, a *agent.Client, command agent.Command) (*agent.Process, error) {
	waiting := command
	waiting.WaitOutput = command.Terminal == nil
	process, err := a.Start(ctx, waiting)
	if errors.Is(err, agent.ErrOldAgent) {
		return a.Start(ctx, command)
	}
	return process, err
}

// apply acts on one of the client's requests, and reports whether it could. One that names the command sets its Args.
func (s *session) apply(req *ssh.Request) bool {
	var text struct{ Text string }
	var size struct{ Cols, Rows, Width, Height uint32 }
	var terminal struct {
		Name string
		Size []byte `ssh:"rest"`
	}
	const sizeLength = 16
	switch {
	case s.process != nil:
		return req.Type == "window-change" && ssh.Unmarshal(req.Payload, &size) == nil &&
			s.process.Resize(agent.Size{Cols: uint16(size.Cols), Rows: uint16(size.Rows)}) == nil
	case req.Type == "pty-req" && ssh.Unmarshal(req.Payload, &terminal) == nil && len(terminal.Size) >= sizeLength:
		_ = ssh.Unmarshal(terminal.Size[:sizeLength], &size) // It has the right length.
		s.command.Terminal = &agent.Size{Cols: uint16(size.Cols), Rows: uint16(size.Rows)}
		s.command.Envs["TERM"] = cmp.Or(terminal.Name, "xterm")
	case req.Type == "shell":
		s.command.Args = []string{"-c", s.shell}
	case req.Type == "exec" && ssh.Unmarshal(req.Payload, &text) == nil:
		s.command.Args = []string{"-c", runCommand, text.Text}
	case req.Type == "subsystem" && ssh.Unmarshal(req.Payload, &text) == nil && text.Text == "sftp":
		s.command.Args = []string{"-c", runSFTP}
	default:
		return false
	}
	return true
}

// feed passes the client's input on. After an error the command's input stays open, so that it cannot take a part for the whole.
func (s *session) feed(isTerminal bool) {
	err := s.process.Feed(s.channel)
	if err == nil && !isTerminal {
		err = s.process.CloseStdin()
	}
	if err != nil {
		s.exit(agent.End{}, err)
	}
}

// exit tells the client how the command has ended, and closes the session. As in a shell, a signal gives 128 plus its number.
func (s *session) exit(end agent.End, err error) {
	status := end.ExitCode
	if err != nil {
		fmt.Fprintf(s.channel.Stderr(), "torpor: %v\r\n", err)
		status = statusFailed
	} else if end.Signal != 0 {
		status = 128 + end.Signal
	}
	_ = s.channel.CloseWrite() // These fail only if the client has gone.
	_, _ = s.channel.SendRequest("exit-status", false, binary.BigEndian.AppendUint32(nil, uint32(status)))
	s.channel.Close()
}
