package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	// nodeStopTimeout is ample time for a node to take the last checkpoint of every actor, if nothing is wrong.
	nodeStopTimeout = 3 * time.Minute
	// stopNoticeEvery is how often the log names a node that has not stopped yet.
	stopNoticeEvery = 20 * time.Second
	// The registry and the store have synced all that they acknowledged, so killing them loses nothing.
	serverStopTimeout = 10 * time.Second
	// A process that outlives SIGKILL for this long is taken to be stuck in the kernel.
	killTimeout = 30 * time.Second
)

// stop ends every process and cleans up. Nodes go first, since their last checkpoints need the rest.
func (r *run) stop() error {
	for _, p := range r.processes {
		r.signal(p, syscall.SIGCONT)
	}
	r.restartIfNeeded(RoleRegistry, registryMembers/2+1)
	r.restartIfNeeded(RoleStore, minStores-1)
	isNode := func(p Process) bool { return p.Role == RoleNode }
	isServer := func(p Process) bool { return p.Role != RoleNode }
	nodesErr := r.forEachInParallel(isNode, r.stopNode)
	serversErr := r.forEachInParallel(isServer, r.stopServer)
	return errors.Join(nodesErr, serversErr, r.layout.removeNetwork(r.Dir))
}

// stopServer stops a store server or a registry member.
func (r *run) stopServer(p Process) error {
	if p.Role == RoleStore {
		defer seaweed.RemoveSockets(p.Addr)
	}
	if r.signalAndWait(p, syscall.SIGTERM, serverStopTimeout) {
		return nil
	}
	return r.kill(p)
}

// restartIfNeeded restarts a role's dead processes, if live nodes could not save their actors without them.
func (r *run) restartIfNeeded(role string, needed int) {
	info := Info{Processes: r.processes}
	dead := slices.DeleteFunc(info.Role(role), Process.Alive)
	alive := len(info.Role(role)) - len(dead)
	anyNodeAlive := slices.ContainsFunc(info.Role(RoleNode), Process.Alive)
	if alive >= needed || !anyNodeAlive {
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

func (r *run) forEachInParallel(match func(Process) bool, do func(Process) error) error {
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

// stopNode stops a node, and removes whatever it has left behind.
func (r *run) stopNode(p Process) (err error) {
	c := r.children[p.Name]
	startedHere := c != nil && !c.hasExited()
	if !r.awaitNodeStop(p) {
		err = fmt.Errorf("%s did not stop within %s, so its actors will resume from their last checkpoints: see %s",
			p.Name, nodeStopTimeout, p.Log())
		if killErr := r.kill(p); killErr != nil {
			return errors.Join(err, killErr)
		}
	} else if startedHere && c.failed() {
		err = fmt.Errorf("%s did not stop cleanly. %s ends:\n%s", p.Name, p.Log(), tail(p.Log()))
	}
	if _, statErr := os.Stat(p.Dir); statErr == nil {
		if cleanErr := r.Clean(p.Dir); cleanErr != nil {
			err = errors.Join(err, fmt.Errorf("clean up after %s: %w", p.Name, cleanErr))
		}
	}
	return err
}

// awaitNodeStop tells a node to stop, and reports whether it did. Only a disposable cluster gives up,
// since the node has the only copy of its actors' unsaved work.
func (r *run) awaitNodeStop(p Process) bool {
	if r.Disposable {
		return r.signalAndWait(p, syscall.SIGTERM, nodeStopTimeout)
	}
	for !r.signalAndWait(p, syscall.SIGTERM, stopNoticeEvery) {
		r.Log.Warn("waiting for a node to save its actors: its log says why, and SIGKILL to it would lose their unsaved work",
			"process", p.Name, "pid", p.livePID(), "log", p.Log())
	}
	return true
}

func (r *run) kill(p Process) error {
	if !r.signalAndWait(p, syscall.SIGKILL, killTimeout) {
		return fmt.Errorf("%s has outlived SIGKILL, so it is stuck in the kernel: see dmesg", p.Name)
	}
	return nil
}

// signalAndWait signals p, and reports whether it ended in time.
func (r *run) signalAndWait(p Process, sig os.Signal, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c := r.children[p.Name]
	var sent time.Time
	return poll(ctx, func() (bool, error) {
		// The signal is repeated, because a process that is just starting loses a signal when it calls exec.
		if time.Since(sent) > time.Second {
			sent = time.Now()
			r.signal(p, sig)
		}
		return !p.Alive() && (c == nil || c.hasExited()), nil
	}) == nil
}

// signal signals p. It also reaches a child whose folder, and so whose lock, has been deleted while it ran.
func (r *run) signal(p Process, sig os.Signal) {
	if c := r.children[p.Name]; c != nil && c.Pid != p.livePID() {
		c.Signal(sig) // This fails only if it has already ended.
	}
	p.Signal(sig)
}
