package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// ErrNoQuorum is how Config.CatchUp says that the members can never form a quorum, and that the store's catalog is whole.
var ErrNoQuorum = errors.New("two of the registry's members have old disks, so they can never form a quorum")

// setAsidePrefix begins the name of a folder that has what a member had before it was started empty.
const setAsidePrefix = "set-aside-"

// catchUp calls CatchUp. If the members can never serve, it starts them all empty, and calls it again.
func (r *run) catchUp(ctx context.Context) error {
	err := r.CatchUp(ctx, r.Config, r.keys, r.processes)
	if !errors.Is(err, ErrNoQuorum) {
		return err
	}
	aside := setAsidePrefix + time.Now().UTC().Format("20060102-150405.000")
	r.Log.Warn("starting the registry's members empty, and keeping what each had", "reason", err, "in", aside)
	isMember := func(p Process) bool { return p.Role == RoleRegistry }
	if err := r.forEachInParallel(isMember, r.kill); err != nil {
		return err
	}
	if err := r.forEachInParallel(isMember, func(p Process) error { return setAside(p, aside) }); err != nil {
		return fmt.Errorf("set a member's data aside: %w", err)
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := r.startRole(starting, RoleRegistry); err != nil {
		return err
	}
	return r.CatchUp(ctx, r.Config, r.keys, r.processes)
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
