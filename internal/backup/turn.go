package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A prune would delete the packs of a backup that is under way. So each first puts an empty object, its turn, and then looks for one of
// the other purpose. Of two that overlap, at least one sees the other. A turn's number is the time in nanoseconds over 4, with
// the purpose as its lowest bit.
type purpose uint64

const (
	toCreate purpose = iota
	toPrune
)

// A turn is put again every renewEvery. That of a process which has died counts for turnLasts. Both are judgements.
const (
	renewEvery = time.Minute
	turnLasts  = 10 * time.Minute
)

func newTurn(p purpose, now time.Time) store.Object {
	return store.Object{Kind: kindTurn, Number: uint64(now.UnixNano()/4)&^1 | uint64(p)}
}

// takeTurn fails if a call of the other purpose is under way. It calls lose if it cannot keep the turn. The caller must call end.
func (d Destination) takeTurn(ctx context.Context, p purpose, lose context.CancelCauseFunc) (end func(), _ error) {
	end, err := d.keepTurn(ctx, p, lose)
	if err != nil {
		return nil, err
	}
	if err := d.checkAlone(ctx, p); err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// readersWait is how long a restore waits for its turn to be stored. It is a judgement.
const readersWait = 3 * time.Second

// keepPrunesOut takes a backup's turn for a restore. That must go on even if it may not write, or if a killed prune has left its turn.
func (d Destination) keepPrunesOut(ctx context.Context) (end func()) {
	ctx, stop := context.WithCancel(ctx)
	waiting, stored := context.WithTimeout(ctx, readersWait)
	var keeper sync.WaitGroup
	keeper.Go(func() {
		endTurn, err := d.keepTurn(ctx, toCreate, func(error) {})
		stored()
		if err == nil {
			<-ctx.Done()
			endTurn()
		}
	})
	<-waiting.Done()
	return func() {
		stop()
		keeper.Wait()
	}
}

// keepTurn is takeTurn, but it looks for no other turn.
func (d Destination) keepTurn(ctx context.Context, p purpose, lose context.CancelCauseFunc) (end func(), _ error) {
	var own store.Object
	renew := func() error {
		last := own
		own = newTurn(p, time.Now())
		if last.Kind != 0 && ageOf(last) > turnLasts/2 {
			return errors.New("this process has stood still for too long to be alone in the destination: run it again")
		}
		if err := patiently(ctx, func() error { return d.put(ctx, own, nil) }); err != nil || last.Kind == 0 {
			return err
		}
		return d.delete(ctx, []actor.PackID{last.ID()})
	}
	remove := func(ctx context.Context) error { return store.DeleteObject(ctx, d.Store, own) }
	if err := renew(); err != nil {
		tidy(ctx, remove)
		return nil, err
	}
	renewing, stop := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for wait.Sleep(renewing, renewEvery) == nil {
			if err := renew(); err != nil {
				lose(err)
			}
		}
	})
	return func() {
		stop()
		renewer.Wait()
		tidy(ctx, remove)
	}, nil
}

func ageOf(turn store.Object) time.Duration { return time.Since(time.Unix(0, int64(turn.Number)*4)) }

// checkAlone looks for a turn of the other purpose, and deletes those that have run out.
func (d Destination) checkAlone(ctx context.Context, p purpose) error {
	objects, err := d.Store.Objects(ctx)
	for _, o := range ofKinds(objects, kindTurn) {
		if age := ageOf(o); age > turnLasts {
			err = errors.Join(err, store.DeleteObject(ctx, d.Store, o))
		} else if purpose(o.Number&1) != p {
			return fmt.Errorf("a backup and a prune cannot run at once: try again when the other has ended, or in %v if it was killed",
				(turnLasts - age).Round(time.Second))
		}
	}
	return err
}
