package datakey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// ChangeSecret wraps the data key under a new join secret, and then erases all that the old one opens.
// At every moment one of the two opens the key, and a second call finishes what a first left undone.
// It waits for a store that cannot be reached, until ctx ends.
//
// Preconditions: no node runs, since a node would put the old wrapping back.
func ChangeSecret(ctx context.Context, st Store, oldKeys, newKeys *trust.Keys, log *slog.Logger) error {
	before := newWrapper(oldKeys)
	after := newWrapper(newKeys)
	if before.secretID == after.secretID {
		return errors.New("the new secret is the same as the old one: make another")
	}
	err := retry(ctx, log, func() error {
		key, err := Load(ctx, st, oldKeys)
		if errors.Is(err, ErrWrongSecret) { // An earlier call may have erased the old wrapping.
			key, err = Load(ctx, st, newKeys)
		}
		if err != nil {
			return err
		}
		// This is done even if the new wrapping is there, since an earlier call may have stored too few copies of it.
		if err := after.put(ctx, st, store.KindKey, key); err != nil {
			return err
		}
		stored, err := Load(ctx, st, newKeys)
		if err != nil {
			return err
		}
		if *stored != *key {
			return ErrTwoKeys
		}
		return st.EraseObjects(ctx, before.owns)
	})
	if err != nil {
		return fmt.Errorf("change the join secret: %w", err)
	}
	return warnOfOtherSecrets(ctx, st, after, log)
}

// warnOfOtherSecrets reports what a change to a third secret left when it was given up.
// It erases nothing, because that change may still be running, and may have erased every other wrapping.
func warnOfOtherSecrets(ctx context.Context, st Store, w wrapper, log *slog.Logger) error {
	objects, err := st.Objects(ctx)
	for _, o := range objects {
		if o.Kind == store.KindKey && !w.owns(o) {
			log.Warn("the secret of a change that was given up still opens the data key: destroy that secret", "object", o)
		}
	}
	return err
}
