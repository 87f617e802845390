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
// So is a guest whose port is found closed at a freeze or a cut, since its server may have died between two requests.
// That doubt is brief, because a guest may also close its port on purpose, and must then be saved.
//
// These times are judgements.
const (
	// probeEvery is how often the port of a doubted guest is tried.
	probeEvery = 250 * time.Millisecond
	// firstProbeBy keeps a guest that hangs up again and again from putting its checkpoints off for good.
	firstProbeBy = 5 * time.Second
	// doubtFor is how long a guest must live on without its port. It leaves a node that shuts down the time to save it.
	doubtFor = time.Minute
	// briefDoubtFor is the same for a guest that has not hung up. It is half of the default Torpor-Wait, so a pause outlasts it.
	briefDoubtFor = 5 * time.Second
)

var errDoubted = errors.New("its server no longer listens, so it may be about to exit")

// doubt is the node's doubt of a guest. The zero value means that there is none.
type doubt struct {
	since   time.Time // since is when the guest first hung up, or its port was found closed.
	brief   bool      // brief is set if it has not hung up.
	probeAt time.Time // probeAt is when its port is next tried.
	refused bool      // refused is set once its port has failed to accept.
	// port is where it hung up, or the template's port if it has hung up on several.
	port int
	// epoch is the earliest in which one of those requests began. A cut of that epoch or a later one may already hold the death.
	epoch actor.Epoch
	// keptOut is for how long since then the guest has waited for RAM. It could not exit meanwhile, so that is no sign of life.
	keptOut time.Duration
}

// noteHangUpLocked makes the node doubt the exchange's guest.
func (x *exchange) noteHangUpLocked(now time.Time) {
	d := &x.inc.doubt
	port := cmp.Or(x.Port, x.inc.spec.Port)
	if d.since.IsZero() {
		*d = doubt{since: now, port: port, epoch: x.entry.Epoch}
	}
	d.brief = false
	if port != d.port {
		d.port = x.inc.spec.Port
	}
	d.epoch = min(d.epoch, x.entry.Epoch)
	if now.Sub(d.since) < firstProbeBy {
		d.probeAt = now.Add(exitWait)
	}
}

// doubtIfClosed makes the node doubt a guest whose port has closed since it was last seen open, and reports whether it did.
// epoch is the first whose cut may hold the death.
func (a *localActor) doubtIfClosed(epoch actor.Epoch) bool {
	inc := a.inc
	checker, ok := a.instance.(PortChecker)
	if !ok || !a.awake() {
		return false
	}
	var listens bool
	err := a.interruptibly(func() (err error) {
		listens, err = checker.Listening(inc.spec.Port)
		return err
	})
	if err != nil { // An older sandbox build cannot say. A crash is noticed elsewhere.
		return false
	}
	listened := inc.listened
	inc.listened = listens
	if listens || !listened {
		return false
	}
	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	if inc.doubt.since.IsZero() {
		now := time.Now()
		inc.doubt = doubt{since: now, brief: true, probeAt: now.Add(probeEvery), refused: true, port: inc.spec.Port, epoch: epoch}
	}
	return true
}

// outlived reports whether the guest has lived on for so long that it is believed without its port.
func (d doubt) outlived() bool {
	lived := time.Since(d.since) - d.keptOut
	if d.brief {
		return lived > briefDoubtFor
	}
	return lived > doubtFor
}

// withholdsCommit reports whether the save in progress has been uploaded, and must wait for the end of a doubt.
func (a *localActor) withholdsCommit(v view) bool {
	s := a.inc.save
	return v.Doubted() && closed(s.done) && s.err == nil && v.doubt.epoch <= s.checkpoint.Epoch
}

// accepts reports whether a port of the guest accepts a connection. A guest's TCP answers even while the guest has no worker.
func (a *localActor) accepts(port int) bool {
	ctx, cancel := context.WithTimeout(a.inc.ctx, dialTimeout)
	defer cancel()
	conn, err := a.instance.Dial(ctx, port)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// probe ends the doubt of a guest if the template's port accepts, or the port on which it hung up.
func (a *localActor) probe(v view) {
	inc := a.inc
	accepted := a.accepts(inc.spec.Port)
	// A probe never sets this. Otherwise a port that accepts with no listener, by a redirect, would be doubted again and again.
	inc.listened = inc.listened && accepted
	listens := accepted || v.doubt.port != inc.spec.Port && a.accepts(v.doubt.port)

	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	switch {
	case inc.doubt != v.doubt: // The guest has hung up again meanwhile.
	case listens:
		inc.doubt = doubt{}
	default:
		inc.doubt.noteRefusal(v.OwedTurn())
	}
}

// noteRefusal follows a probe that has failed, and ends the doubt if the guest has outlived it.
// owedTurn is set if the guest has work to do, and is kept from it for lack of RAM.
func (d *doubt) noteRefusal(owedTurn bool) {
	if owedTurn {
		d.keptOut += time.Since(d.probeAt) + probeEvery
	}
	if d.outlived() {
		*d = doubt{}
		return
	}
	d.refused = true
	d.probeAt = time.Now().Add(probeEvery)
}
