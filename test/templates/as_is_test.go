package templates

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestATemplateIsClonedUnderManyNamesButOnlyForItsOwner(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo kept >/kept\n")
	p.build()
	ctx, admin := rig.Context(t, rig.Patience), shared.Client(0)
	source, err := admin.ShareTemplate(ctx, p.name, client.Sharing{Shared: true, SharePages: true})
	rig.Check(t, err)
	req := client.TemplateRequest{From: source.Name, AsIs: true, Replace: true, Also: map[string]string{}}

	name := rig.NewName("cloner")
	_, err = admin.CreateTenant(ctx, name, client.TenantSettings{})
	rig.Check(t, err)
	issued, err := admin.CreateToken(ctx, client.Scope{Tenant: name}, 0, "")
	rig.Check(t, err)
	overAdmins := client.TemplateRequest{Spec: source.Spec, From: source.Name, Replace: true, Also: map[string]string{source.Name: ""}}
	for _, bad := range []client.TemplateRequest{req, overAdmins} {
		_, err = client.New(shared.Info().Routers[0], issued.Token).PutTemplate(ctx, name+"-own", bad, http.NoBody)
		rig.Equal(t, "the answer to a tenant that names the admins' template", client.Code(err), client.Forbidden)
	}

	for i := 1; i < actor.MaxNamesAtOnce; i++ {
		req.Also[fmt.Sprint(source.Name, "-", i)] = ""
	}
	for range 2 { // The second time, every name moves.
		_, err = admin.PutTemplate(ctx, source.Name+"-0", req, http.NoBody)
		rig.Check(t, err)
	}
	rig.Check(t, admin.DeleteTemplate(ctx, source.Name))
	rig.Check(t, admin.DeleteTemplate(ctx, source.Name+"-0"))
	p.name += "-1"
	rig.Equal(t, "a clone's file", p.newBox().sh("cat /kept"), "kept")
}
