package front

import (
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAPatchIgnoresNothingAndARefusedOneChangesNothing(t *testing.T) {
	t.Parallel()
	acme := pair(t).tenant(t, client.TenantSettings{})
	id := acme.name + "-a"
	labels := `"a": ""`
	for i := range 15 {
		labels += fmt.Sprintf(`, "a%d": ""`, i)
	}
	expect(t, "201", acme.Client, "PUT /v1/actors/"+id, `{"template": "probe", "ttl": "1h", "labels": {`+labels+`}}`)
	before, err := acme.Actor(t.Context(), id)
	rig.Check(t, err)
	for _, refused := range []string{`"expires": null`, `"ttl": null`, `"disk": null`, `"labels": {"one-too-many": ""}`} {
		expect(t, "400 bad_request", acme.Client, "PATCH /v1/actors/"+id, `{"cpus": 0.5, `+refused+`}`)
	}
	after, err := acme.Actor(t.Context(), id)
	rig.Check(t, err)
	rig.Equal(t, "the cpus", after.Limits.CPUs, before.Limits.CPUs)
	expect(t, "400 bad_request", acme.Client, "POST /v1/tokens", `{"actor": "`+id+`", "ttl": ""}`)
}
