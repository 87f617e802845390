package store_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// The service stalls in the middle of one answer, and keeps that connection open. It serves every other request.
// A page fault and a save have no deadline of their own, so the store must end such a call, as it does for a store server.
func TestACallToABucketThatStallsComesToAnEnd(t *testing.T) {
	if knownbug.Open(t, "STO-10") {
		return
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "torpor")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "not-a-secret")
	id := NewID()
	data := Pack(id, 4096)
	var stalled atomic.Bool
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		if r.Method != http.MethodGet {
			return
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		w.WriteHeader(http.StatusPartialContent)
		if stalled.Swap(true) {
			w.Write(data)
			return
		}
		w.Write(data[:100])
		w.(http.Flusher).Flush()
		<-t.Context().Done()
	}))
	t.Cleanup(service.Close)
	st := open(t, "s3://packs?region=here&endpoint="+service.URL)

	ended := make(chan struct{})
	go func() {
		defer close(ended)
		st.Read(t.Context(), id, 0, len(data), Check(id))
	}()
	for !stalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	_, err := st.Read(t.Context(), id, 0, len(data), Check(id))
	Must(t, err)
	select {
	case <-ended:
	case <-time.After(150 * time.Second):
		t.Fatal("the read is still waiting after 150 s, although the bucket answers others at once")
	}
}
