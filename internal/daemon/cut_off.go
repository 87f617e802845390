package daemon

import (
	"context"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A node can lose the store, the registry or the other nodes, and still be sent wakes. Its own failures cannot tell such a cut
// from an outage, or from a machine that is swamped. So it asks other nodes to try the same thing, and stands back only while
// one of them succeeds where it still fails. In an outage every node therefore serves what it can. See journal/partial-cuts.md.
//
// These values are judgements.
const (
	// A node that serves looks at what it reaches once in reachEvery. One that has a problem does so once in reachAgainEvery.
	reachEvery      = time.Second
	reachAgainEvery = 250 * time.Millisecond
	// maxWitnesses is how many nodes are asked.
	maxWitnesses = 3
)

// witnessWait returns how long another node has to answer. An operator who sets a long lease expects long silences.
func (d *daemon) witnessWait() time.Duration { return max(d.Lease/4, time.Second) }

// reachWatch finds out what a node is cut off from.
type reachWatch struct {
	witnessWait time.Duration
	// witnesses returns some of the other nodes that have leases.
	witnesses func() []actor.Node
	// ask puts peer.ReachQuestion to one of them.
	ask func(context.Context, actor.Node, peer.Reach) (bool, error)
	// lost returns what this node fails to reach.
	lost func(context.Context) peer.Reach
}

// look returns what the node is cut off from.
func (w reachWatch) look(ctx context.Context) node.CutOff {
	witnesses := w.witnesses()
	if len(witnesses) == 0 {
		return node.CutOff{}
	}
	lost := w.lost(ctx)
	heard, reached := w.askUntilOneReaches(ctx, witnesses, lost)
	switch {
	case !heard && lost.Registry: // The list of nodes may be old, and no actor could be given up.
		return node.CutOff{}
	case !heard:
		// The witnesses may have been waiting for the store, so they get a question that needs nothing.
		heard, _ = w.askUntilOneReaches(ctx, witnesses, peer.Reach{})
		return node.CutOff{Nodes: !heard, Store: !heard && lost.Store}
	case !reached || lost == peer.Reach{}:
		return node.CutOff{}
	}
	still := w.lost(ctx) // An outage may have ended just before the witness tried.
	return node.CutOff{Registry: lost.Registry && still.Registry, Store: lost.Store && still.Store}
}

// askUntilOneReaches asks each witness as soon as the one before it has failed, or is slow.
func (w reachWatch) askUntilOneReaches(ctx context.Context, witnesses []actor.Node, what peer.Reach) (heard, reached bool) {
	ctx, cancel := context.WithTimeout(ctx, w.witnessWait)
	defer cancel()
	type answer struct {
		reached bool
		err     error
	}
	answers := make(chan answer, len(witnesses))
	for waiting := 0; waiting > 0 || len(witnesses) > 0; {
		var slow <-chan time.Time
		if len(witnesses) > 0 {
			go func(witness actor.Node) {
				reached, err := w.ask(ctx, witness, what)
				answers <- answer{reached, err}
			}(witnesses[0])
			witnesses = witnesses[1:]
			waiting++
			slow = time.After(reachAgainEvery / 2)
		}
		select {
		case a := <-answers:
			if a.err == nil && (a.reached || what == peer.Reach{}) {
				return true, true
			}
			heard = heard || a.err == nil
			waiting--
		case <-slow:
		}
	}
	return heard, false
}

// startReachWatch keeps the node told of what it is cut off from.
func (d *daemon) startReachWatch(context.Context) error {
	w := reachWatch{witnessWait: d.witnessWait(), witnesses: d.witnesses, lost: d.lostReach}
	w.ask = func(ctx context.Context, n actor.Node, what peer.Reach) (bool, error) {
		return peer.ReachQuestion.Ask(ctx, d.dialer, n.Addr, what)
	}
	d.metrics.Gauge("torpor_cut_off", "1 while this node takes no wakes, because it fails to reach what another node reaches.",
		func() int64 { return boolToInt(d.node.CutOff().Declines()) })
	d.background(func(ctx context.Context) {
		for pause := reachEvery; wait.Sleep(ctx, pause) == nil; {
			var cut node.CutOff
			prompt := runsPromptly(w.witnessWait/8, func() { cut = w.look(ctx) })
			if ctx.Err() != nil || d.stopping.Load() { // When the whole cluster stops, the other nodes fall silent.
				return
			}
			if !prompt && cut != (node.CutOff{}) { // This process may have been too late to hear the answers.
				continue
			}
			if cut != d.node.CutOff() {
				d.Log.Warn("what this node is cut off from has changed", "registry", cut.Registry, "store", cut.Store, "nodes", cut.Nodes)
			}
			d.node.SetCutOff(cut)
			pause = reachEvery
			if cut.Declines() {
				pause = reachAgainEvery
			}
		}
	})
	return nil
}

// runsPromptly calls fn, and reports whether this process was never more than slack late for a timer meanwhile.
func runsPromptly(slack time.Duration, fn func()) bool {
	ctx, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		fn()
	}()
	prompt := true
	for ctx.Err() == nil {
		began := time.Now()
		_ = wait.Sleep(ctx, slack/2) // The loop's condition checks ctx.
		prompt = prompt && time.Since(began) < slack/2+slack
	}
	return prompt
}

// witnesses returns the nodes that come after this one by name, at even steps, since neighbours may share a machine or a rack.
func (d *daemon) witnesses() (some []actor.Node) {
	names := *d.nodeNames.Load()
	at, listed := slices.BinarySearch(names, d.Name)
	others := len(names)
	if listed {
		at++
		others--
	}
	nodes := d.router.Nodes()
	count := min(others, maxWitnesses)
	for k := range count {
		name := names[(at+k*others/count)%len(names)]
		if i := slices.IndexFunc(nodes, func(n actor.Node) bool { return n.Node == name }); i >= 0 {
			some = append(some, nodes[i])
		}
	}
	return some
}

// lostReach implements reachWatch.lost.
func (d *daemon) lostReach(ctx context.Context) peer.Reach {
	store := !d.reachesStore(ctx)
	lost := peer.Reach{Store: store, Registry: d.registry.InDoubt() || d.session.Unheard()}
	d.inTouch.Store(lost == peer.Reach{})
	return lost
}

// reachesStore is true of any folder or bucket, since only a write would tell.
func (d *daemon) reachesStore(ctx context.Context) bool {
	servers, ok := d.store.(*replica.Store)
	return !ok || servers.Reaches(ctx)
}

// answerReach answers peer.ReachQuestion.
func (d *daemon) answerReach(ctx context.Context, what peer.Reach) (bool, error) {
	if d.draining.Load() || !d.inTouch.Load() {
		return false, nil
	}
	if what.Store && !d.reachesStore(ctx) {
		return false, nil
	}
	if what.Registry {
		ctx, cancel := context.WithTimeout(ctx, d.witnessWait()/2)
		defer cancel()
		leased, _ := d.registry.Nodes().HasLease(ctx, d.Name) // An error is a no.
		return leased, nil
	}
	return true, nil
}

// whyNotReady returns the reason why a load balancer should use another node, or nothing.
func (d *daemon) whyNotReady() string {
	switch cut := d.node.CutOff(); {
	case d.draining.Load():
		return "this node is draining"
	case d.registry.InDoubt():
		return "this node is checking the registry against the store"
	case cut.Declines():
		return cut.Detail()
	}
	return ""
}
