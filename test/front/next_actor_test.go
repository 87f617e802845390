package front

import (
	"net/http"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestTheSecretsOfAnActorAreApartFromThoseOfTheNext(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin, id := r.admin(t), rig.NewName("heir")
	ctx := t.Context()
	early, err := admin.SecretsOf("actor:"+id).Set(ctx, "key", "set before the actor")
	rig.Check(t, err)
	first := r.as(t, 1, r.token(t, client.Scope{Actor: id}, 0).Token)
	header := client.EgressHeader{Host: "first.test", Name: "Key", Value: "${secrets.key}"}
	rig.Check(t, first.CreateActorWithLimits(ctx, id, "probe", client.Limits{EgressHeaders: []client.EgressHeader{header}}))
	expect(t, "200", first, "PUT /v1/secrets/key", `{"value": "the first's"}`)
	expect(t, "201", admin, "POST /v1/actors/"+id+"/fork", `{"id": "`+id+`-fork"}`)

	rig.Check(t, admin.DeleteActor(ctx, id))
	next := r.as(t, 1, r.token(t, client.Scope{Actor: id}, 0).Token)
	inherited, err := next.Secrets().List(ctx)
	rig.Check(t, err)
	rig.Equal(t, "the secrets that the next actor begins with", len(inherited), 0)
	expect(t, "404 not_found", next, "DELETE /v1/secrets/key", "")
	expect(t, forbidden, next, "DELETE /v1/secrets/key?owner=actor:"+id+"/"+early.Life, "")
	later, err := next.Secrets().Set(ctx, "key", "the next one's")
	rig.Check(t, err)

	fork, err := admin.Actor(ctx, id+"-fork")
	rig.Check(t, err)
	fork, err = admin.SetLimits(ctx, fork.ID, client.Limits{EgressHeaders: fork.EgressHeaders})
	rig.Check(t, err)
	if sends := fork.EgressHeaders[0]; sends.Owner != "actor:"+id || sends.Life != early.Life || sends.Life == later.Life {
		t.Errorf("the fork has the header %+v, and the secrets are %+v and %+v", sends, early, later)
	}
	err = next.CreateActorWithLimits(ctx, id, "probe", client.Limits{EgressHeaders: fork.EgressHeaders})
	rig.Equal(t, "a header with the earlier actor's secret", client.Code(err), client.Forbidden)

	left, err := admin.SecretsOf("deleted").List(ctx)
	rig.Check(t, err)
	left = slices.DeleteFunc(left, func(s client.Secret) bool { return s.Owner != "actor:"+id })
	if len(left) != 1 || left[0].Life != early.Life {
		t.Fatalf("the secrets of deleted actors are %+v", left)
	}
	rig.Check(t, admin.SecretsOf(early.Owner+"/"+early.Life).Delete(ctx, "key"))
}

func TestTheSnapshotOfAnActorsNameDoesNotPassToTheNext(t *testing.T) {
	t.Parallel()
	r := pair(t)
	admin := r.admin(t)
	for _, source := range []string{"", r.actor(t, "giver")} {
		id := rig.NewName("heir")
		name, from := `{"name": "`+id+`"}`, `{"template": "`+id+`"}`
		first := r.as(t, 1, r.token(t, client.Scope{Actor: id}, 0).Token)
		if source == "" {
			expect(t, "201", first, "PUT /v1/actors/"+id, `{"template": "probe"}`)
			expect(t, "201", first, "POST /v1/actors/"+id+"/snapshot", name)
		} else {
			expect(t, "201", admin, "POST /v1/actors/"+source+"/snapshot", name)
			expect(t, "201", first, "PUT /v1/actors/"+id, from)
		}
		expect(t, "204", first, "DELETE /v1/actors/"+id, "")

		next := r.as(t, 1, r.token(t, client.Scope{Actor: id}, 0).Token)
		expect(t, forbidden, next, "PUT /v1/actors/"+id, from)
		expect(t, forbidden, next, "POST /v1/actors", `{"template": "`+id+`", "ids": ["`+id+`"]}`)
		expect(t, forbidden, next, "DELETE /v1/templates/"+id, "")
		resp, err := r.Client(1).Do(t.Context(), http.MethodDelete, "/templates/"+id, rig.Header("X-API-Key: "+next.Token), nil)
		rig.Check(t, err)
		rig.Equal(t, "the status of E2B's API", resp.Status, http.StatusForbidden)

		// The admin still has it, and can give the next actor another of that name.
		expect(t, "201", admin, "PUT /v1/actors/"+id+"-copy", from)
		expect(t, "204", admin, "DELETE /v1/actors/"+id+"-copy", "")
		expect(t, "204", admin, "DELETE /v1/templates/"+id, "")
		expect(t, "201", admin, "POST /v1/actors/"+r.actor(t, "giver")+"/snapshot", name)
		expect(t, "201", next, "PUT /v1/actors/"+id, from)
	}
}
