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

// A trial has no worker, and the node does not count its memory. So few run at once, and the wait for a turn, in which
// the actor answers nothing, has a limit. Both are judgements.
const (
	trialsAtOnce  = 2
	mostTrialWait = time.Minute
)

var _ node.Rebaser = (*Runtime)(nil)

// SaveRebased implements node.Rebaser.
func (rt *Runtime) SaveRebased(ctx context.Context, halted node.Cut, r node.Rebase) (actor.Root, []actor.PackID, error) {
	c := halted.(cut)
	c.Lent = r.Lent
	spec := r.After.SnapshotSpec(r.To)
	saved, err := c.Cut.SaveRebased(ctx, r.Before.Fence, r.To.Root, func(disk *checkpoint.Space) error {
		return rt.copyKept(ctx, r, disk, spec.Disk)
	})
	if err == nil {
		err = rt.tryBoot(ctx, r, saved.Root, spec)
	}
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
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	for _, name := range kept {
		fd, err := unix.Openat2(int(root.Fd()), path.Dir(name), how)
		if err == unix.ELOOP {
			return actor.Errorf(actor.Conflict, "%.200q cannot be kept, since the new template has a link on the way to it: "+
				"first move the files to where that leads", name)
		}
		if err != nil {
			return err
		}
		unix.Close(fd)
	}
	return nil
}

type progressWriter struct {
	ctx context.Context
	io.Writer
}

func (w progressWriter) Write(p []byte) (int, error) {
	wait.NoteProgress(w.ctx)
	return w.Writer.Write(p)
}

// tryBoot returns nil once the command of spec has listened, on a copy of a checkpoint's files. The copy is thrown away.
func (rt *Runtime) tryBoot(ctx context.Context, r node.Rebase, root actor.Root, spec actor.Spec) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() { // A boot has limits of its own.
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			wait.NoteProgress(ctx)
		}
	}()
	if err := rt.awaitTrialTurn(ctx); err != nil {
		return err
	}
	defer rt.endTrialTurn()
	ctx, cancel := context.WithTimeout(ctx, maxBootTimeout)
	defer cancel()
	image, err := rt.Engine.Open(ctx, r.Before.UID, root)
	if err != nil {
		return err
	}
	if spec.Privileged && rt.TenantOf != nil {
		rt.awaitTenant(ctx, r.Before.ID)
		spec.Privileged = rt.TenantOf(r.Before.ID).MayBePrivileged()
	}
	output := new(guestlog.Buffer)
	inst, err := rt.start(ctx, image, spec, output, startOptions{gate: r.Gate})
	if err == nil {
		err = awaitListening(ctx, inst)
		inst.Close() // This waits for the last of the guest's output.
	}
	if err == nil || ctx.Err() == context.Canceled {
		return ctx.Err()
	}
	return actor.Errorf(actor.Conflict, "the command did not start on the new files: %v%s", err, lastOutput(output))
}

func (rt *Runtime) awaitTrialTurn(ctx context.Context) error {
	rt.trialsOnce.Do(func() { rt.trials = make(chan struct{}, trialsAtOnce) })
	select {
	case rt.trials <- struct{}{}:
		return nil
	case <-time.After(mostTrialWait):
		return actor.Errorf(actor.Overloaded, "its node is trying other actors' new templates: try again")
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (rt *Runtime) endTrialTurn() { <-rt.trials }
