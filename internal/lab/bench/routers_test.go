package bench

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/client"
)

// slowRouter stands in for a router. It answers health checks and other calls after these times.
type slowRouter struct{ health, call time.Duration }

func (r slowRouter) RoundTrip(req *http.Request) (*http.Response, error) {
	delay := r.call
	if req.URL.Path == "/healthz" {
		delay = r.health
	}
	if err := sleepUntil(req.Context(), time.Now().Add(delay)); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func runOn(routers ...slowRouter) *run {
	r := &run{target: &target{usableRouters: len(routers)}, report: new(Report)}
	for _, router := range routers {
		r.routers = append(r.routers, &client.Client{URL: "http://router.invalid", HTTP: &http.Client{Transport: router}})
	}
	return r
}

func TestTheLoadLeavesARouterWhoseMachineHasGone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := runOn(slowRouter{health: time.Hour, call: time.Hour}, slowRouter{})
		first := r.measure(t.Context(), &benchActor{id: "a"}, call{due: time.Now()}, new(any))
		if first.Latency > 5000 || !slices.Equal(first.Retries, []string{"no_answer"}) {
			t.Errorf("the request that met the silence: %+v", first)
		}
		next := r.measure(t.Context(), &benchActor{id: "b"}, call{due: time.Now()}, new(any))
		if next.Latency != 0 {
			t.Errorf("a later request waited too: %+v", next)
		}
	})
}

func TestTheLoadWaitsForASlowAnswerThroughAHealthyRouter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := runOn(slowRouter{call: 30 * time.Second}, slowRouter{})
		got := r.measure(t.Context(), &benchActor{id: "a"}, call{due: time.Now()}, new(any))
		if got.Latency != 30_000 || len(got.Retries) > 0 {
			t.Errorf("got %+v", got)
		}
	})
}
