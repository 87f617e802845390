package agent

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

func TestACallThatReturnsNoErrorLeavesARollbackToBeTold(t *testing.T) {
	for name, call := range map[string]func(*Process){
		"Detach":                (*Process).Detach,
		"the kill after a Run":  (*Process).Abandon,
		"the end of a transfer": func(p *Process) { p.stream.c.releaseName(t.Context(), "name") },
	} {
		var rollbacks atomic.Uint64
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			count := fmt.Sprint(rollbacks.Load())
			switch {
			case r.URL.Path == "/v1/actors/a":
				fmt.Fprintf(w, `{"rollbacks": %s}`, count)
			case r.Header.Get("Torpor-Expect-Rollbacks") != count:
				w.Header().Set("Torpor-Error", client.StateLost)
				w.WriteHeader(http.StatusPreconditionFailed)
			case strings.HasSuffix(r.URL.Path, startPath):
				w.Write(protocol.AppendFrame(nil, 0, []byte(`{"seq": 1, "event": {"start": {"pid": 1}}}`)))
			}
		}))
		defer router.Close()
		c := New(client.New(router.URL, "token").Retrying(), "a")
		p, err := c.Start(t.Context(), Command{})
		if err != nil {
			t.Fatal(err)
		}
		rollbacks.Add(1)
		call(p)
		for i, want := range []error{ErrRolledBack, nil} {
			if err := c.ReadFile(t.Context(), "file", io.Discard); !errors.Is(err, want) {
				t.Errorf("after a crash and %s, read %d gave %v", name, i+1, err)
			}
		}
	}
}

func TestAMoveWhoseAnswerIsCutSucceedsUnlessItWasUndone(t *testing.T) {
	for ofRepeat, want := range map[string]error{client.AlreadyRan: nil, client.RolledBack: ErrRolledBack} {
		var firstKey atomic.Value
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			switch key := r.Header.Get("Idempotency-Key"); firstKey.Swap(key) {
			case nil:
				w.Header().Set("Content-Length", "100")
				io.WriteString(w, `{"entry":`)
			case key:
				w.Header().Set("Torpor-Error", ofRepeat)
				w.WriteHeader(http.StatusConflict)
			default:
				t.Error("the move was made twice")
			}
		}))
		defer router.Close()
		if err := New(client.New(router.URL, "token"), "a").Move(t.Context(), "from", "to"); !errors.Is(err, want) {
			t.Errorf("with a repeat that gets %s, the move gave %v", ofRepeat, err)
		}
	}
}

// The input meets a rollback. The command's stream is from before it, and ends well.
func TestARunWhoseInputMeetsARollbackLeavesThatToBeTold(t *testing.T) {
	var rollbacks atomic.Uint64
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		count := fmt.Sprint(rollbacks.Load())
		switch {
		case r.URL.Path == "/v1/actors/a":
			fmt.Fprintf(w, `{"rollbacks": %s}`, count)
		case r.Header.Get("Torpor-Expect-Rollbacks") != count:
			w.Header().Set("Torpor-Error", client.StateLost)
			w.WriteHeader(http.StatusPreconditionFailed)
		case strings.HasSuffix(r.URL.Path, startPath):
			rollbacks.Add(1)
			w.Write(protocol.AppendFrame(nil, 0, []byte(`{"seq": 1, "event": {"start": {"pid": 1}}}`)))
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	}))
	defer router.Close()
	c := New(client.New(router.URL, "token").Retrying(), "a")
	c.Run(t.Context(), Config{}, strings.NewReader("input"), io.Discard, io.Discard)
	if err := c.ReadFile(t.Context(), "file", io.Discard); !errors.Is(err, ErrRolledBack) {
		t.Errorf("the next call gave %v", err)
	}
}
