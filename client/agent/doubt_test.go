package agent

import (
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// refusals answers its first request with the code first, and every other with not_delivered.
type refusals struct{ first string }

func (r *refusals) RoundTrip(*http.Request) (*http.Response, error) {
	code := r.first
	r.first = client.NotDelivered
	body := io.NopCloser(strings.NewReader(`{"error":"` + code + `"}`))
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Torpor-Error": {code}}, Body: body}, nil
}

func TestACallThatMayHaveRunIsNotGivenUpAsUndelivered(t *testing.T) {
	for _, first := range []string{client.NotDelivered, client.Unconfirmed, client.Interrupted} {
		synctest.Test(t, func(t *testing.T) {
			api := client.New("http://router.test", "token")
			api.HTTP = &http.Client{Transport: &refusals{first}}
			_, err := New(api, "a").send(t.Context(), post("/call", "text/plain", nil))
			if client.Code(err) != first {
				t.Errorf("after %s, the call ended with: %v", first, err)
			}
		})
	}
}

// inTurn gives each request the next of its codes, and repeats the last. An empty code is the agent's own not_found.
type inTurn []string

func (codes *inTurn) RoundTrip(*http.Request) (*http.Response, error) {
	header := http.Header{}
	if code := (*codes)[0]; code != "" {
		header.Set("Torpor-Error", code)
	}
	if len(*codes) > 1 {
		*codes = (*codes)[1:]
	}
	return &http.Response{StatusCode: http.StatusNotFound, Header: header, Body: io.NopCloser(strings.NewReader(`{}`))}, nil
}

func TestALaterRefusalDoesNotDenyACommandThatMayHaveRun(t *testing.T) {
	for _, codes := range []inTurn{
		{client.Unconfirmed, client.Unauthenticated},
		{client.Interrupted, client.Forbidden},
		{client.Unconfirmed, client.NotFound},
		{client.AlreadyRan, ""},
	} {
		api := client.New("http://router.test", "token")
		api.HTTP = &http.Client{Transport: new(codes)}
		c := New(api, "a").BoundTo(client.Actor{UID: "uid"})
		if _, err := c.Start(t.Context(), Command{}); client.Code(err) != client.Unconfirmed {
			t.Errorf("after %q, the call ended with: %v", codes, err)
		}
	}
}

// vanishing is a router that answers once, and then takes no connection. If answer is empty, that first connection breaks.
type vanishing struct {
	answer  string
	hasGone bool
}

func (v *vanishing) RoundTrip(*http.Request) (*http.Response, error) {
	if v.hasGone {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	v.hasGone = true
	if v.answer == "" {
		return nil, io.ErrUnexpectedEOF
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(v.answer))}, nil
}

func TestARouterThatHasGoneDoesNotDenyACommandThatMayHaveRun(t *testing.T) {
	for _, answer := range []string{"", string(protocol.AppendFrame(nil, 0, []byte(`{"seq":1,"event":{"start":{"pid":7}}}`)))} {
		synctest.Test(t, func(t *testing.T) {
			api := client.New("http://router.test", "token")
			api.HTTP = &http.Client{Transport: &vanishing{answer: answer}}
			p, err := New(api, "a").BoundTo(client.Actor{UID: "uid"}).Start(t.Context(), Command{})
			if err == nil {
				_, err = p.Wait(io.Discard, io.Discard)
			}
			if client.Code(err) != client.Unconfirmed {
				t.Errorf("after the answer %q, the command ended with: %v", answer, err)
			}
		})
	}
}
