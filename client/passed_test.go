package client

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAPlainClientSendsOnlyAPassedRequestAgain(t *testing.T) {
	passed := actor.ErrPassed.Detail
	for name, c := range map[string]struct {
		detail, wait string
		body         io.Reader
		attempts     int32
	}{
		"it was passed twice":   {passed, "1m", strings.NewReader("x"), 3},
		"its wait is over":      {passed, "0s", strings.NewReader("x"), 1},
		"its body is a stream":  {passed, "1m", io.MultiReader(strings.NewReader("x")), 1},
		"it met another hurdle": {"no worker was free", "1m", strings.NewReader("x"), 1},
	} {
		t.Run(name, func(t *testing.T) {
			var attempts atomic.Int32
			api := serve(t, func(w http.ResponseWriter, r *http.Request) {
				n := attempts.Add(1)
				body, _ := io.ReadAll(r.Body)
				wait, _ := time.ParseDuration(r.Header.Get(headerWait))
				if string(body) != "x" || n > 1 && (r.Header.Get(headerKey) != "made-up" || wait <= 0 || wait >= time.Minute) {
					t.Errorf("attempt %d has the body %q, and the header %v", n, body, r.Header)
				}
				if n < 3 {
					w.Header().Set(headerKey, "made-up")
					w.Header().Set(headerError, NotDelivered)
					w.Header().Set("Retry-After", "0")
					w.WriteHeader(http.StatusServiceUnavailable)
					json.NewEncoder(w).Encode(map[string]string{"detail": c.detail})
				}
			})
			header := http.Header{headerWait: {c.wait}}
			resp, err := api.Do(t.Context(), "POST", ActorPath("a", "/"), header, c.body)
			if err != nil {
				t.Fatal(err)
			}
			if attempts.Load() != c.attempts || c.attempts == 1 && resp.asError().Detail != c.detail {
				t.Errorf("after %d attempts it got %d %s", attempts.Load(), resp.Status, resp.Body)
			}
			if len(header) != 1 || header.Get(headerWait) != c.wait {
				t.Errorf("the caller's header has become %v", header)
			}
		})
	}
}
