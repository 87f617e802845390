package nodelog

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

// patience is how long Open waits for a keeper that it can do without. A handshake and a sync take a few milliseconds, and
// requests may be waiting for the new log.
const patience = 250 * time.Millisecond

// Open makes a new log for this node, on the best places that answer. Every keeper that the log names has synced it.
// If that is three keepers or two anchors, appends need them all. With fewer, or when ctx ends first, it fails with ErrTooFew.
// The writer outlives ctx.
func (c *Client) Open(ctx context.Context) (*Writer, error) {
	id := rand.Text()
	key := newKey()
	codec, err := newCodec(key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o := opening{
		client:  c,
		cluster: c.cfg.Cluster(),
		name:    wire.Name{Node: c.cfg.Node, ID: id},
		states:  map[site]openState{},
		conns:   map[site]*tls.Conn{},
		answers: make(chan answer),
	}
	defer o.closeUnused()
	log, err := o.run(ctx)
	if err != nil {
		return nil, err
	}
	log.ID = id
	log.Key = key
	var copies []*remoteCopy
	for _, at := range log.sites() {
		copies = append(copies, &remoteCopy{site: at, conn: o.conns[at]})
		delete(o.conns, at)
	}
	return newWriter(c, log, codec, copies), nil
}

// openState says how far one site has got with opening a log.
type openState int

const (
	unasked openState = iota
	asked
	late // It has been asked, and others are being tried in its place.
	opened
	refused
)

// An opening is one call of Open.
type opening struct {
	client  *Client
	cluster Cluster
	name    wire.Name

	states   map[site]openState
	conns    map[site]*tls.Conn
	answers  chan answer
	problems []string
}

func (o *opening) run(ctx context.Context) (Log, error) {
	timer := time.NewTimer(patience)
	defer timer.Stop()
	for o.suffices(o.bestWithout(refused)) {
		best := o.bestWithout(refused, late)
		ready := o.suffices(best)
		for _, at := range best.sites() {
			if o.states[at] == unasked {
				o.states[at] = asked
				timer.Reset(patience)
				go o.ask(ctx, at)
			}
			ready = ready && o.states[at] == opened
		}
		if ready {
			return best, nil
		}
		select {
		case a := <-o.answers:
			o.hear(a)
		case <-timer.C:
			for at, state := range o.states {
				if state == asked {
					o.states[at] = late
				}
			}
		case <-ctx.Done():
			return Log{}, fmt.Errorf("%w: %w", ErrTooFew, ctx.Err())
		}
	}
	listed := fmt.Sprintf("%d keepers and %d anchors are listed", len(o.cluster.Keepers), len(o.cluster.Anchors))
	return Log{}, fmt.Errorf("%w (%s)", ErrTooFew, strings.Join(append(o.problems, listed), "; "))
}

func (o *opening) bestWithout(states ...openState) Log {
	return o.client.choose(o.cluster, func(at site) bool { return !slices.Contains(states, o.states[at]) })
}

func (o *opening) suffices(log Log) bool { return log.size().reaches(o.cluster.smallest()) }

func (o *opening) ask(ctx context.Context, at site) {
	a := o.client.ask(ctx, at, wire.Open, o.name)
	select {
	case o.answers <- a:
	case <-ctx.Done():
		if a.conn != nil {
			a.conn.Close()
		}
	}
}

func (o *opening) hear(a answer) {
	if a.err != nil {
		o.states[a.site] = refused
		o.problems = append(o.problems, fmt.Sprintf("%s: %v", a.site, a.err))
		return
	}
	o.states[a.site] = opened
	o.conns[a.site] = a.conn
}

// closeUnused frees the copies that the log does not name.
func (o *opening) closeUnused() {
	for at, conn := range o.conns {
		conn.Close()
		go o.client.ask(context.Background(), at, wire.Free, o.name)
	}
}

// canImprove reports whether a log has a keeper that is leaving the cluster, or lacks a copy that a new log would have.
func (c *Client) canImprove(ctx context.Context, log Log) bool {
	cluster := c.cfg.Cluster()
	for _, keeper := range log.Keepers {
		if !slices.ContainsFunc(cluster.Keepers, func(p Place) bool { return p.Name == keeper.Name && !p.Retiring }) {
			return true
		}
	}
	if log.size().reaches(tally{keepers: wantedKeepers, anchors: wantedAnchors}) {
		return false
	}
	down := map[site]bool{}
	for ctx.Err() == nil {
		best := c.choose(cluster, func(at site) bool { return !down[at] })
		if log.size().reaches(best.size()) {
			break
		}
		added := slices.DeleteFunc(best.sites(), func(at site) bool { return slices.ContainsFunc(log.sites(), at.is) })
		i := slices.IndexFunc(added, func(at site) bool { return !c.opensInTime(ctx, at) })
		if i < 0 {
			return true
		}
		down[added[i]] = true
	}
	return false
}

// opensInTime tries a keeper, and its disk, with a log that nobody uses.
func (c *Client) opensInTime(ctx context.Context, at site) bool {
	name := wire.Name{Node: c.cfg.Node, ID: rand.Text()}
	try, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	a := c.ask(try, at, wire.Open, name)
	if a.err != nil {
		return false
	}
	a.conn.Close()
	return c.ask(ctx, at, wire.Free, name).err == nil
}
