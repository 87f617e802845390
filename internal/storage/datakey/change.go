package datakey

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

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
	var atStart, atEnd []store.Object
	var earlier []uint32
	err := retry(ctx, log, func() (err error) {
		key, err = Load(ctx, st, oldKeys)
		if errors.Is(err, ErrWrongSecret) { // An earlier call may have erased the old wrapping.
			key, err = Load(ctx, st, newKeys)
		}
		if err == nil {
			atStart, err = st.Objects(ctx)
		}
		if err == nil {
			earlier, err = earlierSecrets(ctx, st, atStart, key, before, after)
		}
		return err
	})
	var generation uint32
	if err == nil {
		generation, err = nextGeneration(atStart, key, before, after)
	}
	if err == nil {
		err = retry(ctx, log, func() (err error) {
			if err := rewrap(ctx, st, key, before, after, generation, earlier); err != nil {
				return err
			}
			atEnd, err = st.Objects(ctx)
			return err
		})
	}
	if err == nil {
		err = checkOutcome(atStart, atEnd, key, before, after, log)
	}
	if err != nil {
		return fmt.Errorf("change the join secret: %w", err)
	}
	return nil
}

// nextGeneration returns a generation above that of every wrapping among the objects that is under these secrets.
func nextGeneration(objects []store.Object, key *pack.Key, wrappers ...wrapper) (next uint32, err error) {
	for _, w := range wrappers {
		for _, o := range w.wrappingsOf(key, objects) {
			next = max(next, w.generationOf(o)+1)
		}
	}
	switch next {
	case 0: // The wrapping that gave us the key has been erased since.
		return 0, errOvertaken
	case generations:
		return 0, errNoGenerations
	}
	return next, nil
}

// rewrap stores one generation of the key under the new secret, and then erases the lower generations under both secrets.
func rewrap(ctx context.Context, st Store, key *pack.Key, before, after wrapper, generation uint32, earlier []uint32) error {
	own := after.wrapping(key, generation)
	if err := after.putAs(ctx, st, own, key, earlier...); err != nil {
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
	return st.EraseObjects(ctx, func(o store.Object) bool {
		if o.Kind == store.KindKey && o.DataKeyID() == own.DataKeyID() {
			return before.generationOf(o) < generation || after.generationOf(o) < generation
		}
		return before.owns(o)
	})
}

// checkOutcome compares the store's objects at the start of a change and at its end. After a success the operator destroys
// every other secret, so the new one must open the store, and no other change may have come between.
//
// It warns of what a change to a third secret left when it was given up. That is not erased, because the change may still
// be running, and may have erased every other wrapping.
func checkOutcome(atStart, atEnd []store.Object, key *pack.Key, before, after wrapper, log *slog.Logger) error {
	if len(after.wrappingsOf(key, atEnd)) == 0 {
		return errOvertaken
	}
	var leftOver []store.Object
	for _, o := range atEnd {
		if o.Kind != store.KindKey || o.DataKeyID() != after.wrapping(key, 0).DataKeyID() || after.owns(o) {
			continue
		}
		if before.owns(o) || !slices.Contains(atStart, o) {
			return errOvertaken
		}
		leftOver = append(leftOver, o)
	}
	for _, o := range leftOver {
		log.Warn("the secret of a change that was given up still opens the data key: destroy that secret", "object", o)
	}
	return nil
}
