package agent

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	guest "github.com/torpor-dev/torpor/internal/agent"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/skip"
)

// The guest agent refuses input while 8 MiB are queued. If that refusal is the answer that gets lost, the input was not taken.
func TestInputThatWasRefusedIsNotTakenForSentWhenTheAnswerIsLost(t *testing.T) {
	gate := filepath.Join(t.TempDir(), "gate")
	real := http.StripPrefix("/v1/actors/a/http", guest.New("", ""))
	lostOne := false
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/actors/a":
			io.WriteString(w, "{}")
		case !strings.HasSuffix(r.URL.Path, protocol.WriteInput) || r.URL.Query().Has("again") || lostOne:
			real.ServeHTTP(w, r)
		default:
			// A move cuts each call once its answer has begun, and a repeat finds that the call has run.
			answer := &cutAnswer{httptest.NewRecorder(), make(chan int, 1)}
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			go func() {
				real.ServeHTTP(answer, r)
				answer.Flush()
			}()
			if <-answer.begun == http.StatusTooManyRequests {
				lostOne = true
				os.WriteFile(gate, nil, 0o600)
			}
			w.Header().Set("Torpor-Error", client.AlreadyRan)
			w.WriteHeader(http.StatusConflict)
		}
	}))
	defer router.Close()

	c := New(client.New(router.URL, "token"), "a")
	c.User = "root"
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	var out bytes.Buffer
	script := `for n in $(seq 100); do [ -e "$0" ] && break; sleep .1; done; wc -c`
	end, err := c.Run(t.Context(), Config{Cmd: "sh", Args: []string{"-c", script, gate}}, bytes.NewReader(make([]byte, 16<<20)), &out, &out)
	if got := strings.TrimSpace(out.String()); err != nil || end.ExitCode != 0 || got != "16777216" {
		t.Errorf("the command got %s of 16777216 bytes: %v", got, err)
	}
}

type cutAnswer struct {
	*httptest.ResponseRecorder
	begun chan int // It gets the status.
}

func (a *cutAnswer) Flush() {
	select {
	case a.begun <- a.Code:
	default:
	}
}
