package store

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
)

// CheckFormat returns an error that wraps actor.ErrTooNew if a store's objects say that a later format has written to it.
func CheckFormat(objects []Object) error {
	var latest uint64
	for _, o := range objects {
		if o.Kind == KindFormat {
			latest = max(latest, o.Number)
		}
	}
	return actor.CheckFormat("the store", latest)
}

// MarkFormat records that the store may hold data of the format that this process writes.
func MarkFormat(ctx context.Context, st Store) error {
	marker := Object{Kind: KindFormat, Number: actor.WrittenFormat()}
	if has, err := HasObject(ctx, st, marker); has || err != nil {
		return err
	}
	return PutObject(ctx, st, marker, nil)
}
