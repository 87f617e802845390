package agent

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// scriptedAgent answers a Start with a whole command that asks for a release. It notes every call.
type scriptedAgent struct {
	mu    sync.Mutex
	calls []string
}

func (a *scriptedAgent) RoundTrip(r *http.Request) (*http.Response, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.calls = append(a.calls, path.Base(r.URL.Path))
	body := []byte("{}")
	if path.Base(r.URL.Path) == "Start" {
		body = protocol.AppendFrame(nil, 0, []byte(`{"seq":1,"event":{"start":{"pid":2}}}`))
		body = protocol.AppendFrame(body, 0, []byte(`{"seq":2,"event":{"end":{}}}`))
		body = protocol.AppendFrame(body, protocol.FlagLast, encode(protocol.Last{Release: true}))
	}
	answer := httptest.NewRecorder()
	answer.Write(body)
	return answer.Result(), nil
}

func TestASlowCallerKeepsItsStreamAndReleasesItWhenAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guest := new(scriptedAgent)
		api := &client.Client{URL: "http://router", HTTP: &http.Client{Transport: guest}}
		p, err := New(api, "a").Start(t.Context(), Command{Config: Config{Cmd: "true"}})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(2*protocol.KeepEvery + time.Second)
		if _, err := p.Wait(io.Discard, io.Discard); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * protocol.KeepEvery)
		if want := []string{"a", "Start", "Keep", "Keep", "Release"}; !slices.Equal(guest.calls, want) {
			t.Errorf("the calls were %q, want %q", guest.calls, want)
		}
	})
}

// quietAgent runs a command that prints nothing. Its first responses fail with cut, and the one after has the command's end.
type quietAgent struct {
	responses int
	cut       error
}

func (a *quietAgent) RoundTrip(r *http.Request) (*http.Response, error) {
	body := []byte("{}")
	end := io.EOF
	switch method := path.Base(r.URL.Path); {
	case method == "Start":
		body = protocol.AppendFrame(nil, 0, []byte(`{"seq":1,"event":{"start":{"pid":2}}}`))
		end = a.cut
	case method == "Resume" && a.responses > 0:
		a.responses--
		body = nil
		end = a.cut
	case method == "Resume":
		body = protocol.AppendFrame(nil, 0, []byte(`{"seq":2,"event":{"end":{}}}`))
		body = protocol.AppendFrame(body, protocol.FlagLast, []byte("{}"))
	}
	answer := httptest.NewRecorder().Result()
	answer.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(end)))
	return answer, nil
}

func TestAQuietCommandOutlastsAnyNumberOfPauses(t *testing.T) {
	for cut, outlasts := range map[error]bool{io.ErrUnexpectedEOF: true, io.EOF: false} {
		synctest.Test(t, func(t *testing.T) {
			api := &client.Client{URL: "http://router", HTTP: &http.Client{Transport: &quietAgent{5000, cut}}}
			p, err := New(api, "a").Start(t.Context(), Command{Config: Config{Cmd: "sleep"}})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := p.Wait(io.Discard, io.Discard); (err == nil) != outlasts {
				t.Errorf("after 5,000 responses that ended with %q, the error is %v", cut, err)
			}
		})
	}
}

// crashingAgent sends a whole command, but its response is then broken off, as when the actor crashes before the end is saved.
type crashingAgent struct{}

func (crashingAgent) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	switch path.Base(r.URL.Path) {
	case "Start":
		body := protocol.AppendFrame(nil, 0, []byte(`{"seq":1,"event":{"start":{"pid":2}}}`))
		body = protocol.AppendFrame(body, 0, []byte(`{"seq":2,"event":{"end":{}}}`))
		body = protocol.AppendFrame(body, protocol.FlagLast, []byte("{}"))
		resp := answer.Result()
		resp.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return resp, nil
	case "Resume":
		answer.Header().Set("Torpor-Error", "state_lost")
		answer.WriteHeader(http.StatusPreconditionFailed)
	}
	answer.WriteString("{}")
	return answer.Result(), nil
}

func TestACommandHasNotEndedUntilItsResponseHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &client.Client{URL: "http://router", HTTP: &http.Client{Transport: crashingAgent{}}}
		p, err := New(api, "a").Start(t.Context(), Command{Config: Config{Cmd: "sync"}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := p.Wait(io.Discard, io.Discard); err == nil {
			t.Error("a command that a crash has undone ended with no error")
		}
	})
}

// pausingAgent runs a command that prints one byte. Signals wait behind a pause, and those that get through are noted.
type pausingAgent struct {
	pauseEnded chan struct{}
	signalled  atomic.Bool
}

func (a *pausingAgent) RoundTrip(r *http.Request) (*http.Response, error) {
	body := []byte("{}")
	switch path.Base(r.URL.Path) {
	case "Start":
		body = protocol.AppendFrame(nil, 0, []byte(`{"seq":1,"event":{"start":{"pid":2}}}`))
		body = protocol.AppendFrame(body, 0, []byte(`{"seq":2,"event":{"data":{"stdout":"eA=="}}}`))
	case "SendSignal":
		select {
		case <-a.pauseEnded:
			a.signalled.Store(true)
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	answer := httptest.NewRecorder()
	answer.Write(body)
	return answer.Result(), nil
}

func TestTheKillOfAnAbandonedCommandOutlastsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guest := &pausingAgent{pauseEnded: make(chan struct{})}
		api := &client.Client{URL: "http://router", HTTP: &http.Client{Transport: guest}}
		reader, stdout := io.Pipe()
		reader.Close()
		began := time.Now()
		_, err := New(api, "a").Run(t.Context(), Config{Cmd: "yes"}, nil, stdout, io.Discard)
		if took := time.Since(began); err != io.ErrClosedPipe || took > 5*time.Second {
			t.Errorf("Run gave %v after %v", err, took)
		}
		time.Sleep(time.Minute)
		close(guest.pauseEnded)
		synctest.Wait()
		if !guest.signalled.Load() {
			t.Error("the command was not killed")
		}
	})
}
