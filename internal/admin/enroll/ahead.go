package enroll

import (
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// changeKinds are the kinds of object that may hold a confirmed change.
var changeKinds = []store.Kind{store.KindSegment, store.KindInterim, store.KindSnapshot}

// reportIfAhead tells the registry whether s has a part of the catalog that a rebuild went without. See storelist.Gap.
func reportIfAhead(ctx context.Context, s actor.StoreServer, join []string, keys *trust.Keys) error {
	objects, err := seaweed.ObjectsOnDisk(s.Dir)
	if err != nil {
		return err
	}
	reg, err := registry.Connect(ctx, join, keys, "", nil)
	if err != nil {
		return err
	}
	defer reg.Close()
	gaps, err := reg.Stores().Gaps(ctx)
	if err != nil || len(gaps) == 0 {
		return err
	}
	gaps = slices.DeleteFunc(gaps, func(gap storelist.Gap) bool { return slices.Contains(gap.Heard, s.Name) })
	for o := range objects {
		if storelist.InAGap(gaps, o.Number) && slices.Contains(changeKinds, o.Kind) {
			return reg.Stores().SetAhead(ctx, s, true)
		}
	}
	return reg.Stores().SetAhead(ctx, s, false)
}
