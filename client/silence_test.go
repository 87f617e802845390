package client

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestARouterIsSilentIfItIsUnreachableButNotIfItRefuses(t *testing.T) {
	for failure, want := range map[error]bool{syscall.EHOSTUNREACH: true, syscall.ENETUNREACH: true, syscall.ECONNREFUSED: false} {
		synctest.Test(t, func(t *testing.T) {
			c := New("http://gone.test", "token")
			c.HTTP = &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				return nil, &net.OpError{Op: "dial", Err: failure}
			}}}
			if got := c.isSilent(t.Context()); got != want {
				t.Errorf("with %q its silence is %t", failure, got)
			}
		})
	}
}
