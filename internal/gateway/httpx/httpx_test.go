package httpx

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestReadBodyTakesTheLimitAndNoMore(t *testing.T) {
	const limit = 1 << 20
	for _, size := range []int{1, limit, limit + 1} {
		for _, declared := range []int64{int64(size), -1} {
			r := httptest.NewRequest("POST", "/", strings.NewReader(strings.Repeat("x", size)))
			r.ContentLength = declared
			body, err := ReadBody(r, limit, "send less")
			if size <= limit && (err != nil || len(body) != size) {
				t.Errorf("%d bytes, declared as %d: read %d, with %v", size, declared, len(body), err)
			}
			if size > limit && actor.CodeOf(err) != actor.TooLarge {
				t.Errorf("%d bytes, declared as %d: got %v, want too_large", size, declared, err)
			}
		}
	}
}

func TestCallRegistryExplainsOnlyErrorsWithNoCode(t *testing.T) {
	errSilent := errors.New("silent")
	call := func(step func(context.Context) error) error {
		return CallRegistry(t.Context(), time.Millisecond, step, func(error) error { return errSilent })
	}
	err := call(func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	if err != errSilent {
		t.Errorf("a timeout gave %v", err)
	}
	err = call(func(context.Context) error { return actor.Errorf(actor.NotFound, "no such actor") })
	if actor.CodeOf(err) != actor.NotFound {
		t.Errorf("not_found became %v", err)
	}
}
