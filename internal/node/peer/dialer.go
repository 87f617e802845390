package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/torpor-dev/torpor/internal/actor"
)

// journal/router-cache.md has the reasons for these values.
const (
	// keptConnections is the largest cluster in which a router keeps a connection to every node.
	keptConnections = 256
	// keptAmongMany is how many it keeps in a larger one. Most calls then need a new connection however many are kept.
	keptAmongMany = 32
	// idleTimeout is how long an unused connection is kept.
	idleTimeout = 10 * time.Minute
)

// Dialer reaches other nodes. It connects on first use, and keeps the connections that it has used last.
type Dialer struct {
	tls   *tls.Config
	lease time.Duration
	codec codec

	mu sync.Mutex
	// transports has one for each address, so that the connection to one node can be closed without breaking a call.
	transports *simplelru.LRU[string, *http.Transport]
	// holders says which process had each address at the last SetNodes.
	holders map[string]actor.Holder

	lifelineDialer *tls.Dialer
	// Lifelines counts the lifelines that are open.
	Lifelines atomic.Int64
}

// NewDialer returns a Dialer for a cluster whose leases last this long.
func NewDialer(records RecordCodec, cfg *tls.Config, lease time.Duration) *Dialer {
	d := &Dialer{tls: cfg, lease: lease, codec: codec{records}, lifelineDialer: &tls.Dialer{Config: cfg.Clone()}}
	d.lifelineDialer.Config.NextProtos = []string{lifelineProtocol}
	closeIdle := func(_ string, t *http.Transport) { go t.CloseIdleConnections() }
	d.transports, _ = simplelru.NewLRU(keptConnections, closeIdle) // Only a size below 1 is an error.
	return d
}

// SetNodes says which nodes have a lease. The connection to one that has lost its lease may have died unseen, so it is not used again.
func (d *Dialer) SetNodes(nodes []actor.Node) {
	holders := make(map[string]actor.Holder, len(nodes))
	for _, n := range nodes {
		holders[n.Addr] = n.Holder
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, addr := range d.transports.Keys() {
		if holders[addr] != d.holders[addr] {
			d.transports.Remove(addr)
		}
	}
	d.holders = holders
	if len(nodes) > keptConnections {
		d.transports.Resize(keptAmongMany)
	} else {
		d.transports.Resize(keptConnections)
	}
}

// Node returns the node at addr.
func (d *Dialer) Node(addr string) Node {
	d.mu.Lock()
	defer d.mu.Unlock()
	transport, ok := d.transports.Get(addr)
	if !ok {
		transport = d.newTransport()
		d.transports.Add(addr, transport)
	}
	return remote{transport, addr, d.codec}
}

// Close closes the idle connections.
func (d *Dialer) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.transports.Purge()
}

func (d *Dialer) newTransport() *http.Transport {
	t := &http.Transport{
		TLSClientConfig:     d.tls.Clone(),
		Protocols:           onlyHTTP2(),
		HTTP2:               http2Config(d.lease),
		DisableCompression:  true,
		TLSHandshakeTimeout: d.lease / 2,
		IdleConnTimeout:     idleTimeout,
		MaxConnsPerHost:     1, // Otherwise a burst of first calls would dial once each.
	}
	t.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: d.lease / 2}).DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		ping := func() {
			ctx, cancel := context.WithTimeout(context.Background(), d.lease)
			defer cancel()
			remote{t, addr, d.codec}.ping(ctx)
		}
		onIdle := func() { d.closeUnlessKept(addr, t) }
		return &watchedConn{Conn: conn, tick: d.lease / silentTicks, ping: ping, onIdle: onIdle}, nil
	}
	return t
}

// closeUnlessKept closes a connection that was in use when its transport was evicted.
func (d *Dialer) closeUnlessKept(addr string, t *http.Transport) {
	d.mu.Lock()
	kept, _ := d.transports.Peek(addr)
	d.mu.Unlock()
	if kept != t {
		t.CloseIdleConnections()
	}
}

// ping makes a call that does nothing. Only its bytes matter, and not its result.
func (r remote) ping(ctx context.Context) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.urlOf("ping"), nil)
	if err != nil {
		return
	}
	if resp, err := r.transport.RoundTrip(req); err == nil {
		resp.Body.Close()
	}
}
