package agent

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// holdingRouter holds each request for as long as it may, and then refuses it. It never answers a durable one.
type holdingRouter struct{}

func (holdingRouter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Torpor-Durable") != "" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	hold, err := time.ParseDuration(r.Header.Get("Torpor-Wait"))
	if err != nil {
		hold = 10 * time.Second
	}
	time.Sleep(hold)
	body := io.NopCloser(strings.NewReader(`{"detail": "its checkpoint is overdue"}`))
	header := http.Header{"Torpor-Error": {client.NotDelivered}}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: header, Body: body}, nil
}

func heldClient(limit time.Duration) *Client {
	api := &client.Client{URL: "http://router.test", HTTP: &http.Client{Transport: holdingRouter{}}}
	return (&Client{API: api, Actor: "a", Wait: limit}).BoundTo(client.Actor{})
}

func TestTheTimeForWhichACallIsHeldCountsAgainstItsWait(t *testing.T) {
	for limit, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, time.Minute: time.Minute, 0: 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := heldClient(limit).Start(t.Context(), Command{Config: Config{Cmd: "true"}})
			if took := time.Since(began); took < want || took > want+3*time.Second {
				t.Errorf("a call that may wait for %v was given up after %v", want, took)
			}
			if client.Code(err) != client.NotDelivered || !strings.Contains(err.Error(), "overdue") {
				t.Errorf("the error lacks the cause: %v", err)
			}
		})
	}
}

func TestASaveThatStallsIsGivenUpAsUnconfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := heldClient(3 * time.Second).Save(t.Context())
		if took := time.Since(began); client.Code(err) != client.Unconfirmed || took != 13*time.Second {
			t.Errorf("after %v, the error is %v", took, err)
		}
	})
}

// fullAgent refuses all input until a time.
type fullAgent struct{ until time.Time }

func (a fullAgent) RoundTrip(*http.Request) (*http.Response, error) {
	if time.Now().Before(a.until) {
		refusal := io.NopCloser(strings.NewReader(`{"code": "resource_exhausted"}`))
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: refusal}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestInputWaitsForAsLongAsItsProcessDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &client.Client{URL: "http://router.test", HTTP: &http.Client{Transport: fullAgent{time.Now().Add(time.Hour)}}}
		p := &Process{ctx: t.Context(), stream: &stream{c: New(api, "a").Expecting(0)}}
		if _, err := p.Write([]byte("input")); err != nil {
			t.Error(err)
		}
	})
}
