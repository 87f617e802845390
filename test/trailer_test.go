package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestTrailersPassBothWaysAndForgeNothing(t *testing.T) {
	t.Parallel()
	r := four.get(t)
	a := r.actor(t, guest{name: "trailers", script: testdata("trailers.py")})
	post := func(router, path, key string, trailer http.Header) (*http.Response, string) {
		t.Helper()
		body := io.MultiReader(bytes.NewReader(make([]byte, 100_000))) // The client cannot tell its length, so it sends chunks.
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, router+client.ActorPath(a.id, path), body)
		rig.Check(t, err)
		req.Header = rig.Header("Authorization: Bearer "+r.Info().Token, "Idempotency-Key: "+key, "Torpor-Wait: 1m")
		req.Trailer = trailer
		resp, err := http.DefaultClient.Do(req)
		rig.Check(t, err)
		defer resp.Body.Close()
		seen, err := io.ReadAll(resp.Body)
		rig.Check(t, err)
		rig.Equal(t, "the answer's header of that name", resp.Header.Get("Outcome"), "unknown")
		rig.Equal(t, "the answer's trailer", fmt.Sprint(resp.Trailer), "map[Absent:[] Outcome:[failed] Unannounced:[a b]]")
		return resp, string(seen)
	}

	sent := rig.Header("Checksum: 7", "Torpor-Seq: 0", "Authorization: Bearer x")
	const passed = `[null, "Checksum", 100000, {"Checksum": "7"}]`
	routers := r.Info().Routers // One of them is on the actor's node, and the others are not.
	for i, router := range routers {
		for _, path := range []string{"/prompt", "/late"} {
			_, seen := post(router, path, fmt.Sprint(path, i), sent)
			rig.Equal(t, "what the guest got", seen, passed)
		}
	}
	_, seen := post(routers[0], "/prompt", "plain", nil)
	rig.Equal(t, "what the guest got of a request with no trailer", seen, `["100000", null, 100000, {}]`)

	a.pause(client.DropAll)
	for _, router := range routers {
		resp, seen := post(router, "/late", "/late0", sent)
		rig.Equal(t, "the replay", resp.Header.Get("Torpor-Replayed")+" "+seen, "true "+passed)
		rig.Equal(t, "the trailer in the replay's header", resp.Header.Get("Torpor-Trailer-Outcome"), "")
	}
}
