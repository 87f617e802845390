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

// readyEvery is the pause between two tries of the ready command. It is a judgement.
const readyEvery = 200 * time.Millisecond

// ServeStart is the command of a template that has a StartFile. A warm template is saved when its port accepts, so this opens
// ReadyPort when the command is ready. It returns only if the command fails before that.
func ServeStart() error {
	text, err := os.ReadFile(protocol.StartFile)
	if err != nil {
		return err
	}
	var s protocol.StartCommand
	if err := json.Unmarshal(text, &s); err != nil {
		return err
	}
	if s.Dir, err = expandHome(s.Dir, os.Getenv("HOME")); err != nil {
		return err
	}
	failed := make(chan error, 1)
	if len(s.Command) > 0 {
		cmd := commandOf(s, s.Command)
		if err := cmd.Start(); err != nil {
			return err
		}
		go func() {
			if err := cmd.Wait(); err != nil {
				failed <- fmt.Errorf("the start command failed: %w", err)
			}
		}()
	}
	isReady := make(chan struct{})
	go func() {
		for len(s.Ready) > 0 && commandOf(s, s.Ready).Run() != nil {
			time.Sleep(readyEvery)
		}
		close(isReady)
	}()
	select {
	case err := <-failed:
		return err
	case <-isReady:
	}
	ready, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: protocol.ReadyPort})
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

func commandOf(s protocol.StartCommand, args []string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), s.Env...)
	cmd.Dir = s.Dir
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd
}
