package api

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
	"github.com/torpor-dev/torpor/internal/telemetry/metrics"
)

// Its client has the whole answer with the header, and may send its next request. All others would wait for that to be read.
func TestAHeadFollowsNoLog(t *testing.T) {
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	tokens := token.New(keys, silentRegistry{})
	var lookups atomic.Int64
	logs := gather.Sources{Lookup: func(context.Context, actor.ID) (actor.Record, error) {
		if lookups.Add(1) > 1 {
			return actor.Record{}, actor.Errorf(actor.NotFound, "the actor has been deleted")
		}
		return actor.Record{}, nil
	}}
	api := New(Config{Tokens: tokens, Logs: logs, Metrics: metrics.New(), Log: slog.New(slog.DiscardHandler)})
	served := make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer close(served)
		api.ServeHTTP(w, r)
	})}
	l, err := listener.Listen(t.Context(), "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(l)
	defer server.Close()

	req, _ := http.NewRequestWithContext(t.Context(), "HEAD", "http://"+l.Addr().String()+"/v1/actors/a/logs?follow=true", nil)
	req.Header.Set("Authorization", "Bearer "+tokens.Mint(token.Grant{Scope: token.ScopeAdmin}))
	resp, err := new(http.Transport).RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	<-served
	if resp.StatusCode != http.StatusOK || lookups.Load() != 1 {
		t.Errorf("got %s, and the log was read %d times", resp.Status, lookups.Load())
	}
}
