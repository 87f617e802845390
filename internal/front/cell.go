package front

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/textfile"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	// probeEvery is the time between two probes of a ready router, and probeTimeout is how long one may take, as in the Go client.
	probeEvery   = time.Second
	probeTimeout = 2 * time.Second
	// silentAfter is how many probes in a row must time out before a router's calls are given up. They then outlast a node's lease.
	silentAfter = 3
	// retryEvery paces whatever is tried again. It is a judgement.
	retryEvery = 100 * time.Millisecond
)

// Cell describes one cluster.
type Cell struct {
	Name string `json:"name"`
	// Routers has the URLs of some of its routers.
	Routers []string `json:"routers"`
	// Token is one that may list its tenants. The front uses it for nothing else.
	Token string `json:"token"`
	// CA is a PEM file with the authorities of its routers' certificates. Without it, the system's are trusted.
	CA string `json:"ca,omitempty"`
}

// File is the content of the file that lists the cells.
type File struct {
	Cells []Cell `json:"cells"`
}

// ReadCells reads a File.
func ReadCells(path string) ([]Cell, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var file File
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return file.Cells, nil
}

type cell struct {
	name    string
	routers []*router
	log     *slog.Logger
	// tenants is its latest list, which is empty at first. It is never nil.
	tenants atomic.Pointer[list]
	// wanted has a value while a call waits for a newer list.
	wanted chan struct{}
}

func newCells(cfg Config) (cells []*cell, _ error) {
	if len(cfg.Cells) == 0 {
		return nil, errors.New("no cell is listed")
	}
	for _, c := range cfg.Cells {
		if err := actor.CheckName("cell's name", c.Name); err != nil {
			return nil, err
		}
		if len(c.Routers) == 0 || c.Token == "" || slices.ContainsFunc(cells, func(other *cell) bool { return other.name == c.Name }) {
			return nil, fmt.Errorf("cell %s must be listed once, with its routers and a token", c.Name)
		}
		made := &cell{name: c.Name, log: cfg.Log.With("cell", c.Name), wanted: make(chan struct{}, 1)}
		made.tenants.Store(&list{})
		for _, address := range c.Routers {
			r, err := newRouter(c, address)
			if err != nil {
				return nil, fmt.Errorf("cell %s: %w", c.Name, err)
			}
			r.timeout = cmp.Or(cfg.probeTimeout, probeTimeout)
			made.routers = append(made.routers, r)
		}
		cells = append(cells, made)
	}
	return cells, nil
}

// pick returns one of the healthiest routers. It waits while none answers.
func (c *cell) pick(ctx context.Context) (*router, error) {
	for {
		for _, wanted := range []health{ready, unready} {
			for _, i := range rand.Perm(len(c.routers)) {
				if c.routers[i].health.Load() == wanted {
					return c.routers[i], nil
				}
			}
		}
		if wait.Sleep(ctx, retryEvery/4) != nil {
			return nil, c.errUnreachable()
		}
	}
}

func (c *cell) errUnreachable() error {
	return actor.Errorf(actor.NotDelivered, "no router of the cell %s answers: try again", c.name)
}

// health is what a router's last probe found.
type health = int32

const (
	unreachable health = iota
	unready            // It is slow, drained, stopping or cut off, and may still serve.
	ready
)

// router is one router of a cell.
type router struct {
	url *url.URL
	// client has the front's own token.
	client *client.Client
	// timeout bounds a probe, and the making of a connection.
	timeout time.Duration
	health  atomic.Int32
	// answered is set by each answer to a call, and cleared as each probe begins.
	answered atomic.Bool
	// heard ends once the router has fallen silent, and is replaced when it answers again. It is set unless health has always been zero.
	heard atomic.Pointer[context.Context]
}

func newRouter(c Cell, address string) (*router, error) {
	r := &router{client: client.New(address, c.Token)}
	var err error
	r.url, err = url.Parse(r.client.URL)
	if err != nil || r.url.Host == "" || r.url.Scheme != "http" && r.url.Scheme != "https" || r.client.URL != r.url.Scheme+"://"+r.url.Host {
		return nil, fmt.Errorf("write a router as http://HOST:PORT or https://HOST:PORT, and not as %q", address)
	}
	if c.CA != "" {
		err = r.client.TrustFile(c.CA)
	}
	r.transport().DialContext = dial
	r.transport().ExpectContinueTimeout = time.Second
	return r, err
}

func (r *router) transport() *http.Transport { return r.client.HTTP.Transport.(*http.Transport) }

var errSilent = errors.New("its router has fallen silent")

// untilSilent returns a context that also ends if the router falls silent, unless detach has been called.
func (r *router) untilSilent(ctx context.Context) (_ context.Context, detach func() bool) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, context.AfterFunc(*r.heard.Load(), func() { cancel(errSilent) })
}

// watch probes the router until ctx ends. A late answer to a call shows nothing, since a guest may take an hour.
func (r *router) watch(ctx context.Context, log *slog.Logger) {
	defer r.transport().CloseIdleConnections()
	var fallSilent context.CancelFunc
	timeouts := 0
	for ctx.Err() == nil {
		r.answered.Store(false)
		probing, cancel := context.WithTimeout(ctx, r.timeout)
		answer, err := r.client.Do(probing, http.MethodGet, "/readyz", nil, nil)
		if wait.IsUnreachable(err) {
			<-probing.Done() // It counts as a probe that got no answer, and takes as long.
		}
		now := unreachable
		switch {
		case err == nil:
			timeouts = 0
			now = unready
			if answer.Status == http.StatusOK {
				now = ready
			}
			if fallSilent == nil {
				heard, end := context.WithCancel(context.Background())
				r.heard.Store(&heard)
				fallSilent = end
			}
		case probing.Err() != nil && r.answered.Load() && fallSilent != nil: // It is only slow. To give its calls up would add to its load.
			timeouts = 0
			now = unready
		case probing.Err() != nil: // A router that refuses connections is not silent: it may be stopping, and answer what it has.
			timeouts++
		}
		cancel()
		if timeouts == silentAfter && fallSilent != nil {
			fallSilent()
			fallSilent = nil
		}
		if r.health.Swap(now) != now && ctx.Err() == nil {
			log.Info("a router's health has changed", "router", r.client.URL, "ready", now == ready, "error", err)
		}
		pause := retryEvery
		if now == ready {
			pause = probeEvery
		}
		_ = wait.Sleep(ctx, pause) // The loop's condition checks ctx.
	}
}
