package agent

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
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
