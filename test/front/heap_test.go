package front

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestDeletedTemplatesLeaveANodesRAM(t *testing.T) {
	t.Parallel()
	r := own(t, 1)
	acme := tenant{Client: r.admin(t), name: "acme"}
	var spec client.Spec
	for i := range 8 {
		spec.Env = append(spec.Env, fmt.Sprintf("V%d=%s", i, strings.Repeat("x", 100<<10)))
	}
	name := acme.name + "-large"
	rig.Check(t, acme.derive(t, name, "probe", spec))
	rig.Check(t, acme.CreateActor(t.Context(), name, name))
	heap := func() (bytes int64) {
		expect(t, "200", r.Client(0), "GET /debug/pprof/heap?gc=1&debug=1", "")
		_, rest, _ := strings.Cut(string(expect(t, "200", r.Client(0), "GET /debug/pprof/heap?gc=1&debug=1", "").Body), "# HeapAlloc = ")
		_, err := fmt.Sscan(rest, &bytes)
		rig.Check(t, err)
		return bytes
	}
	before := heap()
	const rounds = 320 // They write 250 MiB to the registry.
	for range rounds {
		_, err := acme.Snapshot(t.Context(), name, name+"-snapshot")
		rig.Check(t, errors.Join(err, acme.DeleteTemplate(t.Context(), name+"-snapshot")))
	}
	if grown := (heap() - before) >> 20; grown > 170 {
		t.Errorf("the node's heap has grown by %d MiB", grown)
	}
}
