package registry_test

import (
	"context"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

// A client whose call to make a template was left unconfirmed takes "it exists" to mean that the call has worked.
func TestARepeatConfirmsNothingBeforeTheCatalogHasIt(t *testing.T) {
	t.Parallel()
	server := registrytest.Start(t)
	reg := server.Connect(t)
	resume := server.StartCatalog(t).Stall()
	builder := actor.Holder{Node: "builder", Boot: 1}
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		t.Cleanup(cancel)
		return ctx
	}

	uid, err := reg.Templates().Begin(t.Context(), "t", builder)
	if err != nil {
		t.Fatal(err)
	}
	if err := reg.Templates().Commit(t.Context(), actor.Template{Name: "t", UID: uid}, nil); actor.CodeOf(err) != actor.Unconfirmed {
		t.Fatalf("while the store refuses the catalog, a new template gave %v", err)
	}
	if _, err := reg.Templates().Begin(briefly(), "t", builder); err == nil || actor.CodeOf(err) == actor.Conflict {
		t.Errorf("while the store refuses the catalog, its repeat gave %v", err)
	}
	resume()
	if _, err := reg.Templates().Begin(t.Context(), "t", builder); actor.CodeOf(err) != actor.Conflict {
		t.Errorf("once the catalog has the template, a repeat gave %v", err)
	}
}
