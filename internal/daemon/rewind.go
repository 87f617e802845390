package daemon

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// proveRewind is api.Config.ProveRewind.
func (d *daemon) proveRewind(ctx context.Context, to actor.Rewind, head actor.Root) error {
	restorable, err := d.canRestore(ctx, to.Build)
	if err != nil {
		return err
	}
	if !restorable {
		return actor.Errorf(actor.Conflict, "the actor stays as it is, since that checkpoint's memory needs sandbox build %.40q, "+
			"which this cluster lacks or has retired: copy that folder into bin/sandbox, or run `torpor build unretire`", to.Build)
	}
	return checkpoint.VerifyInPlaceOf(ctx, d.tiered, d.packKey, to.Root, head)
}

// canRestore reports whether memory that needs a sandbox build can be restored in this cluster.
func (d *daemon) canRestore(ctx context.Context, build string) (bool, error) {
	if build == "" {
		return true, nil
	}
	if retired, err := d.registry.SandboxBuilds().IsRetired(ctx, build); retired || err != nil {
		return false, err
	}
	if rt, ok := d.nodeRuntime.(fetchingRuntime); ok {
		return rt.FetchBuild(ctx, build)
	}
	return true, nil // A runtime that stands in for the sandbox needs no build.
}
