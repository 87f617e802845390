package datakey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// keepTimeout is as long as one call to a store may take.
const keepTimeout = time.Minute

// ChangeSecret wraps the data key under a new join secret, and then erases all that the old one opens.
// At every moment one of the two opens the key, and a second call finishes what a first left undone.
// It waits for a store that cannot be reached, until ctx ends.
//
// Preconditions: no node runs, since a node has the data key, and stops only when it next looks for its wrapping.
func ChangeSecret(ctx context.Context, st Store, oldKeys, newKeys *trust.Keys, log *slog.Logger) error {
	before := newWrapper(oldKeys)
	after := newWrapper(newKeys)
	if before.secretID == after.secretID {
		return errors.New("the new secret is the same as the old one: make another")
	}
	var key *pack.Key // key is kept between tries, since the store may have lost it meanwhile.
	err := retry(ctx, log, func() (err error) {
		if key == nil {
			key, err = Load(ctx, st, oldKeys)
		}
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
		erased := st.EraseObjects(ctx, before.owns)
		return errors.Join(erased, keepWrapping(ctx, st, after, key))
	})
	if err != nil {
		return fmt.Errorf("change the join secret: %w", err)
	}
	return warnOfOtherSecrets(ctx, st, after, key, log)
}

// keepWrapping puts the new wrapping back if it has gone. While a change stalls, a change back to the old secret may
// erase it, and the two would then leave no key at all. Only this process has the key by then, so this outlasts ctx.
func keepWrapping(ctx context.Context, st Store, w wrapper, key *pack.Key) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepTimeout)
	defer cancel()
	if _, err := w.read(ctx, st, w.object(store.KindKey, key.Name())); err == nil {
		return nil
	}
	return w.put(ctx, st, store.KindKey, key)
}

// warnOfOtherSecrets reports what a change to a third secret left when it was given up.
// It erases nothing, because that change may still be running, and may have erased every other wrapping.
func warnOfOtherSecrets(ctx context.Context, st Store, w wrapper, key *pack.Key, log *slog.Logger) error {
	objects, err := st.Objects(ctx)
	own := w.object(store.KindKey, key.Name())
	for _, o := range objects {
		if o.Kind == store.KindKey && o != own && keyIDOf(o) == keyIDOf(own) {
			log.Warn("the secret of a change that was given up still opens the data key: destroy that secret", "object", o)
		}
	}
	return err
}
