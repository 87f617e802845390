package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements. packsAtOnce keeps 1 Gbit/s busy if a put takes a quarter of a second.
const (
	checkpointsAtOnce = 16
	packsAtOnce       = 8
	// A call that fails is tried again for this long, which outlasts the restart of a server.
	retryFor = 30 * time.Second
)

// A copier copies checkpoints from one store to another, and each pack only once. It is safe for concurrent use.
type copier struct {
	from     store.Store
	to       store.Store // to is nil if the packs are only to be checked.
	key      *pack.Key
	progress *Progress
	// pace, if set, is called after each copy with its size. It may wait.
	pace func(ctx context.Context, bytes int) error
	// reread has a pack that the target has already read back, and replaced if it is damaged.
	reread bool
	// noteFlaw, if set, is called before the target is given a damaged pack, or is left with one.
	noteFlaw func(context.Context, actor.PackID) error
	// needsDisk has the copy fail if the source's disk gives no byte of a pack, as one does that is away.
	needsDisk bool

	turns   chan struct{} // turns has a value for each pack that is in RAM.
	flights singleflight.Group

	mu sync.Mutex
	// has lists the packs that the target has. Those that have been asked for are true.
	has map[actor.PackID]bool
	// doubted has the flawOf each pack that is treated as reread treats all.
	doubted map[store.Object]bool
	// verdicts has an entry for each pack that has been read. It is nil, or else the damage that no sound copy could mend.
	verdicts map[actor.PackID]error
	damaged  map[string]error
	// hasGuessed is set once some damage is only a read that the disk has kept failing. See givingUp.
	hasGuessed bool
}

func newCopier(from, to store.Store, key *pack.Key, p *Progress) *copier {
	return &copier{
		from: from, to: to, key: key, progress: p,
		turns: make(chan struct{}, packsAtOnce),
		has:   map[actor.PackID]bool{}, damaged: map[string]error{},
		doubted: map[store.Object]bool{}, verdicts: map[actor.PackID]error{},
	}
}

// copyAll copies some checkpoints, and counts them in the progress.
func (c *copier) copyAll(ctx context.Context, all []registry.Named) error {
	c.progress.Total.Add(int64(len(all)))
	return inParallel(ctx, all, checkpointsAtOnce, func(ctx context.Context, n registry.Named) error {
		defer c.progress.Done.Add(1)
		return c.copyCheckpoint(ctx, n)
	})
}

// copyCheckpoint copies all that can be read of a checkpoint. Damage is noted, and is no error.
func (c *copier) copyCheckpoint(ctx context.Context, n registry.Named) error {
	packs, err := c.packsOf(ctx, n.Root)
	if err != nil {
		return c.excuseDamage(n.What, err)
	}
	return c.copyPacks(ctx, n.What, packs)
}

// packsOf reads a manifest from the target if that has it, so that an actor which has not changed costs the source nothing.
func (c *copier) packsOf(ctx context.Context, root actor.Root) (packs []actor.PackID, err error) {
	if c.to != nil && c.lists(root.Pack) {
		if packs, err = checkpoint.Packs(ctx, c.to, c.key, root); err == nil {
			return packs, nil
		}
		c.doubt(flawOf(root.Pack))
	}
	err = patiently(ctx, func() error {
		packs, err = checkpoint.Packs(ctx, c.from, c.key, root)
		return err
	})
	return packs, err
}

func (c *copier) copyPacks(ctx context.Context, what string, packs []actor.PackID) error {
	return inParallel(ctx, packs, packsAtOnce, func(ctx context.Context, id actor.PackID) error {
		return c.excuseDamage(what, c.copyPack(ctx, id))
	})
}

func packsHolding(objects []store.Object) (packs []actor.PackID) {
	for _, o := range objects {
		packs = append(packs, o.ID())
	}
	return packs
}

// copyPack returns once the target has a pack. If the error wraps actor.ErrDamaged, the target has what could be read of it.
func (c *copier) copyPack(ctx context.Context, id actor.PackID) error {
	if settled, err := c.settled(id); settled {
		return err
	}
	_, err, _ := c.flights.Do(id.FileName(), func() (any, error) {
		if settled, err := c.settled(id); settled {
			return nil, err
		}
		err := c.transfer(ctx, id)
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			c.has[id] = true
		}
		if err == nil || errors.Is(err, actor.ErrDamaged) {
			c.verdicts[id] = err
		}
		return nil, err
	})
	return err
}

// settled reports whether a pack needs no more work, because it has been read, or the target's copy is trusted.
func (c *copier) settled(id actor.PackID) (_ bool, verdict error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if verdict, read := c.verdicts[id]; read {
		return true, verdict
	}
	_, listed := c.has[id]
	trusted := listed && !c.reread && !c.doubted[flawOf(id)]
	if trusted {
		c.has[id] = true
	}
	return trusted, nil
}

func (c *copier) lists(id actor.PackID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, listed := c.has[id]
	return listed
}

func (c *copier) doubt(flaws ...store.Object) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, flaw := range flaws {
		c.doubted[flaw] = true
	}
}

// transfer gives the target a sound copy of a pack. If there is none, the target keeps what it has, or else gets the damaged one.
func (c *copier) transfer(ctx context.Context, id actor.PackID) error {
	c.turns <- struct{}{}
	defer func() { <-c.turns }()
	listed := c.lists(id)
	if listed {
		if _, err := c.read(ctx, c.to, id); !isLost(err) {
			return err
		}
	}
	data, err := c.read(ctx, c.from, id)
	if isLost(err) && c.to != nil {
		return cmp.Or(c.keepDamaged(ctx, id, listed, err), err)
	}
	if err == nil && listed {
		id, err = c.makeWay(ctx, id)
	}
	if err != nil {
		return err
	}
	return c.put(ctx, id, data)
}

// makeWay deletes the target's damaged copy of a pack, and returns the name for a sound one.
// A file whose inode has rotted cannot be deleted, so a destination then gets the pack as a spare.
func (c *copier) makeWay(ctx context.Context, id actor.PackID) (actor.PackID, error) {
	_, err := c.to.Delete(ctx, id)
	if _, hasSpares := c.to.(spared); hasSpares && store.IsDiskFault(err) {
		id, _ = spareOf(id)
		_, err = c.to.Delete(ctx, id)
	}
	return id, err
}

// keepDamaged leaves the target with what there is of a pack that the source has lost.
func (c *copier) keepDamaged(ctx context.Context, id actor.PackID, listed bool, loss error) (err error) {
	var data []byte
	// An object is sealed as a whole, so no part of it is of use.
	if !listed && !store.IsObject(id) && errors.Is(loss, actor.ErrDamaged) {
		data, err = salvage(ctx, c.from, id)
		isBlank := !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
		if err == nil && isBlank && c.needsDisk && errors.Is(loss, store.ErrUnreadable) {
			return fmt.Errorf("no part of pack %s can be read: %w", id, errDiskAway)
		}
	}
	if c.noteFlaw != nil && (listed || data != nil) {
		err = c.noteFlaw(ctx, id)
	}
	if err != nil || data == nil {
		return err
	}
	return c.put(ctx, id, data)
}

// put gives a pack to the target, if there is one, and counts it.
func (c *copier) put(ctx context.Context, id actor.PackID, data []byte) error {
	if c.to != nil {
		if err := patiently(ctx, func() error { return c.to.Put(ctx, id, data) }); err != nil {
			return err
		}
	}
	c.progress.Bytes.Add(int64(len(data)))
	if c.pace == nil {
		return nil
	}
	return c.pace(ctx, len(data))
}

// read returns a whole pack, from a copy that is sound.
func (c *copier) read(ctx context.Context, st store.Store, id actor.PackID) (data []byte, err error) {
	err = patiently(ctx, func() error {
		data, err = st.Read(ctx, id, 0, -1, func(data []byte) error { return c.key.CheckWhole(id, data, store.IsObject(id)) })
		return err
	})
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("%w: %s", err, id)
	}
	return data, err
}

// excuseDamage notes an error that means damage, and returns any other.
func (c *copier) excuseDamage(what string, err error) error {
	if !isLost(err) {
		return err
	}
	c.noteDamage(what, err)
	return nil
}

func (c *copier) noteDamage(what string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.damaged[what] = err
	c.hasGuessed = c.hasGuessed || errors.Is(err, store.ErrUnreadable)
}

// takeDamagedFallbacks returns a Summary.LeftOut for some checkpoints. Those fallbacks then no longer count as damage.
func (c *copier) takeDamagedFallbacks(all []registry.Named) map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := map[string]string{}
	for _, n := range all {
		if err := c.damaged[n.What]; err != nil && n.IsFallback {
			taken[n.What] = err.Error()
			delete(c.damaged, n.What)
		}
	}
	return taken
}

// takeDamage returns a line for each checkpoint that could not be read whole since its last call.
func (c *copier) takeDamage() (lines []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for what, err := range c.damaged {
		lines = append(lines, fmt.Sprintf("%s: %v", what, err))
	}
	clear(c.damaged)
	slices.Sort(lines)
	return lines
}

func isLost(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, actor.ErrDamaged)
}

// givingUp takes a read that the disk has kept failing for damage, so that one bad sector does not cost a whole backup.
// That is a guess, which may replace a copy with a sound one, and must lead to no other deletion.
func givingUp(err error) error {
	if errors.Is(err, store.ErrUnreadable) {
		return fmt.Errorf("%w, or its disk is away: %w", actor.ErrDamaged, err)
	}
	return err
}

// patiently repeats a call to a store for retryFor, unless it fails for good.
func patiently(ctx context.Context, call func() error) error {
	began := time.Now()
	for pause := 100 * time.Millisecond; ; pause *= 2 {
		err := call()
		refusal, _ := errors.AsType[*actor.StoreError](err)
		isFinal := isLost(err) || errors.Is(err, store.ErrTaken) || refusal != nil && refusal.Cause == actor.StoreFull
		if !isFinal && time.Since(began) > retryFor {
			return givingUp(err)
		}
		if err == nil || isFinal || wait.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// inParallel calls do for each item, for so many at a time. It stops at the first error.
func inParallel[T any](ctx context.Context, items []T, atOnce int, do func(context.Context, T) error) error {
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(atOnce)
	for _, item := range items {
		if working.Err() != nil {
			break
		}
		work.Go(func() error { return do(working, item) })
	}
	return cmp.Or(work.Wait(), context.Cause(ctx))
}
