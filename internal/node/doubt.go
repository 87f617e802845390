package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A guest that hangs up in the middle of a request may be dying: its server is gone, and the shell or the agent that started
// the server will exit too. A checkpoint of it could only crash again, and would replace a sound one. So such a guest is
// doubted. It is kept awake, and is not saved, until its server accepts a connection or the guest has lived on for long.
//
// A guest that lives on may hang up so often that it is always doubted. So a checkpoint that is due is still cut. It is committed
// once the guest has lived for a second after the cut and its port accepts, since a hang-up after that says nothing about the cut.
//
// So is a guest whose port is found closed at a freeze, a cut or a commit, since its server may have died between two requests.
// A port counts as closed from the moment that its server begins to exit, though it accepts until the last thread has gone.
// That doubt is brief, because a guest may also close its port on purpose, and must then be saved.
//
// A doubt is not measured by the clock, since a guest that cannot run cannot exit either. It may lack a worker, RAM, the host's
// processors or a page from the store, or its node may be frozen. So only the time counts in which it has lived:
// that in which it has computed, or has had nothing to do. Each probe takes a sample of that.
//
// These times are judgements.
const (
	// probeEvery is how often a doubted guest is looked at.
	probeEvery = 250 * time.Millisecond
	// longestSample is the most time that one probe can vouch for, however late it comes.
	longestSample = 2 * probeEvery
	// firstProbeBy keeps a guest that hangs up again and again from being doubted for good.
	firstProbeBy = 5 * time.Second
	// doubtFor is how long a guest must live on without its port.
	doubtFor = time.Minute
	// briefDoubtFor is the same for a guest that has not hung up. It is half of the default Torpor-Wait, so a pause outlasts it.
	briefDoubtFor = 5 * time.Second
)

var errDoubted = errors.New("its server has hung up or no longer listens, so it may be about to exit")

// doubt is the node's doubt of a guest. The zero value means that there is none.
type doubt struct {
	since   time.Time // since is when the guest first hung up, or its port was found closed.
	brief   bool      // brief is set if it has not hung up.
	probeAt time.Time // probeAt is when the guest is next looked at.
	refused bool      // refused is set once its port has failed to accept.
	// port is where it hung up, or the template's port if it has hung up on several.
	port int
	// epoch is the earliest in which one of those requests began. A cut of that epoch or a later one may already hold the death.
	epoch actor.Epoch
	// lived is for how long the guest has lived since the doubt began, as of the latest sample.
	lived time.Duration
	// trustPortAt is the value of lived from which an open port is believed. A server that is exiting may close its port last.
	trustPortAt time.Duration
	// trustCutAt is the same for the save in progress alone. It is zero until the first probe after the cut.
	trustCutAt time.Duration
	latest     lifeSample
}

// lifeSample is what a probe sees of a guest.
type lifeSample struct {
	at time.Time
	// idle is set if the guest has nothing to do.
	idle bool
	// awaitsStore is set if it may be waiting for the store or the disk. Its sandbox uses some processor time even then.
	awaitsStore bool
	// used is all the processor time that its sandbox has used.
	used time.Duration
}

// noteHangUpLocked makes the node doubt the exchange's guest.
func (x *exchange) noteHangUpLocked(now time.Time) {
	d := &x.inc.doubt
	port := x.port
	if d.since.IsZero() {
		*d = doubt{since: now, probeAt: now.Add(probeEvery), port: port, epoch: x.entry.Epoch}
	}
	d.brief = false
	if port != d.port {
		d.port = x.inc.spec.Port
	}
	d.epoch = min(d.epoch, x.entry.Epoch)
	if d.lived < firstProbeBy {
		d.trustPortAt = d.lived + exitWait
	}
}

// noteCut has the guest looked at at once, so that nothing from before the cut counts as life after it.
func (d *doubt) noteCut() {
	if !d.since.IsZero() {
		d.trustCutAt = 0
		d.probeAt = time.Now()
	}
}

// doubtIfClosed makes the node doubt a guest whose port has closed since it was last seen open, and reports whether it did.
// The save in progress is doubted too, since the server may have chosen to exit before its cut.
func (a *localActor) doubtIfClosed() bool {
	inc := a.inc
	if !a.awake() {
		return false
	}
	listens, err := a.listening(inc.spec.Port)
	if err != nil { // An older sandbox build cannot say. A crash is noticed elsewhere.
		return false
	}
	listened := inc.listened
	inc.listened = listens
	if listens {
		return false
	}
	// Only the sandbox knows of a server that the node has not seen since the wake.
	if lost, _ := a.serverLoss(inc.spec.Port); !lost && !listened {
		return false
	}
	epoch := inc.progress.Epoch
	if inc.save != nil {
		epoch = inc.save.checkpoint.Epoch
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if inc.doubt.since.IsZero() {
		now := time.Now()
		inc.doubt = doubt{since: now, brief: true, probeAt: now.Add(probeEvery), refused: true, port: inc.spec.Port, epoch: epoch}
	}
	return true
}

// serverLoss is Instance.ServerLoss, until the incarnation ends.
func (a *localActor) serverLoss(port int) (recent, stillAccepts bool) {
	_ = a.interruptibly(func() error { // The end of the incarnation is noticed elsewhere.
		recent, stillAccepts = a.instance.ServerLoss(port)
		return nil
	})
	return recent, stillAccepts
}

// freezeUnlessClosed freezes the guest, unless that finds its port closed. A server can die until the freeze is complete.
func (a *localActor) freezeUnlessClosed() (frozen bool, err error) {
	if a.stopped() && a.doubtIfClosed() { // This spares a stopped guest the thaw below, which runs it without a worker.
		return false, nil
	}
	if err := a.interruptibly(a.instance.Freeze); err != nil {
		return false, err
	}
	if !a.doubtIfClosed() {
		return true, nil
	}
	if err := a.interruptibly(a.instance.Thaw); err != nil || !a.stopped() {
		return false, err
	}
	a.turns.RunnableAt = time.Now()
	return false, a.interruptibly(a.instance.Preempt)
}

// outlived reports whether the guest has lived on for so long that it is believed without its port.
func (d doubt) outlived() bool {
	if d.brief {
		return d.lived > briefDoubtFor
	}
	return d.lived > doubtFor
}

// mayLast reports whether the doubt may go on for long, so that a pause should not wait for its end.
func (d doubt) mayLast(now time.Time) bool {
	return d.refused || now.Sub(d.since) > firstProbeBy+exitWait
}

// withholdsCommit reports whether the save in progress has been uploaded, and must wait for the end of a doubt.
func (a *localActor) withholdsCommit(v view) bool {
	s := a.inc.save
	return v.Doubted() && closed(s.done) && s.err == nil && !s.sound && v.doubt.epoch <= s.checkpoint.Epoch
}

// accepts reports whether a port of the guest accepts a connection, for a server that is not exiting.
// A guest's TCP answers even while the guest has no worker.
func (a *localActor) accepts(port int) bool {
	if _, exiting := a.serverLoss(port); exiting {
		return false
	}
	ctx, cancel := context.WithTimeout(a.inc.ctx, dialTimeout)
	defer cancel()
	conn, err := a.instance.Dial(ctx, port)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// sampleLife looks at what a doubted guest is doing. It stops one that is blocked, which may end the incarnation.
func (a *localActor) sampleLife() lifeSample {
	if !a.tellsTimers() { // An older sandbox build cannot tell. Its guest lives unless it waits for a worker or for RAM.
		return lifeSample{at: time.Now(), idle: !a.stopped() || a.turns.RunnableAt.IsZero()}
	}
	s := lifeSample{at: time.Now(), used: a.instance.CPUTime(), awaitsStore: a.instance.AwaitsStore()}
	if a.running() {
		a.stopIfBlocked()
	}
	s.idle = a.stopped() && a.allBlocked()
	return s
}

// noteSample adds the time that the guest has lived since the sample before, and plans the next.
func (d *doubt) noteSample(s lifeSample) {
	passed := min(s.at.Sub(later(d.since, d.latest.at)), longestSample)
	switch {
	case s.idle:
		d.lived += passed
	case !s.awaitsStore && !d.latest.at.IsZero():
		d.lived += min(max(s.used-d.latest.used, 0), passed)
	}
	d.latest = s
	d.probeAt = time.Now().Add(probeEvery)
}

// probe ends the doubt of a guest that has outlived it, or if the template's port accepts, or the port on which it hung up.
// If it is too early for that, an open port may still show that the save in progress is sound.
func (a *localActor) probe() {
	inc := a.inc
	sample := a.sampleLife()
	if a.inc == nil {
		return
	}
	a.node.mu.Lock()
	inc.doubt.noteSample(sample)
	inc.doubt.trustCutAt = cmp.Or(inc.doubt.trustCutAt, inc.doubt.lived+exitWait)
	d := inc.doubt
	a.node.mu.Unlock()
	judgesCut := inc.save != nil && !inc.save.sound && d.lived >= d.trustCutAt
	if d.lived < d.trustPortAt && !judgesCut {
		return
	}

	accepted := a.accepts(inc.spec.Port)
	// A probe never sets this. Otherwise a port that accepts with no listener, by a redirect, would be doubted again and again.
	inc.listened = inc.listened && accepted
	listens := accepted || d.port != inc.spec.Port && a.accepts(d.port)
	if judgesCut && listens {
		inc.save.sound = true
	}

	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	switch {
	case inc.doubt != d || d.lived < d.trustPortAt: // The guest has hung up again meanwhile, or a moment before.
	case listens:
		inc.doubt = doubt{}
	case d.outlived():
		inc.doubt = doubt{}
	default:
		inc.doubt.refused = true
	}
}
