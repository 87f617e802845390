package test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestNeitherAChangeNorItsRepeatIsConfirmedWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 2, Workers: 2, Args: smallNodes})
	doomed, limited := r.actor(t, probe), r.actor(t, probe)
	token, err := r.Client(0).CreateToken(t.Context(), client.Scope{Admin: true}, 0, "")
	rig.Check(t, err)
	sandbox := func() string {
		status, id := callE2B(t, r, http.MethodPost, "/sandboxes", `{"templateID": "probe", "timeout": 600}`)
		rig.Equal(t, "the status of a new sandbox", status, http.StatusCreated)
		return "/sandboxes/" + id
	}
	// Each call has the status that its repeat gets in the end.
	calls := []struct {
		method, path, body string
		repeat             int
	}{
		{http.MethodPut, "/v1/actors/new", `{"template": "probe"}`, http.StatusOK},
		{http.MethodDelete, "/v1/actors/" + doomed.id, "", http.StatusNotFound},
		{http.MethodPatch, "/v1/actors/" + limited.id, `{"memory": 134217728}`, http.StatusOK},
		{http.MethodDelete, "/v1/actors/" + limited.id + "/timers/any", "", http.StatusNoContent},
		{http.MethodDelete, "/v1/tokens/" + token.ID, "", http.StatusNoContent},
		{http.MethodPut, "/v1/secrets/ours", `{"value": "new"}`, http.StatusOK},
		{http.MethodPost, "/secrets", `{"name": "theirs", "value": "new"}`, http.StatusConflict},
		{http.MethodPost, sandbox() + "/pause", "{}", http.StatusConflict},
		{http.MethodPost, sandbox() + "/timeout", `{"timeout": 900}`, http.StatusNoContent},
		{http.MethodPost, sandbox() + "/connect", `{"timeout": 900}`, http.StatusOK},
		{http.MethodDelete, sandbox(), "", http.StatusNotFound},
	}
	send := func(method, path, body string) int {
		req, _ := http.NewRequestWithContext(t.Context(), method, r.Info().Routers[0]+path, strings.NewReader(body)) // The URL is sound.
		req.Close = true
		if strings.HasPrefix(path, "/v1/") {
			req.Header.Set("Authorization", "Bearer "+r.Info().Token)
		} else {
			req.Header.Set("X-API-Key", r.Info().Token)
		}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Error(err)
			return 0
		}
		defer resp.Body.Close()
		said, _ := io.ReadAll(resp.Body) // Only the log needs it.
		t.Logf("%s %s: %d %.200s", method, path, resp.StatusCode, said)
		return resp.StatusCode
	}

	servers := r.Info().Role(localcluster.RoleStore)
	r.kill(t, servers...)
	first := send(http.MethodPut, "/v1/actors/first", `{"template": "probe"}`)
	rig.Equal(t, "the status of the first change", first, http.StatusGatewayTimeout)
	var sending sync.WaitGroup
	for _, c := range calls {
		sending.Go(func() {
			for range 2 {
				if status := send(c.method, c.path, c.body); status != http.StatusGatewayTimeout {
					t.Errorf("while the store is away, %s %s gave %d", c.method, c.path, status)
				}
			}
		})
	}
	sending.Wait()

	r.startAll(t, servers...)
	r.awaitReady(t)
	for _, c := range calls {
		if status := send(c.method, c.path, c.body); status != c.repeat {
			t.Errorf("with the store back, %s %s gave %d, and not %d", c.method, c.path, status, c.repeat)
		}
	}
}
