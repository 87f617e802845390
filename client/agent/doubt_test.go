package agent

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/torpor-dev/torpor/client"
)

// refusals answers its first request with the code first, and every other with not_delivered.
type refusals struct{ first string }

func (r *refusals) RoundTrip(*http.Request) (*http.Response, error) {
	code := r.first
	r.first = client.NotDelivered
	body := io.NopCloser(strings.NewReader(`{"error":"` + code + `"}`))
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Torpor-Error": {code}}, Body: body}, nil
}

func TestACallThatMayHaveRunIsNotGivenUpAsUndelivered(t *testing.T) {
	for _, first := range []string{client.NotDelivered, client.Unconfirmed, client.Interrupted} {
		synctest.Test(t, func(t *testing.T) {
			api := client.New("http://router.test", "token")
			api.HTTP = &http.Client{Transport: &refusals{first}}
			_, err := New(api, "a").send(t.Context(), post("/call", "text/plain", nil))
			if client.Code(err) != first {
				t.Errorf("after %s, the call ended with: %v", first, err)
			}
		})
	}
}
