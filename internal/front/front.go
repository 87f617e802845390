// Package front sends each call to the cell of its tenant, as docs/cells.md describes it. A cell is an ordinary cluster.
//
// The front stores nothing and decides no access. It reads what a call claims (route.go), looks that up in its copies of the cells'
// lists of tenants (directory.go), and passes the call on with the caller's own token (proxy.go), which the cell checks.
// So a false claim can only send a call to a cell that refuses it.
//
// Two rules keep its own answers right. One cell's word is enough to say where a tenant is, so a frozen cell holds up no other's calls.
// But to say that a tenant is nowhere takes the word of every cell, given since the call arrived. journal/cells.md has the reasons.
package front

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/api"
	"github.com/torpor-dev/torpor/internal/gateway/e2b"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/gateway/listener"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

const (
	// These are a router's own default, least and longest wait.
	defaultWait = 10 * time.Second
	leastWait   = 500 * time.Millisecond
	longestWait = 5 * time.Minute
	// stopWait is how long a front that stops lets its calls go on, as a lone router does.
	stopWait = 30 * time.Second
)

// A router breaks an answer off if the front takes none of it for a minute. The kernel lets bytes move on only when a part of a buffer
// is free, which takes a slow client minutes if the buffer has grown large. So these bound the two buffers. They are judgements.
const (
	unsentToClient = 64 << 10
	unreadFromCell = 64 << 10
)

// Config describes a front.
type Config struct {
	Cells []Cell
	// TLSCert and TLSKey are PEM files. They are empty for plain HTTP.
	TLSCert, TLSKey string
	Log             *slog.Logger

	// probeTimeout is zero but in tests.
	probeTimeout time.Duration
}

type front struct {
	directory
	// creating has a value while a tenant is being created.
	creating chan struct{}
}

// Serve serves a socket from listener.Socket until ctx ends, and closes it. It waits for no cell before it begins.
func Serve(ctx context.Context, socket net.Listener, cfg Config) error {
	defer socket.Close()
	cells, err := newCells(cfg)
	if err != nil {
		return err
	}
	f := &front{directory: directory{cells: cells, changed: make(chan struct{})}, creating: make(chan struct{}, 1)}
	server := &http.Server{Handler: f, ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 5 * time.Minute}
	l, err := listener.New(socket, server)
	if err != nil {
		return err
	}
	l.MaxUnsent = unsentToClient
	if cfg.TLSCert != "" {
		if l.TLS, err = listener.LoadTLS(cfg.TLSCert, cfg.TLSKey, cfg.Log); err != nil {
			return errors.Join(err, l.Close())
		}
	}
	listeners := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return withLinks(listeners(ctx, c)) }

	serving, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	server.BaseContext = func(net.Listener) context.Context { return serving }
	for _, c := range cells {
		go f.follow(serving, c)
		for _, r := range c.routers {
			go r.watch(serving, c.log)
		}
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	stopping, cancel := context.WithTimeout(serving, stopWait)
	defer cancel()
	l.CloseGracefully()
	_ = server.Shutdown(stopping) // Close cuts whatever outlasts that.
	for !l.Empty() && stopping.Err() == nil {
		time.Sleep(retryEvery) // Shutdown does not wait for upgraded connections.
	}
	_ = server.Close() // Its only error would be that the listener is closed already.
	return nil
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	listener.ConnOf(r).Pass() // Only a cell puts the requests of several connections in order.
	if !e2b.Handles(r) && (r.URL.Path == "/healthz" || r.URL.Path == "/readyz") {
		_, _ = io.WriteString(w, "ok\n")
		return
	}
	if err := f.serve(w, r); err != nil {
		refuse(w, r, err)
	}
}

// serve returns an error only if it has written nothing.
func (f *front) serve(w http.ResponseWriter, r *http.Request) error {
	call := &call{w: w, r: r, arrived: listener.ConnOf(r).Arrived()}
	holding, cancel := context.WithDeadline(r.Context(), deadlineOf(r, call.arrived))
	defer cancel()
	var err error
	if call.cell, err = f.route(holding, r); err != nil {
		return err
	}
	if name, ok := tenantCreatedBy(r); ok {
		return f.createTenant(holding, call, name)
	}
	return call.pass(holding)
}

// deadlineOf returns the time until which the front may hold a request.
func deadlineOf(r *http.Request, arrived time.Time) time.Time {
	return arrived.Add(max(waitOf(r), leastWait))
}

// waitOf returns a request's Torpor-Wait. It leaves a wrong one for the cell to refuse.
func waitOf(r *http.Request) time.Duration {
	wait, err := time.ParseDuration(r.Header.Get(peer.HeaderWait))
	if err != nil || wait < 0 || wait > longestWait {
		return defaultWait
	}
	return wait
}

// refuse writes an error in the form of the API that a request is for.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal, ok := errors.AsType[*actor.Error](err)
	if !ok {
		refusal = actor.Errorf(actor.Unconfirmed, "the call's cell did not answer (%.300v), so it may or may not have had the call", err)
	}
	httpx.CloseIfBodyUnread(w, r)
	if e2b.Handles(r) {
		e2b.Refuse(w, r, refusal)
		return
	}
	if key := r.Header.Get(peer.HeaderKey); key != "" {
		w.Header().Set(peer.HeaderKey, key)
	}
	api.Refuse(w, refusal.Code, refusal)
}
