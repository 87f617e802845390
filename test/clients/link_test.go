package clients

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// A fault is what a link does to one call.
type fault int

const (
	noFault     fault = iota
	loseAnswer        // The call has its effect, and then the connection is reset.
	cutAnswer         // The connection is reset after cutAfter bytes of the answer's body.
	goSilent          // The call has its effect, and then the link carries nothing more, not even a reset.
	stallAnswer       // The link goes silent after cutAfter bytes of the answer's body.
	failAsProxy       // The call has its effect, and the client gets a load balancer's 502.
	endToken          // The answer is lost, and the next attempt is refused, as if the token had ended meanwhile.
	sayPutBack        // The answer is replaced by the refusal of a cluster that has gone back in time.
	sayItRan          // The call has its effect, and the client is told that it has run, as after a lost answer that is not kept.
	holdAnswer        // The call has begun its answer, and the client gets none of that for as long as it waits.

	// The faults from here on strike a call before it is passed on.
	spoilToken
	holdRequest // The connection is reset, and the call is kept in links.held, to arrive late.
)

const cutAfter = 100_000

// links stand between a client and the routers. They pass each call on once, and can lose its answer.
type links struct {
	urls []string
	held chan *http.Request
	// meanwhile, if it is set, runs between a call's effect and its fault.
	meanwhile atomic.Pointer[func()]

	// gate, if it is set, is called before each call of an actor is passed on.
	gate atomic.Pointer[func()]
	// toldOfLoss is set once a call has got state_lost.
	toldOfLoss atomic.Bool

	mu      sync.Mutex
	planned map[string]fault // planned has a fault for the next call whose method and path end with the key.
}

func newLinks(t testing.TB) *links {
	l := &links{planned: map[string]fault{}, held: make(chan *http.Request, 1)}
	for _, router := range cluster.Info().Routers {
		ended := make(chan struct{})
		server := httptest.NewServer(&link{links: l, router: router, ended: ended})
		t.Cleanup(func() {
			close(ended)
			server.CloseClientConnections()
			server.Close()
		})
		l.urls = append(l.urls, server.URL)
	}
	return l
}

// plan has a fault strike the next call of a path that the cluster answers with a success. The test fails if there is none.
func (l *links) plan(t *testing.T, pathEnd string, f fault) {
	l.add(pathEnd, f)
	t.Cleanup(func() {
		if l.take(pathEnd, f >= spoilToken) != noFault {
			t.Errorf("no call of %s met its fault", pathEnd)
		}
	})
}

func (l *links) add(pathEnd string, f fault) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.planned[pathEnd] = f
}

func (l *links) take(path string, before bool) fault {
	l.mu.Lock()
	defer l.mu.Unlock()
	for end, f := range l.planned {
		if strings.HasSuffix(path, end) && before == (f >= spoilToken) {
			delete(l.planned, end)
			return f
		}
	}
	return noFault
}

type link struct {
	*links
	router string
	ended  chan struct{}
	silent atomic.Bool
}

// onward keeps no connections, because net/http would repeat a request on one that breaks.
var onward = &http.Transport{DisableKeepAlives: true, DisableCompression: true}

func (l *link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if l.silent.Load() {
		<-l.ended
		return
	}
	req, _ := http.NewRequestWithContext(r.Context(), r.Method, l.router+r.RequestURI, r.Body)
	req.Header = r.Header
	req.Header.Set("Torpor-Wait", rig.Patience.String()) // On a slow machine, no attempt fails but by a planned fault.
	req.ContentLength = r.ContentLength
	call := r.Method + " " + r.URL.Path
	if gate := l.gate.Load(); gate != nil && strings.HasPrefix(r.URL.Path, "/v1/actors/") {
		(*gate)()
	}
	switch l.take(call, true) {
	case spoilToken:
		req.Header.Set("Authorization", "Bearer ended")
	case holdRequest:
		body, _ := io.ReadAll(r.Body)
		req.Body = io.NopCloser(bytes.NewReader(body))
		l.held <- req.Clone(context.Background())
		panic(http.ErrAbortHandler)
	}
	resp, err := onward.RoundTrip(req)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	defer resp.Body.Close()
	f := noFault
	if resp.StatusCode/100 == 2 {
		f = l.take(call, false)
	}
	if resp.Header.Get("Torpor-Error") == "state_lost" {
		l.toldOfLoss.Store(true)
	}
	if f != noFault && f != cutAnswer && f != stallAnswer {
		if f != holdAnswer {
			_, _ = io.Copy(io.Discard, resp.Body)
		}
		if meanwhile := l.meanwhile.Swap(nil); meanwhile != nil {
			(*meanwhile)()
		}
	}
	var body io.Reader = resp.Body
	switch f {
	case loseAnswer:
		panic(http.ErrAbortHandler)
	case endToken:
		l.add(call, spoilToken)
		panic(http.ErrAbortHandler)
	case sayPutBack:
		w.Header().Set("Torpor-Error", "state_lost")
		http.Error(w, `{"detail": "the cluster has been put back", "put_back": true}`, http.StatusPreconditionFailed)
		return
	case sayItRan:
		w.Header().Set("Torpor-Error", "already_ran")
		http.Error(w, `{"detail": "it has run"}`, http.StatusConflict)
		return
	case holdAnswer:
		<-r.Context().Done()
		return
	case failAsProxy:
		http.Error(w, "bad gateway", http.StatusBadGateway)
		return
	case goSilent:
		l.silent.Store(true)
		<-l.ended
		return
	case cutAnswer, stallAnswer:
		body = io.LimitReader(body, cutAfter)
	}
	for name, values := range resp.Header {
		w.Header()[name] = values
	}
	w.WriteHeader(resp.StatusCode)
	_, err = io.Copy(flushing{w}, body)
	if f == stallAnswer {
		l.silent.Store(true)
		<-l.ended
	}
	if err != nil || f != noFault {
		panic(http.ErrAbortHandler)
	}
}

type flushing struct{ w http.ResponseWriter }

func (f flushing) Write(p []byte) (int, error) {
	defer f.w.(http.Flusher).Flush()
	return f.w.Write(p)
}
