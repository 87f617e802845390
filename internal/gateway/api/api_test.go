package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
	"github.com/torpor-dev/torpor/internal/telemetry/overview"
)

// newServer returns an API with nothing behind it, and its admin's token.
func newServer(t testing.TB) (*server, string) {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	nothing := &registry.Registry{Client: new(kv.Client)}
	return New(Config{Tokens: token.New(keys, nothing.Tokens()), Metrics: metrics.New()}).(*server), keys.Token()
}

func TestASlowCreationHoldsUpNoRequest(t *testing.T) {
	api, admin := newServer(t)
	body, stall := io.Pipe() // The stalled body stands for a registry that does not answer.
	defer stall.Close()
	s := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			listener.ConnOf(r).Await(r.Context())
			return
		}
		r.Body = body
		r.Header.Set("Authorization", "Bearer "+admin)
		api.ServeHTTP(w, r)
	})}
	front, err := listener.Listen(t.Context(), "127.0.0.1:0", s)
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(front)
	defer s.Close()

	client, url := http.Client{Timeout: 5 * time.Minute}, "http://"+front.Addr().String()
	go http.Post(url+"/v1/actors", "", strings.NewReader("{}"))
	// This write returns only once the handler is at work.
	if _, err := io.WriteString(stall, "{"); err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * listener.OrderGap)
	resp, err := client.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
}

func TestTheDashboardsOwnCallsAreNotCountedAsRefusals(t *testing.T) {
	api, _ := newServer(t)
	for _, sender := range []string{"", "torpor-dashboard"} {
		r := &http.Request{Header: http.Header{"X-Requested-With": {sender}}}
		api.report(httptest.NewRecorder(), r, actor.Errorf(actor.NotDelivered, "not now"))
	}
	var report overview.Report
	api.Metrics.Recent.AddTo(&report, time.Now())
	if len(report.Refusals) != 1 || report.Refusals[0].Count != 1 {
		t.Errorf("the refusals are %v", report.Refusals)
	}
}
