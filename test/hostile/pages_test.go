package hostile

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// Large entries cut a page short. Whoever follows the pages must still see each entry once.
func TestLargeEntriesAreAllListed(t *testing.T) {
	const count = 90
	w := newWorld(t)
	header := fmt.Sprintf(`{"host": "a.test", "name": "A", "value": "${secrets.a}%s"}`, padding)
	for i := range count {
		w.must(w.tenant, fmt.Sprintf("PUT /v1/actors/evil-%d", i), `{"template": "guest", "egress_headers": [`+header+`]}`)
		w.must(w.tenant, fmt.Sprintf("POST /v1/actors/evil-%d/snapshot", i), fmt.Sprintf(`{"name": "evil-%d"}`, i))
	}
	actors := 0
	for after := ""; ; {
		var page struct {
			Actors []any
			Next   string
		}
		rig.Check(t, json.Unmarshal(w.must(w.tenant, "GET /v1/actors?limit=1000&after="+after, ""), &page))
		actors += len(page.Actors)
		if after = page.Next; after == "" {
			break
		}
	}
	rig.Equal(t, "the actors", actors, count)

	for range count {
		w.sandbox(w.tenant, fmt.Sprintf(`"metadata": {"a": %q},`, padding))
	}
	for _, path := range []string{"/snapshots?limit=25", "/snapshots?limit=1000", "/v2/sandboxes?limit=1000"} {
		entries := 0
		for next := ""; ; {
			resp, err := w.tenant.Do(t.Context(), http.MethodGet, path+"&nextToken="+next, http.Header{"X-Api-Key": {w.tenant.Token}}, nil)
			rig.Check(t, err)
			var page []any
			rig.Check(t, json.Unmarshal(resp.Body, &page))
			entries += len(page)
			if next = resp.Header.Get("X-Next-Token"); next == "" {
				break
			}
		}
		rig.Equal(t, "the entries of "+path, entries, count)
	}
}
