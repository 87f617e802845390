package hostile

import (
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// A rescue has the node delete whatever the guest has put at /.torpor/agent.
func TestARescueCannotUseUpTheNodesDescriptors(t *testing.T) {
	if knownbug.Open(t, "SEC-10") {
		return
	}
	const mostDescriptors = 2000
	w := newWorld(t)
	w.must(w.tenant, "PUT /v1/actors/evil-deep", `{"template": "guest"}`)
	for range 3 {
		w.must(w.tenant, "POST /v1/actors/evil-deep/http/grow", "")
		w.must(w.tenant, "POST /v1/actors/evil-deep/reboot", "") // This frees the sentry's own descriptors.
	}
	w.must(w.tenant, "POST /v1/actors/evil-deep/http/plant", "")

	node := w.node()
	before, _ := node.NewStatus()
	rescued := make(chan struct{})
	go func() {
		defer close(rescued)
		resp, err := w.tenant.Do(t.Context(), http.MethodPost, "/v1/actors/evil-deep/reboot?rescue=true", http.Header{"Torpor-Wait": {"2m"}}, nil)
		if err == nil {
			t.Logf("the rescue got %d, and %d bytes: %.200s", resp.Status, len(resp.Body), resp.Body)
		}
	}()
	descriptors, memory := 0, before.RssAnon
	for waiting := true; waiting; {
		select {
		case <-rescued:
			waiting = false
		case <-time.After(5 * time.Millisecond):
		}
		open, _ := node.FileDescriptorsLen()
		status, _ := node.NewStatus()
		descriptors = max(descriptors, open)
		memory = max(memory, status.RssAnon)
	}
	limits, _ := node.Limits()
	if descriptors > mostDescriptors {
		t.Errorf("for 24,000 folders in one another, the node opened %d descriptors, of the %d that it may have. It went from %d MiB to %d MiB",
			descriptors, limits.OpenFiles, before.RssAnon>>20, memory>>20)
	}
}
