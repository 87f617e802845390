package client

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func serve(t *testing.T, handle http.HandlerFunc) *Client {
	s := httptest.NewServer(handle)
	t.Cleanup(s.Close)
	return New(s.URL, "token")
}

func refuse(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Torpor-Error", "conflict")
	w.WriteHeader(http.StatusConflict)
	io.WriteString(w, `{"detail": "the name is taken"}`)
}

func TestARequestIsNeverSentTwice(t *testing.T) {
	for _, call := range []struct{ method, body string }{{"GET", ""}, {"POST", ""}, {"POST", "x"}} {
		var seen atomic.Int32
		c := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != int64(len(call.body)) {
				t.Errorf("%v has the length %d", call, r.ContentLength)
			}
			// The second request comes on the connection that the first one left open.
			if seen.Add(1) == 2 {
				panic(http.ErrAbortHandler)
			}
		})
		header := http.Header{"Idempotency-Key": {"k"}}
		_, first := c.Call(t.Context(), "a", call.method, "/", header, []byte(call.body))
		_, second := c.Call(t.Context(), "a", call.method, "/", header, []byte(call.body))
		if first != nil || second == nil || seen.Load() != 2 {
			t.Errorf("%v: got %v and %v, and the server saw %d requests", call, first, second, seen.Load())
		}
	}
}

func TestAGuestsAnswerComesAsItIs(t *testing.T) {
	c := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Torpor-Epoch", "7")
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(http.StatusFound)
		io.WriteString(w, r.Header.Get("Authorization")+" "+r.RequestURI)
	})
	resp, err := c.Call(t.Context(), "a", "GET", "/x%2Fy?z=1", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	if resp.Err() != nil || resp.Status != 302 || resp.Number("Torpor-Epoch") != 7 ||
		string(resp.Body) != "Bearer token /v1/actors/a/http/x%2Fy?z=1" {
		t.Errorf("got %d %v %q", resp.Status, resp.Header, resp.Body)
	}
}

func TestAnEarlyRefusalEndsAnEndlessUpload(t *testing.T) {
	_, err := serve(t, refuse).CreateTemplate(t.Context(), "t", Spec{}, rand.Reader)
	if e, ok := errors.AsType[*Error](err); !ok || e.Code != "conflict" || e.Detail != "the name is taken" {
		t.Errorf("got %v", err)
	}
}
