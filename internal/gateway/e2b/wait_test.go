package e2b

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

func TestACallThatTheSDKDoesNotRepeatQueuesForAsLongAsItWaits(t *testing.T) {
	t.Parallel()
	s := &Server{Config: Config{Wait: func(r *http.Request) (time.Duration, error) {
		return time.ParseDuration(cmp.Or(r.Header.Get(peer.HeaderWait), "10s"))
	}}}
	for _, c := range []struct {
		path   string
		header http.Header
		want   time.Duration
	}{
		{"/process.Process/Start", http.Header{headerID: {"box"}}, 55 * time.Second},
		{"/execute", http.Header{headerID: {"box"}, headerPort: {"49999"}}, 55 * time.Second},
		{"/files", http.Header{}, 55 * time.Second},
		{"/process.Process/Start", http.Header{headerID: {"box"}, peer.HeaderWait: {"1s"}}, time.Second},
		{"/sandboxes", http.Header{}, 10 * time.Second},
	} {
		r := httptest.NewRequest(http.MethodPost, c.path, nil)
		r.Header = c.header
		if got, err := s.waitOf(r); got != c.want || err != nil {
			t.Errorf("%s with %v is held for %v (%v), want %v", c.path, c.header, got, err, c.want)
		}
	}
}
