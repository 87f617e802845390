package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/store/seaweed"
)

const (
	// nodePatience covers the last checkpoint of every actor.
	nodePatience = 3 * time.Minute
	// The registry and the store have synced all that they acknowledged, so killing them loses nothing.
	serverPatience = 10 * time.Second
	killPatience   = 30 * time.Second
)

// stop ends every process and cleans up. Nodes go first, since their last checkpoints need the rest.
func (r *run) stop() error {
	for _, p := range r.processes {
		r.signal(p, syscall.SIGCONT)
	}
	r.revive(RoleRegistry, registryMembers/2+1)
	r.revive(RoleStore, minStores-1)
	isNode := func(p Process) bool { return p.Role == RoleNode }
	return errors.Join(
		r.each(isNode, r.stopNode),
		r.each(func(p Process) bool { return !isNode(p) }, func(p Process) error {
			if p.Role == RoleStore {
				defer seaweed.Sweep(p.Addr)
			}
			if r.end(p, syscall.SIGTERM, serverPatience) {
				return nil
			}
			return r.kill(p)
		}),
		r.layout.removeNetwork(r.Dir),
	)
}

// revive restarts a role's dead processes, if live nodes could not save their actors without them.
func (r *run) revive(role string, needed int) {
	info := Info{Processes: r.processes}
	dead := slices.DeleteFunc(info.Role(role), Process.Alive)
	if len(info.Role(role))-len(dead) >= needed || !slices.ContainsFunc(info.Role(RoleNode), Process.Alive) {
		return
	}
	for _, p := range dead {
		c, err := p.start()
		if err != nil {
			r.Log.Warn("cannot start a process that the last checkpoints need", "process", p.Name, "error", err)
			continue
		}
		r.Log.Info("started a process that the last checkpoints need", "process", p.Name)
		r.children[p.Name] = c
	}
}

func (r *run) each(match func(Process) bool, do func(Process) error) error {
	errs := make([]error, len(r.processes))
	var wg sync.WaitGroup
	for i, p := range r.processes {
		if match(p) {
			wg.Go(func() { errs[i] = do(p) })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}

func (r *run) stopNode(p Process) (err error) {
	c := r.children[p.Name]
	ours := c != nil && !c.hasExited()
	if !r.end(p, syscall.SIGTERM, nodePatience) {
		err = fmt.Errorf("%s did not stop within %s, so its actors will resume from their last checkpoints: see %s", p.Name, nodePatience, p.Log())
		if killErr := r.kill(p); killErr != nil {
			return errors.Join(err, killErr)
		}
	} else if ours && c.failed() {
		err = fmt.Errorf("%s did not stop cleanly. %s ends:\n%s", p.Name, p.Log(), tail(p.Log()))
	}
	if _, statErr := os.Stat(p.Dir); statErr == nil {
		if cleanErr := r.Clean(p.Dir); cleanErr != nil {
			err = errors.Join(err, fmt.Errorf("clean up after %s: %w", p.Name, cleanErr))
		}
	}
	return err
}

func (r *run) kill(p Process) error {
	if !r.end(p, syscall.SIGKILL, killPatience) {
		return fmt.Errorf("%s has outlived SIGKILL, so it is stuck in the kernel: see dmesg", p.Name)
	}
	return nil
}

// end signals p, and reports whether it ended in time.
func (r *run) end(p Process, sig os.Signal, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	c := r.children[p.Name]
	var sent time.Time
	return poll(ctx, func() (bool, error) {
		if time.Since(sent) > time.Second { // a process that is just starting loses a signal when it calls exec
			sent = time.Now()
			r.signal(p, sig)
		}
		return !p.Alive() && (c == nil || c.hasExited()), nil
	}) == nil
}

// signal also reaches a child whose folder, and so whose lock, has been deleted under it.
func (r *run) signal(p Process, sig os.Signal) {
	if c := r.children[p.Name]; c != nil && c.Pid != p.livePID() {
		c.Signal(sig) // fails only if it has ended
	}
	p.Signal(sig)
}
