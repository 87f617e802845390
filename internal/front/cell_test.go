package front

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestARouterThatMissesProbesIsSilentOnlyIfItAnswersNoCall(t *testing.T) {
	r, err := newRouter(Cell{}, "http://router")
	check(t, err)
	r.timeout = time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	const lastBusy = 2 * silentAfter
	probes := 0
	r.transport().RegisterProtocol("http", roundTripper(func(probe *http.Request) (*http.Response, error) {
		probes++
		if probes == 1 {
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
		}
		isSilent := (*r.heard.Load()).Err() != nil
		if isSilent != (probes > lastBusy+silentAfter) || (r.health.Load() == unreachable) != (probes > lastBusy+1) {
			t.Errorf("before probe %d, its health is %d, and its silence %t", probes, r.health.Load(), isSilent)
		}
		if probes > lastBusy+silentAfter {
			stop()
		}
		r.answered.Store(probes <= lastBusy)
		<-probe.Context().Done()
		return nil, probe.Context().Err()
	}))
	r.watch(ctx, slog.New(slog.DiscardHandler))
}

func TestARouterIsSilentIfItIsUnreachableButNotIfItRefuses(t *testing.T) {
	for failure, want := range map[error]bool{syscall.EHOSTUNREACH: true, syscall.ENETUNREACH: true, syscall.ECONNREFUSED: false} {
		synctest.Test(t, func(t *testing.T) {
			r, err := newRouter(Cell{}, "http://router")
			check(t, err)
			r.timeout = probeTimeout
			r.transport().RegisterProtocol("http", roundTripper(func(*http.Request) (*http.Response, error) {
				if r.heard.Load() == nil {
					return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
				}
				return nil, &net.OpError{Op: "dial", Err: failure}
			}))
			go r.watch(t.Context(), slog.New(slog.DiscardHandler))
			for _, want := range []bool{false, want} {
				time.Sleep(4 * time.Second)
				if isSilent := (*r.heard.Load()).Err() != nil; isSilent != want {
					t.Fatalf("with %q its silence is %t", failure, isSilent)
				}
			}
		})
	}
}
