package registry

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// beginE2BBuild returns the id of a build of "app" on ann, and the call that publishes it.
func beginE2BBuild(ctx context.Context, r *Registry) (id string, publish func() error) {
	id = must(r.TemplateBuilds().BeginLog(ctx, []byte("request"), time.Now()))
	return id, func() error {
		uid := must(r.Templates().BeginReplacement(ctx, "app", ann, anyTemplate))
		built := actor.Template{Name: "app", UID: uid, Root: rootAt(uid, 0, 0), Provenance: actor.Provenance{E2BBuild: id}}
		return r.Templates().Publish(ctx, built, Publication{MayReplace: anyTemplate})
	}
}

func TestABuildThatWasGivenUpPublishesNothingWhenItsNodeReturns(t *testing.T) {
	r, ctx := start(t)
	session := join(t, r, ann)
	id, publish := beginE2BBuild(ctx, r)
	equal(t, "the fate under a lease", must(r.TemplateBuilds().Settle(ctx, id, ann)), BuildGoesOn)
	expire(t, session)
	equal(t, "the fate with no lease", must(r.TemplateBuilds().Settle(ctx, id, ann)), BuildGivenUp)
	join(t, r, ann)
	newer := rebuild(ctx, r, "app")
	equal(t, "the fate after the node's return", must(r.TemplateBuilds().Settle(ctx, id, ann)), BuildGivenUp)
	equal(t, "the late publication's code", actor.CodeOf(publish()), actor.Conflict)
	equal(t, "the template with the name", must(r.Templates().Get(ctx, "app")).UID, newer.UID)
	equal(t, "the number of the log's entries", len(must(r.TemplateBuilds().Log(ctx, id))), 1)
}

func TestABuildThatHasPublishedIsNotGivenUpWithItsNode(t *testing.T) {
	r, ctx := start(t)
	session := join(t, r, ann)
	id, publish := beginE2BBuild(ctx, r)
	check(publish())
	expire(t, session)
	equal(t, "the fate", must(r.TemplateBuilds().Settle(ctx, id, ann)), BuildPublished)
}
