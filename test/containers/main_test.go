// Package containers tests privileged guests: who may have one, and Docker, Compose and s3fs inside it.
// It needs root, and `make build rootfs docker-rootfs`.
package containers

import (
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m, nil) }

// call sends a guest a request, and returns the body of its answer.
func call(t *testing.T, c *client.Client, id, method, body string, header ...string) string {
	t.Helper()
	header = append(header, "Torpor-Wait: "+rig.Patience.String())
	resp, err := c.Call(rig.Context(t, 2*rig.Patience), id, method, "/", rig.Header(header...), []byte(body))
	rig.Check(t, err)
	if resp.Status != http.StatusOK {
		t.Fatalf("%s of %s gave %d: %s", method, id, resp.Status, resp.Body)
	}
	return string(resp.Body)
}

func sleep(t *testing.T, c *client.Client, id string, drop client.Drop) {
	t.Helper()
	_, err := c.Pause(rig.Context(t, rig.Patience), id, drop)
	rig.Check(t, err)
}
