package stock

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// sandbox runs one guest, once.
type sandbox struct {
	id   string
	link link
}

// Prepare replaces the sandbox with an empty one, so that a wake need not wait for it to be made.
// It drops this machine's copy of the image.
func (a *Actor) Prepare(ctx context.Context) error {
	if err := errors.Join(a.destroy(), a.clearStaging()); err != nil {
		return err
	}
	a.box = &sandbox{id: rand.Text()[:8]}
	if err := a.box.link.open(); err != nil {
		return fmt.Errorf("make the sandbox's network: %w", err)
	}
	type object = map[string]any
	spec, _ := json.Marshal(object{
		"ociVersion": "1.0.0",
		"process":    object{"args": a.cfg.Command, "cwd": "/", "env": []string{"PATH=/usr/local/bin:/usr/bin:/bin", "HOME=/root"}},
		"root":       object{"path": "root"},
		"linux": object{"namespaces": []object{{"type": "pid"}, {"type": "ipc"}, {"type": "uts"}, {"type": "mount"},
			{"type": "network", "path": a.box.link.guest.path()}}},
	})
	if err := os.WriteFile(filepath.Join(a.dir, "config.json"), spec, 0o600); err != nil {
		return err
	}
	return a.runsc(ctx, "create", "--bundle", a.dir)
}

func (a *Actor) destroy() error {
	if a.box == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err := a.runsc(ctx, "delete", "--force")
	a.box.link.close()
	a.box = nil
	return err
}

// runsc runs a command on the current sandbox.
func (a *Actor) runsc(ctx context.Context, args ...string) error {
	flags := []string{
		"--root", filepath.Join(a.ram(), "state"),
		"--overlay2=root:memory", // This puts the guest's files into its image.
		// The rest keep it from changing the host.
		"--ignore-cgroups", "--host-settings=ignore", "--gofer-network-namespace=new",
	}
	// The log is a file and not a pipe, because the sandbox inherits it.
	log, err := os.OpenFile(filepath.Join(a.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, a.cfg.Runsc, slices.Concat(flags, args, []string{a.box.id})...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A second Ctrl-C must not cut the clean-up short.
	if err := cmd.Run(); err != nil {
		said, _ := os.ReadFile(log.Name())
		return fmt.Errorf("runsc %s: %w\n%s", args[0], errors.Join(err, ctx.Err()), said[max(0, len(said)-2000):])
	}
	return nil
}
