package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// ErrNoQuorum means that most members wait for a quorum of the others to readmit them.
// That is how it ends if their folders were copied one after another.
var ErrNoQuorum = errors.New("two of the registry's members have old disks, so they can never form a quorum")

// setAsidePrefix begins the name of a folder that has what a member had before it was started empty.
const setAsidePrefix = "set-aside-"

// strandedPoll is how often a start looks whether its wait for the members is hopeless.
const strandedPoll = time.Second

// startStoreAndCatchUp starts the store's servers, within starting, and calls CatchUp. Both may wait for the registry, since a
// server that has moved must enrol. If the members can never serve, it starts them all empty, and begins again.
func (r *run) startStoreAndCatchUp(ctx, starting context.Context) error {
	both := func(ctx, starting context.Context) error {
		if err := r.startRole(starting, RoleStore); err != nil || r.CatchUp == nil {
			return err
		}
		if r.layout.Growing {
			return r.grow(ctx)
		}
		return r.CatchUp(ctx, r.Config, r.keys, r.processes)
	}
	watched, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watchedStart, stopStart := context.WithCancel(starting)
	defer stopStart()
	context.AfterFunc(watched, stopStart)
	members := Info{Processes: r.processes}.Role(RoleRegistry)
	go func() { stop(r.awaitStranded(watched, members)) }()
	err := both(watched, watchedStart)
	if err == nil || !errors.Is(context.Cause(watched), ErrNoQuorum) {
		return err
	}

	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.checkCatalogAlone(ctx, starting); err != nil {
		return fmt.Errorf("%v, and the store cannot rebuild the registry: %w", ErrNoQuorum, err)
	}
	aside := setAsidePrefix + time.Now().UTC().Format("20060102-150405.000")
	r.Log.Warn("starting the registry's members empty, and keeping what each had", "reason", ErrNoQuorum, "in", aside)
	if err := r.killRole(RoleRegistry); err != nil {
		return err
	}
	isMember := func(p Process) bool { return p.Role == RoleRegistry }
	if err := r.forEachInParallel(isMember, func(p Process) error { return setAside(p, aside) }); err != nil {
		return fmt.Errorf("set a member's data aside: %w", err)
	}
	if err := r.startRole(starting, RoleRegistry); err != nil {
		return err
	}
	return both(ctx, starting)
}

// awaitStranded returns ErrNoQuorum once that is so. Otherwise it returns only when ctx ends.
func (r *run) awaitStranded(ctx context.Context, members []Process) error {
	for wait.Sleep(ctx, strandedPoll) == nil {
		stranded := 0
		for _, p := range members {
			if r.Stranded != nil && r.Stranded(p.Dir) {
				stranded++
			}
		}
		if stranded > len(members)/2 {
			return ErrNoQuorum
		}
	}
	return ctx.Err()
}

// checkCatalogAlone calls CheckCatalog while the store's servers run without enrolling. It leaves them stopped.
func (r *run) checkCatalogAlone(ctx, starting context.Context) error {
	if err := r.killRole(RoleStore); err != nil {
		return err
	}
	if err := r.startRole(starting, RoleStore, "--enrol=false"); err != nil {
		return err
	}
	if err := r.CheckCatalog(ctx, r.Config, r.keys, r.processes); err != nil {
		return err
	}
	return r.killRole(RoleStore)
}

// killRole kills every process that has a role, and forgets it, so that await does not take its end for a failure.
func (r *run) killRole(role string) error {
	if err := r.forEachInParallel(func(p Process) bool { return p.Role == role }, r.kill); err != nil {
		return err
	}
	for _, p := range (Info{Processes: r.processes}).Role(role) {
		delete(r.children, p.Name)
	}
	return nil
}

// setAside moves a member's data to a folder inside its own, which may be a mount. If it is interrupted, the member
// is left with its counters and no log, and so takes its disk for an old one.
func setAside(p Process, name string) error {
	entries, err := os.ReadDir(p.Dir)
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(p.Dir, name), 0o700); err != nil {
		return err
	}
	for _, e := range entries {
		path := filepath.Join(p.Dir, e.Name())
		if path == p.Log() || strings.HasPrefix(e.Name(), setAsidePrefix) {
			continue
		}
		if err := renameDurably(path, filepath.Join(p.Dir, name, e.Name())); err != nil {
			return err
		}
	}
	return nil
}
