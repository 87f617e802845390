package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// keepFull is fill, but it also takes whatever space is freed later, a store's ballast too.
var keepFull = faultType{kind: "keep-full", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	if err := fill.do(ctx, in, p); err != nil {
		return err
	}
	stopTaking := takeFreedRoom(ctx, p.Dir, 0)
	in.onHeal(p, func(context.Context) error {
		stopTaking()
		return resize(p.Dir, normalDiskSize)
	})
	return nil
}, undo: runRegisteredUndo}

// fillMachine takes the last byte of the one disk that the whole cluster is on. It is undone only by deleting
// actors: the disk gets its size back once the cluster has recovered without it. The process that it is aimed at does not matter.
var fillMachine = faultType{kind: "fill-machine", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	return in.fillMachine(ctx, p, in.Canary.AddSpares, in.recoverByDeleting)
}, undo: runRegisteredUndo}

// fillSmallMachine is fillMachine, but the disk stays small for a while after the deletions. It holds the load's live
// pages, and not all the pages that the load replaces.
var fillSmallMachine = faultType{kind: "fill-machine", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	return in.fillMachine(ctx, p, in.addSparesAtRest, in.recoverOnSmallDisk)
}, undo: runRegisteredUndo}

// whileRoomIsFreed is how much a fault leaves free while it takes the room that the cluster frees. It is too little for any
// save, and enough that the servers keep their ballast, which the fault would take too.
const whileRoomIsFreed = 48 << 20

// A recovery frees a full disk by calling deleteSpares, and checks the cluster.
type recovery func(ctx context.Context, deleteSpares func(context.Context) error) error

// A spareMaker is like the canary's AddSpares.
type spareMaker func(ctx context.Context, n int) (deleteAll func(context.Context) error, err error)

// addSparesAtRest adds the spares while the load rests, and then lets the load run for a fixed time. So the load has
// grown no more on a slow machine than on a fast one.
func (in *Injector) addSparesAtRest(ctx context.Context, n int) (deleteAll func(context.Context) error, err error) {
	const toGrow = 10 * time.Second
	resume := in.Canary.SuspendLoad()
	deleteAll, err = in.Canary.AddSpares(ctx, n)
	resume()
	wait.Sleep(ctx, toGrow)
	return deleteAll, err
}

func (in *Injector) fillMachine(ctx context.Context, p localcluster.Process, addSpares spareMaker, recoverBy recovery) error {
	// Each actor takes 24 MiB with its copies. Together they are about twice the disk's reserve and the ballast.
	const spareActors = 12

	dir := in.Cluster.Dir()
	deleteSpares, err := addSpares(ctx, spareActors)
	if err != nil {
		return err
	}
	stopTaking := func() {}
	in.onHeal(p, func(ctx context.Context) error {
		stopTaking()
		return errors.Join(recoverBy(ctx, deleteSpares), resize(dir, normalDiskSize))
	})
	filling, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for filling.Err() == nil {
		cached, _ := filepath.Glob(filepath.Join(dir, "*", "cache", "packs", "*")) // the pattern is well formed
		if len(cached) > 0 {
			_ = shrink(dir, whileRoomIsFreed) // it is tried again
		} else if shrink(dir, 0) == nil {
			// The packs that saves have dropped are still to be collected and vacuumed. That room would let saves go on.
			stopTaking = takeFreedRoom(ctx, dir, whileRoomIsFreed)
			return nil
		}
		wait.Sleep(filling, 5*time.Millisecond)
	}
	return fmt.Errorf("the caches did not give way: %w", filling.Err())
}

// takeFreedRoom keeps a disk from MountDisks from having more than so many bytes free, until stop is called.
func takeFreedRoom(ctx context.Context, dir string, free int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var taking sync.WaitGroup
	taking.Go(func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, 5*time.Millisecond) {
			if disk, err := diskroom.Of(dir); err == nil && disk.Free > free {
				_ = shrink(dir, free) // it fails if the disk's use has just grown
			}
		}
	})
	return func() {
		cancel()
		taking.Wait()
	}
}

// ErrFullUnderLoad means that `torpor ready` failed under the load, on a disk that has room for the load's live pages.
var ErrFullUnderLoad = fmt.Errorf("%w: the store has filled again under the load", checker.ErrRecovery)

// StayedFull returns ErrFullUnderLoad if that has happened. It does not end a scenario, whose other checks are still made.
func (in *Injector) StayedFull() error { return in.stayedFull }

// recoverOnSmallDisk is recoverByDeleting on a disk of 1,050 MiB. When the load has had time to fill that with replaced
// pages, it checks that the canary can still be saved, and that `torpor ready` still passes.
func (in *Injector) recoverOnSmallDisk(ctx context.Context, deleteSpares func(context.Context) error) error {
	const (
		smallDisk = 1050 << 20
		toRefill  = 30 * time.Second
	)
	err := in.recoverByDeleting(ctx, func(ctx context.Context) error {
		if err := deleteSpares(ctx); err != nil {
			return err
		}
		return in.resizeAsRoomIsFreed(ctx, smallDisk)
	})
	if err != nil {
		return err
	}
	wait.Sleep(ctx, toRefill)
	loaded, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	began := time.Now()
	for range 3 {
		if err := errors.Join(in.Canary.CallUntilAnswered(loaded, nil), in.Canary.Pause(loaded)); err != nil {
			return fmt.Errorf("%w: the store has filled again: %v", checker.ErrRecovery, err)
		}
	}
	in.Log.Info("saves still go on", "took", time.Since(began).Round(100*time.Millisecond))
	if err = in.awaitReady(loaded); err == nil {
		return nil
	}
	in.stayedFull = fmt.Errorf("%w: %v", ErrFullUnderLoad, err)

	// A store that is only busy is ready once the load rests. One with an actor that can never be saved is not.
	resume := in.Canary.SuspendLoad()
	defer resume()
	began = time.Now()
	if err := in.awaitReady(ctx); err != nil {
		return fmt.Errorf("%w: the store stays full without any load: %v", checker.ErrRecovery, err)
	}
	in.Log.Info("the cluster is ready without its load", "after", time.Since(began).Round(100*time.Millisecond))
	return nil
}

// resizeAsRoomIsFreed gives the cluster's one disk a size. If it holds more than that, the room that is freed is taken until
// the disk is small enough. The reserve and one pack's room are left, so that saves can go on cleaning.
func (in *Injector) resizeAsRoomIsFreed(ctx context.Context, size int64) error {
	dir := in.Cluster.Dir()
	for ; ctx.Err() == nil; wait.Sleep(ctx, 5*time.Millisecond) {
		disk, err := diskroom.Of(dir)
		if err != nil {
			return err
		}
		next := max(size, min(disk.Size, disk.Size-disk.Free+disk.Reserve()+store.UsualPack))
		// It fails if the disk's use has just grown.
		if resize(dir, fmt.Sprint("size=", next)) == nil && next == size {
			in.Log.Info("the disk has its size", "mib", size>>20, "used_mib", (disk.Size-disk.Free)>>20)
			return nil
		}
	}
	return fmt.Errorf("%w: the deletions did not free enough for a disk of %d MiB", checker.ErrRecovery, size>>20)
}

// recoverByDeleting checks that the canary is saved, and that `torpor ready` passes, within two minutes of the deletions.
func (in *Injector) recoverByDeleting(ctx context.Context, deleteSpares func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	began := time.Now()
	if err := deleteSpares(ctx); err != nil {
		return err
	}
	if err := in.Canary.Pause(ctx); err != nil {
		return err
	}
	if err := in.awaitReady(ctx); err != nil {
		return fmt.Errorf("%w: after the deletions: %v", checker.ErrRecovery, err)
	}
	in.Log.Info("the cluster has recovered by deletions", "after", time.Since(began).Round(100*time.Millisecond))
	return nil
}

// shrink leaves so many bytes free on a disk from MountDisks.
func shrink(dir string, free int64) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return err
	}
	return resize(dir, fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree+uint64(free/stat.Bsize)))
}

// onHeal notes how to undo a fault whose undo is runRegisteredUndo.
func (in *Injector) onHeal(p localcluster.Process, undo func(context.Context) error) {
	if in.undos == nil {
		in.undos = map[string]func(context.Context) error{}
	}
	in.undos[p.Name] = undo
}

func runRegisteredUndo(ctx context.Context, in *Injector, p localcluster.Process) error {
	undo := in.undos[p.Name]
	if undo == nil { // the fault failed before it had done anything
		return nil
	}
	delete(in.undos, p.Name)
	return undo(ctx)
}
