package instance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/support/wait"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

var (
	_ node.Rebaser    = (*Runtime)(nil)
	_ node.FileFinder = (*instance)(nil)
)

// SaveRebased implements node.Rebaser.
func (rt *Runtime) SaveRebased(ctx context.Context, halted node.Cut, r node.Rebase) (actor.Root, []actor.PackID, error) {
	c := halted.(cut)
	c.Lent = r.Lent
	spec := r.After.SnapshotSpec(r.To)
	copyKept := func(disk *checkpoint.Space) error { return rt.copyKept(ctx, r, disk, spec.Disk) }
	try := func(image *checkpoint.Image, root actor.Root, keep func(*checkpoint.Cut) error) error {
		return rt.try(ctx, r, image, root, keep)
	}
	saved, err := c.Cut.SaveRebased(ctx, r.Before.Fence, r.To.Root, copyKept, try)
	return saved.Root, saved.Dropped, err
}

// copyKept copies the paths that a rebase keeps from the actor's head to a disk that has its new template's files.
func (rt *Runtime) copyKept(ctx context.Context, r node.Rebase, disk *checkpoint.Space, size int64) error {
	from, what := startOf(r.Before, r.From)
	head, err := rt.Engine.Open(ctx, r.Before.UID, from)
	if err != nil {
		return fmt.Errorf("open %s: %w", what, err)
	}
	defer head.Close()
	defer context.AfterFunc(ctx, head.Close)() // Nothing else ends a volume's reads.
	old, err := rt.Volumes.AttachReadOnly(head.Disk, r.Before.Spec(r.From).Disk)
	if err != nil {
		return err
	}
	defer old.Close()

	tar, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		folder := fmt.Sprintf("/proc/self/fd/%d", old.Root.Fd())
		err := rt.WriteKept(ctx, progressWriter{ctx, w}, folder, r.Keep, []string{protocol.DefaultsFile})
		w.CloseWithError(err)
		written <- err
	}()
	err = rt.Volumes.Extend(ctx, disk, size, tar, func(root *os.File) error { return checkNoLinkAbove(root, r.Keep) }, dropOldWorkdir)
	tar.Close()
	if unread := <-written; !errors.Is(unread, io.ErrClosedPipe) {
		err = cmp.Or(unread, err)
	}
	return cmp.Or(old.Err(), err)
}

// checkNoLinkAbove refuses a kept path that one of the new template's symlinks has led elsewhere. It would be merged
// with the template's files there, and another kept path could replace it.
func checkNoLinkAbove(root *os.File, kept []string) error {
	for _, name := range kept {
		err := findWithoutLinks(root, path.Dir(name), unix.O_DIRECTORY)
		if err == unix.ELOOP {
			return actor.Errorf(actor.Conflict, "%.200q cannot be kept, since the new template has a link on the way to it: "+
				"first move the files to where that leads", name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckKept implements node.FileFinder.
func (inst *instance) CheckKept(paths []string) error {
	for _, name := range paths {
		if findWithoutLinks(inst.volume.Root, name, unix.O_NOFOLLOW) == unix.ENOENT {
			return actor.Errorf(actor.Conflict, "the actor has no %.200q", name)
		}
	}
	return nil
}

// findWithoutLinks returns the error with which a path below root is opened, if no link may lead there. root may be closed meanwhile.
func findWithoutLinks(root *os.File, name string, flags uint64) error {
	raw, err := root.SyscallConn()
	if err != nil {
		return err
	}
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC | flags, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	closed := raw.Control(func(folder uintptr) {
		var fd int
		if fd, err = unix.Openat2(int(folder), name, how); err == nil {
			unix.Close(fd)
		}
	})
	return cmp.Or(closed, err)
}

type progressWriter struct {
	ctx context.Context
	io.Writer
}

func (w progressWriter) Write(p []byte) (int, error) {
	wait.NoteProgress(w.ctx)
	return w.Writer.Write(p)
}

// try returns nil once the guest of a trial has passed. It takes over image, and calls keep if that guest's files must be kept.
func (rt *Runtime) try(ctx context.Context, r node.Rebase, image *checkpoint.Image, root actor.Root,
	keep func(*checkpoint.Cut) error) error {
	booting, stop := context.WithTimeout(ctx, maxBootTimeout)
	defer stop()
	go func() { // A boot has limits of its own.
		for wait.Sleep(booting, 100*time.Millisecond) == nil {
			wait.NoteProgress(ctx)
		}
	}()
	output := new(guestlog.Buffer)
	failed := func(err error) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return actor.Errorf(actor.Conflict, "the command did not start on the new files: %v%s", err, lastOutput(output))
	}
	guest, err := r.Trial.Boot(root, func(rec actor.Record, gate node.Gate) (node.Instance, error) {
		return rt.startOpened(booting, image, output, rec, r.To, startOptions{gate: gate})
	})
	if err != nil {
		return failed(err)
	}
	go func() {
		select {
		case <-r.Trial.Held():
			stop()
		case <-booting.Done():
		}
	}()
	err = awaitListening(booting, guest.(*instance))
	wasHeld := errors.Is(err, context.Canceled) && ctx.Err() == nil
	stop()
	shown := r.Trial.End()
	if err != nil && !wasHeld {
		guest.Close() // This waits for the last of the guest's output.
		return failed(err)
	}
	defer guest.Close()
	if !shown {
		return nil
	}
	files, err := guest.Cut()
	if err != nil {
		return err
	}
	return keep(files.(cut).Cut)
}
