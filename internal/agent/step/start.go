package step

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

const (
	// StartFile holds a template's Start, as JSON.
	StartFile = protocol.Program + "-start.json"
	// ReadyPort accepts connections once a Start is ready.
	ReadyPort = protocol.Port - 1
	// readyEvery is the pause between two tries of Start.Ready. It is a judgement.
	readyEvery = 200 * time.Millisecond
)

// Start is the start command of a template that E2B's SDK has built. Unlike a template's own command, it may end, and need not listen.
type Start struct {
	// Command is run once. Ready is run until it succeeds. Either may be empty.
	Command, Ready []string
	Env            []string
	Dir            string
}

// ServeStart is the command of a template that has a StartFile. A warm template is saved when its port accepts, so this opens
// ReadyPort when the Start is ready. It returns only if the Start fails before that.
func ServeStart() error {
	text, err := os.ReadFile(StartFile)
	if err != nil {
		return err
	}
	var s Start
	if err := json.Unmarshal(text, &s); err != nil {
		return err
	}
	failed := make(chan error, 1)
	if len(s.Command) > 0 {
		cmd := s.command(s.Command)
		if err := cmd.Start(); err != nil {
			return err
		}
		go func() {
			if err := cmd.Wait(); err != nil {
				failed <- fmt.Errorf("the start command failed: %w", err)
			}
		}()
	}
	for len(s.Ready) > 0 && s.command(s.Ready).Run() != nil {
		select {
		case err := <-failed:
			return err
		case <-time.After(readyEvery):
		}
	}
	ready, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: ReadyPort})
	if err != nil {
		return err
	}
	for {
		conn, err := ready.Accept()
		if err != nil {
			time.Sleep(readyEvery) // The actor would crash if this process ended.
			continue
		}
		conn.Close()
	}
}

func (s Start) command(args []string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), s.Env...)
	cmd.Dir = ExpandHome(s.Dir, os.Getenv("HOME"))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd
}
