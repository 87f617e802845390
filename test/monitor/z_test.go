package monitor

import (
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// It comes last, by this file's name, so that no test has to wait for both nodes to notice.
func TestMetricsCountALostLease(t *testing.T) {
	c := shared.router(t, 0)
	id := newActor(t, c)
	send(t, 200, c, ask(id, ""))
	reg := shared.registry(t)
	raises(t, func() {
		_, err := reg.Nodes().ExpireLeases(t.Context())
		rig.Check(t, err)
		c.Call(t.Context(), id, "POST", "", nil, nil) // This makes a node find out before its next heartbeat.
	}, "lease_lapses_total")
}
