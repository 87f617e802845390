package agent

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/skip"
)

// startAndHangUp starts a command that does not end by itself. The header has pairs of a name and a value.
func startAndHangUp(t *testing.T, a *Agent, start protocol.Start, header ...string) *process {
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	start.Tag = "endless"
	start.Process = protocol.Config{Cmd: "cat", Cwd: "/"}
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	body := bytes.NewReader(protocol.AppendFrame(nil, 0, encode(start)))
	req := httptest.NewRequestWithContext(gone, http.MethodPost, "/process.Process/Start?username=root", body)
	req.Header.Set("Content-Type", protocol.StreamType)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	a.ServeHTTP(httptest.NewRecorder(), req)
	p, err := a.find(protocol.Selector{Tag: start.Tag})
	check(t, err)
	t.Cleanup(func() { p.child.signal(syscall.SIGKILL) })
	return p
}

func TestEachAnswerAsksForWhatIsLeftOfAHold(t *testing.T) {
	a := New("", "")
	asked := func() string {
		answer := httptest.NewRecorder()
		a.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/health", nil))
		return answer.Header().Get("Torpor-Keep-Awake")
	}
	startAndHangUp(t, a, protocol.Start{KeepAwakeMs: 1})
	time.Sleep(time.Millisecond)
	if got := asked(); got != "" {
		t.Errorf("after the hold's end, an answer asks for %q", got)
	}
	startAndHangUp(t, a, protocol.Start{KeepAwakeMs: 3_600_000})
	if left, err := time.ParseDuration(asked()); left < time.Minute || left > time.Hour {
		t.Errorf("during a hold of an hour, an answer asks for %v: %v", left, err)
	}
}

func TestAForkAsksForNoHoldOfItsSource(t *testing.T) {
	a := New("", "")
	startAndHangUp(t, a, protocol.Start{KeepAwakeMs: 3_600_000}, "Torpor-Actor", "source")
	for _, actor := range []string{"source", "fork"} {
		req := httptest.NewRequest(http.MethodGet, "/health", nil)
		req.Header.Set("Torpor-Actor", actor)
		answer := httptest.NewRecorder()
		a.ServeHTTP(answer, req)
		if got := answer.Header().Get("Torpor-Keep-Awake"); (got == "") != (actor == "fork") {
			t.Errorf("the %s asks for %q", actor, got)
		}
	}
}

func TestAPauseOrARollbackKillsOnlyATiedProcess(t *testing.T) {
	for _, event := range []string{"a pause", "a rollback"} {
		a := New("", "")
		becomeCopy := inSandbox(t, &a.streams)
		start := func(name string, tied bool, pauses string) *process {
			return startAndHangUp(t, a, protocol.Start{Tied: tied}, protocol.HeaderStream, name, protocol.HeaderPauses, pauses)
		}
		free, tied := start("free", false, "0"), start("tied", true, "0")
		pauses := "1"
		if event == "a rollback" {
			pauses = "0"
			becomeCopy()
		}
		next := start("next", true, pauses)
		select {
		case <-tied.child.killed:
		case <-time.After(time.Minute / 2):
			t.Errorf("after %s, the tied process lives on", event)
		}
		if free.child.signal(0) != nil || next.child.signal(0) != nil {
			t.Errorf("%s has ended another process", event)
		}
	}
}

func TestATiedStreamWaitsForItsClientAndThenEnds(t *testing.T) {
	for _, returns := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := open(t, new(streams), "run")
			s.releases = true
			go s.endIfNobodyReturns()
			time.Sleep(protocol.KeptFor - time.Minute)
			if returns {
				read(s, 0).hangUp()
			}
			time.Sleep(2 * time.Minute)
			if s.finished() == returns {
				t.Errorf("the client returns: %v, and the stream has ended: %v", returns, s.finished())
			}
		})
	}
}

// inSandbox gives the streams a generation, and returns what makes their guest a copy.
func inSandbox(t *testing.T, table *streams) (becomeCopy func()) {
	table.generationFile = filepath.Join(t.TempDir(), "generation")
	check(t, os.WriteFile(table.generationFile, []byte("1"), 0o600))
	return func() { check(t, os.WriteFile(table.generationFile, []byte("2"), 0o600)) }
}

func TestAFullStreamWaitsForNobodyInACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(streams)
		becomeCopy := inSandbox(t, table)
		s := open(t, table, "server")
		s.releases = true
		read(s, 0).hangUp()
		becomeCopy()
		began := time.Now()
		for s.push(make([]byte, batch)) {
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the process was blocked for %v", waited)
		}
	})
}

func TestAStartThatComesAfterItsAbandonmentRunsNothing(t *testing.T) {
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	a := New("", "")
	_, err := a.release(nil, protocol.Resume{Stream: "late", Kill: true})
	check(t, err)
	path := filepath.Join(t.TempDir(), "ran")
	start := protocol.Start{Process: protocol.Config{Cmd: "touch", Args: []string{path}, Cwd: "/"}}
	body := bytes.NewReader(protocol.AppendFrame(nil, 0, encode(start)))
	req := httptest.NewRequest(http.MethodPost, "/process.Process/Start?username=root", body)
	req.Header.Set("Content-Type", protocol.StreamType)
	req.Header.Set(protocol.HeaderStream, "late")
	a.ServeHTTP(httptest.NewRecorder(), req)
	if _, err := os.Stat(path); err == nil {
		t.Error("the command has run")
	}
}
