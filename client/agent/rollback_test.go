package agent

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	guest "github.com/torpor-dev/torpor/internal/agent"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/skip"
)

func TestARetryingClientIsToldOnceOfEachRollback(t *testing.T) {
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	var rollbacks atomic.Uint64
	var crashAfterGet atomic.Bool
	real := http.StripPrefix("/v1/actors/a/http", guest.New("root", ""))
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		count := fmt.Sprint(rollbacks.Load())
		switch expected := r.Header.Get("Torpor-Expect-Rollbacks"); {
		case r.URL.Path == "/v1/actors/a":
			if crashAfterGet.Swap(false) {
				rollbacks.Add(1)
			}
			fmt.Fprintf(w, `{"rollbacks": %s}`, count)
		case expected != "" && expected != count:
			w.Header().Set("Torpor-Error", client.StateLost)
			w.WriteHeader(http.StatusPreconditionFailed)
		default:
			w.Header().Set("Torpor-Rollbacks", count)
			real.ServeHTTP(w, r)
		}
	}))
	defer router.Close()

	c := New(client.New(router.URL, "token").Retrying(), "a")
	path := filepath.Join(t.TempDir(), "file")
	if err := c.WriteFile(t.Context(), path, strings.NewReader("new")); err != nil {
		t.Fatal(err)
	}
	for when, crash := range map[string]func(){
		"between two calls": func() { rollbacks.Add(1) },
		"during a call":     func() { crashAfterGet.Store(true) },
	} {
		crash()
		if err := c.ReadFile(t.Context(), path, io.Discard); !errors.Is(err, ErrRolledBack) {
			t.Errorf("after a crash %s, a read gave %v", when, err)
		}
		if err := c.ReadFile(t.Context(), path, io.Discard); err != nil {
			t.Errorf("after a crash %s, the second read gave %v", when, err)
		}
	}
}

func TestABoundClientDoesNotReachTheNextActorOfItsID(t *testing.T) {
	t.Run("with no count", func(t *testing.T) { callAcrossDeletion(t, func(c *Client) *Client { return c }) })
	t.Run("from Expecting", func(t *testing.T) { callAcrossDeletion(t, func(c *Client) *Client { return c.Expecting(0) }) })
}

func callAcrossDeletion(t *testing.T, prepare func(*Client) *Client) {
	var actors atomic.Int64
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		uid := fmt.Sprint("uid-", actors.Load())
		if named := r.Header.Get("Torpor-Uid"); named != "" && named != uid {
			w.Header().Set("Torpor-Error", client.NotFound)
			w.WriteHeader(http.StatusNotFound)
		}
		w.Header().Set("Torpor-Uid", uid)
		fmt.Fprint(w, "{}")
	}))
	defer router.Close()
	c, err := prepare(New(client.New(router.URL, "token").Retrying(), "a")).UntilRollback(t.Context())
	if err == nil {
		err = c.callOnce(t.Context(), jsonRequest("process.Process/SendInput", nil), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	actors.Add(1)
	if err := c.callOnce(t.Context(), jsonRequest("process.Process/SendInput", nil), nil); client.Code(err) != client.NotFound {
		t.Errorf("input for a deleted actor gave %v", err)
	}
}

func TestACommandThatHasBegunIsNeverCalledUndelivered(t *testing.T) {
	for _, refusal := range []string{client.NotDelivered, client.Unauthenticated, client.OverQuota} {
		for _, stdin := range []io.Reader{nil, strings.NewReader("input")} {
			router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/v1/actors/a":
					fmt.Fprint(w, "{}")
				case strings.HasSuffix(r.URL.Path, "/Start"):
					io.Copy(io.Discard, r.Body)
					w.Header().Set("Torpor-Rollbacks", "0")
					w.Write(protocol.AppendFrame(nil, 0, []byte(`{"seq": 1, "event": {"start": {"pid": 1}}}`)))
					http.NewResponseController(w).Flush()
					if stdin != nil {
						<-r.Context().Done()
					}
				default:
					w.Header().Set("Torpor-Error", refusal)
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			c := New(client.New(router.URL, "token"), "a")
			c.Wait = time.Millisecond
			if _, err := c.Run(t.Context(), Config{}, stdin, io.Discard, io.Discard); client.Code(err) != client.Unconfirmed {
				t.Errorf("with the input %v, a later %s gave %v", stdin, refusal, err)
			}
			router.Close()
		}
	}
}
