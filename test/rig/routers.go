package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// LinkRouter restarts a lone router from a link to Program, as systemd starts one from /opt/torpor. ReplaceRouter needs that.
func LinkRouter(ctx context.Context, c *localcluster.Running, name string) error {
	p, _ := c.Info().Process(name)
	link := filepath.Join(p.Dir, "torpor")
	stopped := errors.Join(p.Signal(syscall.SIGTERM), p.Wait(ctx))
	return errors.Join(stopped, os.Symlink(Program, link), c.SetProgram(name, link), c.Restart(name), c.Ready(ctx, name))
}

// Relink points a router's link at a program, and tells the router to replace itself. It returns the process that it has told.
func Relink(c *localcluster.Running, name, program string) (localcluster.Process, error) {
	p, _ := c.Info().Process(name)
	return p, errors.Join(os.Remove(p.Argv[0]), os.Symlink(program, p.Argv[0]), p.Signal(syscall.SIGHUP))
}

// ReplaceRouter is Relink, and returns once a process of that program serves.
func ReplaceRouter(ctx context.Context, c *localcluster.Running, name, program string) (old localcluster.Process, err error) {
	if old, err = Relink(c, name, program); err != nil {
		return old, err
	}
	for wait.Sleep(ctx, 20*time.Millisecond) == nil {
		if now, _ := c.Info().Process(name); now.PID != old.PID {
			if runs, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", now.PID)); runs != program {
				return old, fmt.Errorf("%s now runs %q, and not %s", name, runs, program)
			}
			return old, nil
		}
	}
	return old, fmt.Errorf("wait for %s to be replaced: %w", name, ctx.Err())
}
