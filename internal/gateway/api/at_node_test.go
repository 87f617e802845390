package api

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestAPassedCallWaitsOnlyWhileItsNodeAnswers(t *testing.T) {
	for stallsAfter, want := range map[time.Duration]time.Duration{0: 2 * time.Second, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			conn := NodeConn{Ping: func(ctx context.Context) error {
				if time.Since(began) >= stallsAfter {
					<-ctx.Done()
				}
				return ctx.Err()
			}}
			ctx, cancel := conn.untilSilent(t.Context(), began.Add(2*time.Second))
			defer cancel()
			<-ctx.Done()
			if took := time.Since(began); took < want || took > want+askNodeEvery+nodeSilence {
				t.Errorf("with a stall after %v, the call ended after %v", stallsAfter, took)
			}
		})
	}
}

func TestAPassedRewindHasItsKeyEvenIfItsNodeNeverAnswers(t *testing.T) {
	api, _ := newServer(t)
	passed := make(chan string, 1)
	api.DialNode = func(context.Context) (NodeConn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			defer close(passed)
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				passed <- r.Header.Get(peer.HeaderKey)
			}
		}()
		return NodeConn{Conn: near, Ping: func(context.Context) error { return nil }}, nil
	}
	s := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { api.report(w, r, api.passToNode(w, r)) })}
	front, err := listener.Listen(t.Context(), "127.0.0.1:0", s)
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(front)
	defer s.Close()

	resp, err := http.Post("http://"+front.Addr().String()+"/v1/actors/a/rewind", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if key, atNode := resp.Header.Get(peer.HeaderKey), <-passed; resp.StatusCode != http.StatusGatewayTimeout || key == "" || key != atNode {
		t.Errorf("the client got %d with the key %q, and the node had %q", resp.StatusCode, key, atNode)
	}
}
