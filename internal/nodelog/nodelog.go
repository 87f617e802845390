// Package nodelog writes, seals and frees the log that each node has. journal/node-log.md argues the protocol.
//
// A log has a copy on each of four keepers, which are parts of store servers, and on each of three anchors, which are keepers
// in the registry's members. An append or a check needs a quorum of both kinds. Whoever ends one of the node's incarnations
// first seals the log. No check passes after that, and the seal returns every entry whose append has succeeded.
//
// Each copy is written through the one connection that opened it, and is sealed when that ends. So entries arrive in order,
// no call can arrive twice, and a keeper that restarts has sealed all its logs, whatever its disk says. A copy that has failed
// is never mended. The node takes a new log instead.
//
// Entries mean nothing to this package. Keepers see them only encrypted.
package nodelog

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog/wire"
)

var (
	// ErrTooFew is returned by Client.Open when too few keepers or anchors can be had.
	ErrTooFew = errors.New("too few keepers can be had for a log")
	// ErrSealed is returned by Wait once somebody has sealed the log.
	ErrSealed = errors.New("the node's log has been sealed")
	// ErrBroken is returned by Wait once the log has lost its quorum for good, is full, or has been closed.
	ErrBroken = errors.New("the node's log can no longer be written")
	// ErrUnproven is returned by Client.Seal and Client.Fence when they have not heard enough. A later try may.
	ErrUnproven = errors.New("too few of the log's keepers vouch for it")
)

// Length is a length of a log, in bytes as its keepers store them.
type Length uint64

// Place says where a keeper or an anchor is.
type Place struct {
	Name string `json:"name"` // Name is that of its store server or member.
	Addr string `json:"addr"`
	// These only guide the choice of keepers, so a Log does not have them.
	Machine  string `json:"-"`
	Zone     string `json:"-"`
	Retiring bool   `json:"-"` // A keeper that is retiring gets no new logs.
}

// KeepersOf returns the places of store servers' keepers.
func KeepersOf(servers []actor.StoreServer) []Place {
	places := make([]Place, len(servers))
	for i, s := range servers {
		places[i] = Place{Name: s.Name, Addr: s.Addr, Machine: s.Machine, Zone: s.Zone, Retiring: s.Retiring}
	}
	return places
}

// AnchorName returns the name of a member's anchor, in a registry of so many members. The only member may change its own name.
func AnchorName(member string, members int) string {
	if members <= 1 {
		return "registry"
	}
	return member
}

// Cluster lists the places that a log can have.
type Cluster struct {
	Keepers []Place
	Anchors []Place
	// Lone is set for a node that stands alone on a folder, whose log has one keeper.
	Lone bool
	// Nodes is how many nodes share these places.
	Nodes int
}

// Log describes one log. It never changes, and is stored as JSON.
type Log struct {
	Node    string  `json:"node"`
	ID      string  `json:"id"` // ID is random.
	Key     Key     `json:"key"`
	Keepers []Place `json:"keepers"`
	Anchors []Place `json:"anchors"`
}

// Key encrypts the entries of one log. It is random, and is never sent to a keeper.
type Key []byte

// String hides the key, in case a Log is printed.
func (Key) String() string { return "(hidden)" }

// A site is a place, as a keeper or as an anchor. A store server and a member may have the same name.
type site struct {
	Place
	anchor bool
}

func sites(keepers, anchors []Place) []site {
	var all []site
	for i, place := range slices.Concat(keepers, anchors) {
		all = append(all, site{Place: Place{Name: place.Name, Addr: place.Addr}, anchor: i >= len(keepers)})
	}
	return all
}

func (l Log) sites() []site { return sites(l.Keepers, l.Anchors) }

func (l Log) name() wire.Name { return wire.Name{Node: l.Node, ID: l.ID} }

// Config describes a Client.
type Config struct {
	// Node and Machine say whose logs Open makes, and where that node is.
	Node, Machine string
	// TLS has the cluster's credentials.
	TLS *tls.Config
	// Cluster returns the places as they are now, and must not block. A log's keeper is called at the address that this gives for
	// its name, or else at the one in the Log.
	Cluster func() Cluster
	Logger  *slog.Logger
}

// Client calls keepers. It holds nothing that needs closing.
type Client struct{ cfg Config }

// NewClient returns a client.
func NewClient(cfg Config) *Client {
	cfg.TLS = cfg.TLS.Clone()
	cfg.TLS.NextProtos = []string{wire.Protocol}
	return &Client{cfg: cfg}
}

// Free has the keepers forget a log. Any that it cannot reach are left to Sweep.
func (c *Client) Free(ctx context.Context, log Log) {
	answers := c.askAll(ctx, log, wire.Free)
	for range log.sites() {
		<-answers
	}
}

// Sweep frees what Free has missed, on the keepers and anchors of one log. It asks inUse about each log there that has had no
// writer for a minute. A keeper lists such a log to one caller a minute, so every node may sweep.
func (c *Client) Sweep(ctx context.Context, at Log, inUse func(ctx context.Context, node, id string) (bool, error)) error {
	answers := c.askAll(ctx, at, wire.ListIdle)
	for range at.sites() {
		listed := <-answers
		for _, name := range listed.Idle {
			used, err := inUse(ctx, name.Node, name.ID)
			if err != nil {
				return err
			}
			if !used && c.ask(ctx, listed.site, wire.Free, name).err != nil {
				break
			}
		}
	}
	return ctx.Err()
}

// RetryPause returns how long a node should wait before it asks again for places that it could not have. Every node lacks them at once,
// and each try costs up to a dozen handshakes. So the pause is a second, or else what keeps the whole cluster to 100 tries a second.
func (c *Client) RetryPause() time.Duration {
	const perNode = 10 * time.Millisecond
	mean := time.Duration(c.cfg.Cluster().Nodes) * perNode
	if mean <= time.Second {
		return time.Second
	}
	return time.Second + rand.N(2*(mean-time.Second))
}
