package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/torpor-dev/torpor/internal/support/handshakes"
)

// group is this member's side of a registry of several members. It serves the port for other members,
// which carries Torpor's own calls from the start, and raft's messages only while a server is attached.
type group struct {
	cfg    Config
	state  *state
	seed   uint64 // seed is this member's random part in the id of a founding. It also tells this process from any other.
	server *http.Server
	mux    *http.ServeMux
	client *http.Client
	etcd   atomic.Pointer[attached] // etcd is nil while no server is attached.

	voting   atomic.Bool // voting is set from when this member decides to start a server until that has stopped.
	absences absences
}

// attached is a running etcd server, with its handler for raft's messages.
type attached struct {
	*etcdserver.EtcdServer
	http.Handler
}

func openGroup(cfg Config) (*group, error) {
	state, err := openState(cfg.Dir)
	if err != nil {
		return nil, err
	}
	g := &group{cfg: cfg, state: state, seed: rand.Uint64()}
	if err := g.loadAbsences(); err != nil {
		state.close()
		return nil, err
	}
	addr := cmp.Or(cfg.PeerListen, cfg.PeerAddr)
	l, err := transport.NewTimeoutListener(addr, "http", nil, rafthttp.DefaultConnReadTimeout, rafthttp.DefaultConnWriteTimeout)
	if err != nil {
		state.close()
		return nil, err
	}
	bypassProxy(cfg.Peers)
	g.client = &http.Client{Transport: &http.Transport{
		TLSClientConfig:     cfg.Keys.TLS(),
		IdleConnTimeout:     2 * time.Second,
		TLSHandshakeTimeout: 2 * time.Second,
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
	}}
	mux := http.NewServeMux()
	g.mux = mux
	mux.Handle("POST "+witnessPath, handle(g.witness))
	mux.Handle("POST "+readmitPath, handle(g.readmit))
	mux.Handle("POST "+absencePath, handle(g.recordAbsence))
	mux.Handle("POST "+returnPath, handle(g.dropAbsence))
	mux.Handle("POST "+settledPath, handle(g.settled))
	mux.Handle("POST "+acknowledgedPath, handle(g.acknowledged))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if etcd := g.etcd.Load(); etcd != nil && !g.isAbsent(r.Header.Get("X-Server-From")) {
			etcd.ServeHTTP(w, r)
		} else {
			http.Error(w, "this member is not serving yet", http.StatusServiceUnavailable)
		}
	})
	g.server = &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}
	handshakes.Bound(g.server)
	go func() { _ = g.server.Serve(tls.NewListener(l, cfg.Keys.TLS())) }() // It serves until close is called.
	return g, nil
}

// bypassProxy keeps raft's traffic from a proxy named in the environment. etcd has no setting for that.
func bypassProxy(addrs map[string]string) {
	if os.Getenv("HTTPS_PROXY") == "" && os.Getenv("https_proxy") == "" {
		return
	}
	hosts := cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))
	for _, addr := range addrs {
		hosts += "," + addr
	}
	os.Setenv("NO_PROXY", hosts)
}

func (g *group) attach(s *etcdserver.EtcdServer) {
	g.etcd.Store(&attached{s, etcdhttp.NewPeerHandler(s.Logger(), s)})
}

func (g *group) detach() {
	g.etcd.Store(nil)
	g.blockAbsent(nil)
	g.voting.Store(false)
}

func (g *group) close() {
	g.server.Close()
	g.client.CloseIdleConnections()
	g.state.close()
}

// handle makes an HTTP handler of fn, whose argument and result travel as JSON.
func handle[In, Out any](fn func(context.Context, In) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in In
		var out Out
		err := json.NewDecoder(r.Body).Decode(&in)
		if err == nil {
			out, err = fn(r.Context(), in)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(out) // If this fails, the caller finds out.
	}
}

// call calls the function that another member has at path. See handle.
func (g *group) call(ctx context.Context, addr, path string, timeout time.Duration, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := g.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		return err
	}
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s says: %s", addr, bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, out)
}

// others calls fn for each other member at once, and waits.
func (g *group) others(fn func(name, addr string)) {
	var wg sync.WaitGroup
	for name, addr := range g.cfg.Peers {
		if name != g.cfg.Name {
			wg.Go(func() { fn(name, addr) })
		}
	}
	wg.Wait()
}
