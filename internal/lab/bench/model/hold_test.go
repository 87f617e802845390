//go:build linux

package model

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/skip"
)

// startGuest runs a guest outside any sandbox, with its data filled, and returns its process and its URL.
func startGuest(t *testing.T, program string, script []byte, layout Layout) (*os.Process, string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		skip.Loudly(t, "it needs "+program)
	}
	home := t.TempDir()
	path := filepath.Join(home, "guest")
	if err := os.WriteFile(path, script, 0o600); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	fill, _ := json.Marshal(layout)
	cmd := exec.CommandContext(t.Context(), program, path, string(fill))
	cmd.Env = append(os.Environ(), "BENCH_HOME="+home, "BENCH_SOCKET=3")
	cmd.ExtraFiles = []*os.File{socket}
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	url := "http://" + listener.Addr().String()
	ready, err := (&http.Client{Timeout: 2 * time.Minute}).Post(url+"/none", "", bytes.NewBufferString("{}")) // Any answer will do.
	if err != nil {
		t.Fatal("the guest never answered:", err)
	}
	ready.Body.Close()
	return cmd.Process, url
}

// stopFor stops a child, and returns for how long it is known to have stood still.
func stopFor(t *testing.T, child *os.Process, length time.Duration) time.Duration {
	t.Helper()
	child.Signal(syscall.SIGSTOP)
	defer child.Signal(syscall.SIGCONT)
	if _, err := syscall.Wait4(child.Pid, nil, syscall.WUNTRACED, nil); err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	time.Sleep(length)
	return time.Since(start)
}

// The guest is stopped for most of its hold. A slow machine only lengthens the time in which it may have run.
func TestAHoldDoesNotPassWhileItsGuestIsStopped(t *testing.T) {
	t.Parallel()
	for program, script := range map[string][]byte{"python3": Python, "node": Node} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			shape := tiny
			shape.Objects = program == "node"
			m := New(shape, rand.New(rand.NewPCG(1, 2)))
			guest, url := startGuest(t, program, script, m.Layout)
			req := m.Next()
			req.Hold = 200 * time.Millisecond
			body, _ := json.Marshal(req)

			var answer Answer
			answered := make(chan error, 1)
			start := time.Now()
			go func() {
				resp, err := http.Post(url+"/work", "application/json", bytes.NewReader(body))
				if err == nil {
					defer resp.Body.Close()
					err = json.NewDecoder(resp.Body).Decode(&answer)
				}
				answered <- err
			}()
			var stopped time.Duration
			for len(answered) == 0 {
				stopped += stopFor(t, guest, 60*time.Millisecond)
				time.Sleep(15 * time.Millisecond)
			}
			if err := <-answered; err != nil {
				t.Fatal(err)
			}
			if err := m.Check(req.ID, answer); err != nil {
				t.Error(err)
			}
			// Each stop may count for one step of the guest's clock, which is a millisecond.
			if ran := time.Since(start) - stopped; ran < req.Hold*3/4 {
				t.Errorf("the guest ran for at most %v of a hold of %v", ran, req.Hold)
			}
		})
	}
}
