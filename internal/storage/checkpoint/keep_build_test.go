package checkpoint

import (
	"context"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestNoCheckpointIsSavedBeforeTheStoreHasItsBuild(t *testing.T) {
	r := newRig(t, 0, 0)
	im := r.open(alice, actor.Root{})
	refusal := errors.New("the build cannot be put")
	var asked string
	im.engine.keepBuild = func(_ context.Context, build string) error {
		asked = build
		return refusal
	}
	im.SetKernel([]byte("kernel"), "build")
	if _, err := im.Cut().Save(t.Context(), 1); !errors.Is(err, refusal) || asked != "build" {
		t.Fatalf("the save asked for %q, and gave %v", asked, err)
	}

	refusal = nil
	saved, err := im.Cut().Save(t.Context(), 1)
	r.must(err)
	if state, _, err := r.open(alice, saved.Root).Kernel(t.Context()); string(state) != "kernel" {
		t.Errorf("the next save holds %q: %v", state, err)
	}
}
