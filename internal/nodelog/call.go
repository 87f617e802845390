package nodelog

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/nodelog/wire"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// dialTimeout covers the handshake too, so it is how long a frozen keeper can hold up a call.
	dialTimeout = 3 * time.Second
	// callTimeout leaves time to read the longest log at 20 Mbit/s.
	callTimeout = 30 * time.Second
	// askAgainAfter is the pause before a site that has failed is asked again. It is a judgement.
	askAgainAfter = 500 * time.Millisecond
)

// dialer has the kernel watch over a connection that is idle, so that an idle node learns of a dead machine without waking.
var dialer = &net.Dialer{
	Timeout:         dialTimeout,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 3},
}

// An answer is what came of one request.
type answer struct {
	wire.Reply
	site site
	data []byte    // data is the copy that a seal has read.
	conn *tls.Conn // conn belongs to the copy that was opened.
	err  error
}

// ask makes one request, on a connection of its own.
func (c *Client) ask(ctx context.Context, at site, op wire.Op, log wire.Name) answer {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	a := answer{site: at}
	dialed, err := (&tls.Dialer{NetDialer: dialer, Config: c.cfg.TLS}).DialContext(ctx, "tcp", at.Addr)
	if err != nil {
		a.err = err
		return a
	}
	conn := dialed.(*tls.Conn)
	keep := context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	a.err = a.exchange(conn, wire.Request{Op: op, Keeper: at.Name, Anchor: at.anchor, Log: log})
	if a.err != nil || op != wire.Open {
		return a
	}
	if keep() {
		a.conn = conn
	} else {
		a.err = ctx.Err()
	}
	return a
}

func (a *answer) exchange(conn net.Conn, request wire.Request) (err error) {
	if err := wire.WriteJSON(conn, request); err != nil {
		return err
	}
	if err := wire.ReadJSON(conn, &a.Reply); err != nil {
		return err
	}
	if a.Error != "" {
		return errors.New(a.Error)
	}
	if request.Op.Reads() {
		a.data, err = wire.ReadFrame(conn)
	}
	return err
}

// askAll makes a request of all of a log's sites at once. The channel gets one answer for each, and need not be drained.
func (c *Client) askAll(ctx context.Context, log Log, op wire.Op) <-chan answer {
	cluster := c.cfg.Cluster()
	current := sites(cluster.Keepers, cluster.Anchors)
	answers := make(chan answer, len(log.sites()))
	for _, at := range log.sites() {
		if i := slices.IndexFunc(current, at.is); i >= 0 {
			at = current[i]
		}
		go func() { answers <- c.ask(ctx, at, op, log.name()) }()
	}
	return answers
}

// hearAll yields one answer of each of a log's sites. A site that fails is asked again for as long as another has yet to answer
// for the first time, since one that hangs would otherwise keep a site that is back from being heard.
func (c *Client) hearAll(ctx context.Context, log Log, op wire.Op) iter.Seq[answer] {
	return func(yield func(answer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		first := c.askAll(ctx, log, op)
		again := make(chan answer, len(log.sites()))
		var failed []answer
		for unheard := len(log.sites()); unheard > 0; {
			var a answer
			select {
			case a = <-first:
				unheard--
			case a = <-again:
				failed = slices.DeleteFunc(failed, func(earlier answer) bool { return earlier.site.is(a.site) })
			}
			if a.err != nil {
				failed = append(failed, a)
				go c.askAgain(ctx, a.site, op, log.name(), again)
			} else if !yield(a) {
				return
			}
		}
		slices.Values(failed)(yield)
	}
}

func (c *Client) askAgain(ctx context.Context, at site, op wire.Op, log wire.Name, answers chan<- answer) {
	if wait.Sleep(ctx, askAgainAfter) == nil {
		answers <- c.ask(ctx, at, op, log)
	}
}

// is reports whether two sites are the same keeper, which may have moved.
func (s site) is(other site) bool { return s.Name == other.Name && s.anchor == other.anchor }

func (s site) String() string {
	if s.anchor {
		return "anchor " + s.Name
	}
	return "keeper " + s.Name
}
