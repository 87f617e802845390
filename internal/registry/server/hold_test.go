package server

import (
	"context"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

func TestACallIsHeldUntilTheMarkReachesItsRevision(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &markWatch{rose: make(chan struct{})}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		ended := make(chan codes.Code, 3)
		for _, revision := range []string{"7", "9", "seven"} {
			go func() {
				_, err := w.hold(metadata.NewIncomingContext(ctx, metadata.Pairs(logmark.HoldKey, revision)), nil, nil, nil)
				ended <- status.Code(err)
			}()
		}
		wantOne := func(when string, want codes.Code) {
			synctest.Wait()
			if len(ended) != 1 {
				t.Fatalf("%s, %d calls have ended", when, len(ended))
			}
			if got := <-ended; got != want {
				t.Errorf("%s, a call ended with %v", when, got)
			}
		}
		w.set(6)
		wantOne("at mark 6", codes.InvalidArgument)
		w.set(7)
		wantOne("at mark 7", codes.OK)
		cancel()
		wantOne("after the client has left", codes.Canceled)
	})
}
