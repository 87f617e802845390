package node

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// A guest that hangs up in the middle of a request may be dying: its server is gone, and the shell or the agent that started
// the server will exit too. A checkpoint of it could only crash again, and would replace a sound one. So such a guest is
// doubted. It is kept awake, and is not saved, until the template's port accepts a connection or the guest has lived on for long.
//
// These times are judgements.
const (
	// probeEvery is how often the port of a doubted guest is tried.
	probeEvery = 250 * time.Millisecond
	// firstProbeBy keeps a guest that hangs up again and again from putting its checkpoints off for good.
	firstProbeBy = 5 * time.Second
	// doubtFor is how long a guest must live on without its port. It leaves a node that shuts down the time to save it.
	doubtFor = time.Minute
)

var errDoubted = errors.New("its server hung up in a request and no longer listens, so it may be about to exit")

// doubt is the node's doubt of a guest. The zero value means that there is none.
type doubt struct {
	since   time.Time // since is when the guest first hung up.
	probeAt time.Time // probeAt is when its port is next tried.
	refused bool      // refused is set once its port has failed to accept.
}

func (d *doubt) noteHangUp(now time.Time) {
	d.since = cmp.Or(d.since, now)
	if now.Sub(d.since) < firstProbeBy {
		d.probeAt = now.Add(exitWait)
	}
}

// probe tries the port of a doubted guest, and ends the doubt if it can. A guest's TCP answers even while the guest has no worker.
func (a *localActor) probe(v view) {
	inc := a.inc
	ctx, cancel := context.WithTimeout(inc.ctx, dialTimeout)
	defer cancel()
	conn, err := a.instance.Dial(ctx, inc.spec.Port)
	if err == nil {
		conn.Close()
	}

	a.node.mu.Lock()
	defer a.node.mu.Unlock()
	switch {
	case inc.doubt != v.doubt: // The guest has hung up again meanwhile.
	case err == nil || time.Since(inc.doubt.since) > doubtFor:
		inc.doubt = doubt{}
	default:
		inc.doubt.refused = true
		inc.doubt.probeAt = time.Now().Add(probeEvery)
	}
}
