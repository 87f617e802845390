package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

const (
	// nodeStopTimeout is ample time for a node to take the last checkpoint of every actor, if nothing is wrong.
	nodeStopTimeout = 3 * time.Minute
	// disposablePatience is how long the stop of a disposable cluster waits before it acts as at a second signal. It is a judgement.
	disposablePatience = 40 * time.Second
	// lookEvery is how often a stop looks at the nodes that have not ended yet.
	lookEvery = 5 * time.Second
	// patientLooks is how many looks come between two lines in the log, and how many in a row must find that a node cannot save.
	patientLooks = 4
	// The registry and the store have synced all that they acknowledged, so killing them loses nothing.
	serverStopTimeout = 10 * time.Second
	// A process that outlives SIGKILL for this long is taken to be stuck in the kernel.
	killTimeout = 30 * time.Second
)

// stop ends every process and cleans up. Nodes go first, since their last checkpoints need the rest.
func (r *run) stop() error {
	r.clearTheWay()
	nodesErr := r.stopNodes()
	isServer := func(p Process) bool { return p.Role != RoleNode }
	serversErr := r.forEachInParallel(isServer, r.stopServer)
	return errors.Join(nodesErr, serversErr, r.layout.removeNetwork(r.Dir))
}

// clearTheWay thaws every process, and restarts the servers without which nothing can be saved.
func (r *run) clearTheWay() {
	for _, p := range r.processes {
		r.signal(p, syscall.SIGCONT)
	}
	r.restartIfNeeded(RoleRegistry, registryMembers/2+1)
	r.restartIfNeeded(RoleStore, minStores-1)
}

// stopServer stops a router, a store server or a registry member.
func (r *run) stopServer(p Process) error {
	if p.Role == RoleRouter {
		return r.stopRouter(p)
	}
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
	dead := slices.DeleteFunc(info.Role(role), func(p Process) bool { return !r.hasEnded(p) })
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

// stoppingNode is a node that has been told to stop.
type stoppingNode struct {
	Process
	startedHere bool   // startedHere is set if it was a live child of this run's when the stop began.
	hopeless    int    // hopeless counts the looks in a row that have found that it cannot save.
	err         error  // err says why it was killed.
	awaits      string // awaits is what it last said that it waits for.
	allSaved    bool   // allSaved is set if it has last said, during this stop, that it has no unsaved work.
}

// stopNodes stops every node, and removes whatever they have left behind.
//
// A node has the only copy of its actors' unsaved work, so it is waited for without limit, and whatever may be in its way is removed.
// It is killed only if the cluster is disposable, or if it cannot save, and has either nothing to save or a second signal.
func (r *run) stopNodes() error {
	nodes := map[string]*stoppingNode{}
	for _, p := range (Info{Processes: r.processes}).Role(RoleNode) {
		c := r.children[p.Name]
		nodes[p.Name] = &stoppingNode{Process: p, startedHere: c != nil && !c.hasExited()}
	}
	isNode := func(p Process) bool { return p.Role == RoleNode }
	awaited := func(p Process) bool { return isNode(p) && nodes[p.Name].err == nil && !r.hasEnded(p) }
	for _, n := range nodes {
		if !n.runs(r.Program) { // Another build, which an earlier run has left, may know no other signal.
			r.signal(n.Process, syscall.SIGTERM)
		}
	}
	began := time.Now()
	for look := 1; ; look++ {
		sig := r.signalForNodes(time.Since(began))
		_ = r.forEachInParallel(awaited, func(p Process) error {
			r.signalAndWait(p, sig, lookEvery)
			return nil
		})
		if !slices.ContainsFunc(r.processes, awaited) {
			break
		}
		r.clearTheWay()
		r.reconnect()
		if look%patientLooks == 0 { // A server that runs may yet be full, or have lost its disk.
			r.restartIfNeeded(RoleRegistry, registryMembers)
			r.restartIfNeeded(RoleStore, r.layout.Stores)
		}
		_ = r.forEachInParallel(awaited, func(p Process) error {
			r.lookAt(nodes[p.Name], look, time.Since(began))
			return nil
		})
	}
	return r.forEachInParallel(isNode, func(p Process) error { return r.cleanUpAfter(nodes[p.Name]) })
}

// signalForNodes returns the signal that passes on what this process has been told.
func (r *run) signalForNodes(waited time.Duration) os.Signal {
	select {
	case <-r.GiveUp:
		return stopsignal.GiveUp
	default:
	}
	if r.Disposable && waited > disposablePatience {
		return stopsignal.GiveUp
	}
	return stopsignal.Stop
}

// readLog notes what the node has said of its stop since a time, as far as that is near its log's end.
func (n *stoppingNode) readLog(since time.Time) {
	for line := range strings.Lines(tail(n.Log())) {
		var said struct {
			Time          time.Time
			Msg, Why, API string
		}
		switch {
		case json.Unmarshal([]byte(line), &said) != nil || said.Time.Before(since):
		case strings.HasPrefix(said.Msg, stopsignal.Waits):
			n.awaits = fmt.Sprintf("%s (the node listens at %s)", said.Why, said.API)
			n.allSaved = false
		case said.Msg == stopsignal.AllSaved:
			n.allSaved = true
		}
	}
}

// lookAt says what a node waits for, and kills one that is not worth waiting for.
func (r *run) lookAt(n *stoppingNode, look int, waited time.Duration) {
	awaited := n.awaits
	n.readLog(time.Now().Add(-waited))
	why := r.whyHopeless(n.Process)
	n.hopeless++
	if why == nil {
		n.hopeless = 0
	}
	// An operator may yet mend a link, or mount a member's right disk. The node's lease stands still while the registry has no quorum.
	mayGiveUp := n.allSaved || r.Disposable || r.signalForNodes(waited) == stopsignal.GiveUp
	switch {
	case n.hopeless >= patientLooks && mayGiveUp:
		n.err = fmt.Errorf("%s could not save, because %w", n.Name, why)
	case r.Disposable && waited > nodeStopTimeout:
		n.err = fmt.Errorf("%s did not stop within %s", n.Name, nodeStopTimeout)
	case n.hopeless >= patientLooks && look%patientLooks == 0:
		r.Log.Warn("a node cannot save its actors: mend the cause, or press Ctrl-C again to give them up",
			"process", n.Name, "cause", why, "why", n.awaits, "log", n.Log())
	case look%patientLooks == 0 || awaited != n.awaits:
		r.Log.Warn("waiting for a node to save its actors: reboot or delete one that is stuck, or press Ctrl-C again to give it up",
			"process", n.Name, "why", n.awaits, "pid", n.livePID(), "log", n.Log())
	}
	if n.err != nil {
		n.err = errors.Join(fmt.Errorf("%w, so its actors will resume from their last checkpoints: see %s", n.err, n.Log()), r.kill(n.Process))
	}
}

// whyHopeless says why the registry commits nothing of a node's, although all has been done for it. Otherwise it returns nil.
func (r *run) whyHopeless(node Process) error {
	members := Info{Processes: r.processes}.Role(RoleRegistry)
	stranded, cutOff := 0, 0
	for _, m := range members {
		if r.Stranded != nil && r.Stranded(m.Dir) {
			stranded++
		}
		if node.cutOffFrom(m) {
			cutOff++
		}
	}
	switch {
	case stranded > len(members)/2:
		return ErrNoQuorum
	case cutOff > len(members)/2:
		return errors.New("it is cut off from the registry")
	}
	return nil
}

// cleanUpAfter removes what a node has left behind, and returns what went wrong in its stop.
func (r *run) cleanUpAfter(n *stoppingNode) error {
	err := n.err
	if err != nil && !r.hasEnded(n.Process) {
		return err
	}
	if err == nil && n.startedHere && r.children[n.Name].failed() {
		err = fmt.Errorf("%s did not stop cleanly. %s ends:\n%s", n.Name, n.Log(), tail(n.Log()))
	}
	if _, statErr := os.Stat(n.Dir); statErr == nil {
		if cleanErr := r.Clean(n.Dir); cleanErr != nil {
			err = errors.Join(err, fmt.Errorf("clean up after %s: %w", n.Name, cleanErr))
		}
	}
	return err
}

// reconnect mends every process's link. Whoever has cut one off for a drill need not undo that before a stop.
func (r *run) reconnect() {
	if ours, _ := r.layout.ownsNetwork(r.Dir); !ours {
		return
	}
	var wg sync.WaitGroup
	for _, m := range r.layout.slots() {
		wg.Go(func() { r.layout.Subnet.reconnect(m) })
	}
	wg.Wait()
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
	var sent time.Time
	return poll(ctx, func() (bool, error) {
		// The signal is repeated, because a process that is just starting loses a signal when it calls exec.
		if time.Since(sent) > time.Second {
			sent = time.Now()
			r.signal(p, sig)
		}
		return r.hasEnded(p), nil
	}) == nil
}

func (r *run) hasEnded(p Process) bool {
	c := r.children[p.Name]
	return !p.Alive() && (c == nil || c.hasExited())
}

// signal signals p. It also reaches a child whose folder, and so whose lock, has been deleted while it ran.
func (r *run) signal(p Process, sig os.Signal) {
	if c := r.children[p.Name]; c != nil && c.Pid != p.livePID() {
		c.Signal(sig) // This fails only if it has already ended.
	}
	p.Signal(sig)
}
