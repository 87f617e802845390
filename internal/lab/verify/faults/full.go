package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// keepFull is fill, but it also takes whatever space is freed later, a store's ballast too.
var keepFull = faultType{kind: "keep-full", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	if err := fill.do(ctx, in, p); err != nil {
		return err
	}
	filling, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for filling.Err() == nil {
			_ = shrink(p.Dir, 0) // it fails if the disk's use has just grown
			wait.Sleep(filling, 5*time.Millisecond)
		}
	}()
	in.onHeal(p, func(context.Context) error {
		cancel()
		<-stopped
		return resize(p.Dir, normalDiskSize)
	})
	return nil
}, undo: runRegisteredUndo}

// fillMachine takes the last byte of the one disk that the whole cluster is on. It is undone only by deleting
// actors: the disk gets its size back once the cluster has recovered without it. The process that it is aimed at does not matter.
var fillMachine = faultType{kind: "fill-machine", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	// Each actor takes 24 MiB with its copies. Together they are about twice the disk's reserve and the ballast.
	const spareActors = 12
	// The caches give way first. This much is left meanwhile, or the servers would give up their ballast, and we would take that too.
	const whileCachesShrink = 64 << 20

	dir := in.Cluster.Dir()
	deleteSpares, err := in.Canary.AddSpares(ctx, spareActors)
	if err != nil {
		return err
	}
	in.onHeal(p, func(ctx context.Context) error {
		return errors.Join(in.recoverByDeleting(ctx, deleteSpares), resize(dir, normalDiskSize))
	})
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for ctx.Err() == nil {
		cached, _ := filepath.Glob(filepath.Join(dir, "*", "cache", "packs", "*")) // the pattern is well formed
		if len(cached) > 0 {
			_ = shrink(dir, whileCachesShrink) // it is tried again
		} else if shrink(dir, 0) == nil {
			return nil
		}
		wait.Sleep(ctx, 5*time.Millisecond)
	}
	return fmt.Errorf("the caches did not give way: %w", ctx.Err())
}, undo: runRegisteredUndo}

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
