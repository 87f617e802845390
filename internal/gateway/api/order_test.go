package api

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// silentRegistry answers no question about revocations.
type silentRegistry struct{ token.Registry }

func (silentRegistry) Identity() string { return "cluster" }

// The second request takes its place as the router would. If the first held it up, it would get it only once that had been overtaken.
func TestATokenThatWaitsForTheRegistryHoldsUpNoOtherActor(t *testing.T) {
	for _, path := range []string{"/v1/actors/a/http/", "/v1/actors/a/pause"} {
		keys, err := trust.New(trust.NewSecret())
		if err != nil {
			t.Fatal(err)
		}
		tokens := token.New(keys, silentRegistry{})
		api := New(Config{Tokens: tokens, Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler)})
		waiting := make(chan *listener.Conn, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := listener.ConnOf(r)
			if r.URL.Path == path {
				waiting <- c
				api.ServeHTTP(w, r)
				return
			}
			c.SetActor("b")
			c.Await(r.Context())
		})}
		l, err := listener.Listen(t.Context(), "127.0.0.1:0", server)
		if err != nil {
			t.Fatal(err)
		}
		go server.Serve(l)
		defer server.Close()
		post := func(path string) error {
			req, _ := http.NewRequestWithContext(t.Context(), "POST", "http://"+l.Addr().String()+path, nil)
			req.Header.Set("Authorization", "Bearer "+tokens.Mint(token.Grant{Scope: token.ScopeAdmin, Lineage: []string{"issued"}}))
			req.Header.Set("Torpor-Wait", "5m")
			resp, err := new(http.Transport).RoundTrip(req)
			if err == nil {
				resp.Body.Close()
			}
			return err
		}

		go post(path)
		first := <-waiting
		time.Sleep(3 * listener.OrderGap)
		if err := post("/other"); err != nil {
			t.Fatal(err)
		}
		if err := first.Await(context.Background()); err != nil {
			t.Errorf("%s has lost its place: %v", path, err)
		}
	}
}
