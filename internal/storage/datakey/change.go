package datakey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

var (
	errOvertaken     = errors.New("another change of the secret has run meanwhile: keep every secret, and run the change that you want again")
	errNoGenerations = fmt.Errorf("a store's secret can be changed only %d times", generations-1)
)

// ChangeSecret wraps the data key under a new join secret, and then erases all that the old one opens.
// At every moment one of the two opens the key, and a second call finishes what a first left undone.
// It waits for a store that cannot be reached, until ctx ends.
//
// A store cannot delete on a condition, and a change may stall for any time while others run. So its wrapping gets a higher
// generation than any that it has seen, and it erases only lower ones. The highest wrapping is thus never erased.
//
// Preconditions: no node runs, since a node has the data key, and stops only when it next looks for its wrapping.
func ChangeSecret(ctx context.Context, st Store, oldKeys, newKeys *trust.Keys, log *slog.Logger) error {
	before := newWrapper(oldKeys)
	after := newWrapper(newKeys)
	if before.secretID-after.secretID < generations || after.secretID-before.secretID < generations {
		return errors.New("the new secret is the same as the old one, or would get the same name: make another")
	}
	var key *pack.Key
	var generation uint32
	err := retry(ctx, log, func() (err error) {
		key, err = Load(ctx, st, oldKeys)
		if errors.Is(err, ErrWrongSecret) { // An earlier call may have erased the old wrapping.
			key, err = Load(ctx, st, newKeys)
		}
		if err == nil {
			generation, err = nextGeneration(ctx, st, key, before, after)
		}
		return err
	})
	if err == nil {
		err = retry(ctx, log, func() error { return rewrap(ctx, st, key, before, after, generation) })
	}
	if err != nil {
		return fmt.Errorf("change the join secret: %w", err)
	}
	return warnOfOtherSecrets(ctx, st, after, key, log)
}

// nextGeneration returns a generation above that of every wrapping that the store has under these secrets.
func nextGeneration(ctx context.Context, st Store, key *pack.Key, wrappers ...wrapper) (next uint32, err error) {
	objects, err := st.Objects(ctx)
	if err != nil {
		return 0, err
	}
	for _, w := range wrappers {
		for _, o := range w.wrappingsOf(key, objects) {
			next = max(next, w.generationOf(o)+1)
		}
	}
	if next == generations {
		return 0, errNoGenerations
	}
	return next, nil
}

// rewrap stores one generation of the key under the new secret, and then erases the lower generations under both secrets.
func rewrap(ctx context.Context, st Store, key *pack.Key, before, after wrapper, generation uint32) error {
	own := after.wrapping(key, generation)
	if err := after.putAs(ctx, st, own, key); err != nil {
		return err
	}
	if _, err := after.read(ctx, st, own); err != nil {
		return err
	}
	stored, err := after.load(ctx, st)
	if err != nil {
		return err
	}
	if *stored != *key {
		return ErrTwoKeys
	}
	err = st.EraseObjects(ctx, func(o store.Object) bool {
		if o.Kind == store.KindKey && keyIDOf(o) == keyIDOf(own) {
			return before.generationOf(o) < generation || after.generationOf(o) < generation
		}
		return before.owns(o)
	})
	if err != nil {
		return err
	}

	// After a success the operator destroys the old secret, so the new one must be the one that opens the store.
	objects, err := st.Objects(ctx)
	if err != nil {
		return err
	}
	if len(before.wrappingsOf(key, objects)) > 0 || len(after.wrappingsOf(key, objects)) == 0 {
		return errOvertaken
	}
	return nil
}

// warnOfOtherSecrets reports what a change to a third secret left when it was given up.
// It erases nothing, because that change may still be running, and may have erased every other wrapping.
func warnOfOtherSecrets(ctx context.Context, st Store, w wrapper, key *pack.Key, log *slog.Logger) error {
	objects, err := st.Objects(ctx)
	own := w.object(store.KindKey, key.Name())
	for _, o := range objects {
		if o.Kind == store.KindKey && !w.owns(o) && keyIDOf(o) == keyIDOf(own) {
			log.Warn("the secret of a change that was given up still opens the data key: destroy that secret", "object", o)
		}
	}
	return err
}
