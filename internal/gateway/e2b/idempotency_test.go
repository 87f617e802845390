package e2b

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
)

// The clients leave at different moments, of which some fall between the storing of the attempt and the registry's answer.
func TestAClientThatLeavesEarlyLeavesItsIdempotencyKeyUsable(t *testing.T) {
	s := callTo(t, nil).Server
	keys, err := trust.New(trust.NewSecret())
	must(t, err)
	s.Tokens = token.New(keys, oneRevoked{})
	for n := range 100 {
		begin := func(ctx context.Context) error {
			ctx = context.WithValue(ctx, waitKey{}, time.Duration(0))
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/sandboxes", strings.NewReader("{}"))
			r.Header.Set("Idempotency-Key", fmt.Sprint(n))
			_, err := s.beginAttempt(r, clustersOwn)
			return err
		}
		ctx, leave := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(n)*50*time.Microsecond, leave)
		if begin(ctx) != nil {
			must(t, begin(t.Context()))
		}
	}
}
