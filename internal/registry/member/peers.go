package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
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
)

// peers is the port for other members. It carries our own calls from the
// start, and raft only once a server is attached.
type peers struct {
	cfg    Config
	marks  *marks
	server *http.Server
	mux    *http.ServeMux
	client *http.Client
	etcd   atomic.Pointer[attached]

	voting   atomic.Bool // set from when this member decides to start a server until that has stopped
	absences absences
}

type attached struct {
	*etcdserver.EtcdServer
	http.Handler
}

func openPeers(cfg Config) (*peers, error) {
	marks, err := openMarks(cfg.Dir)
	if err != nil {
		return nil, err
	}
	p := &peers{cfg: cfg, marks: marks}
	if err := p.loadAbsences(); err != nil {
		marks.close()
		return nil, err
	}
	l, err := transport.NewTimeoutListener(cmp.Or(cfg.PeerListen, cfg.PeerAddr), "http", nil, rafthttp.DefaultConnReadTimeout, rafthttp.DefaultConnWriteTimeout)
	if err != nil {
		marks.close()
		return nil, err
	}
	bypassProxy(cfg.Peers)
	p.client = &http.Client{Transport: &http.Transport{TLSClientConfig: cfg.Keys.TLS(), IdleConnTimeout: 2 * time.Second, TLSHandshakeTimeout: 2 * time.Second,
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext}}
	mux := http.NewServeMux()
	p.mux = mux
	mux.Handle("POST "+witnessPath, handle(p.witness))
	mux.Handle("POST "+readmitPath, handle(p.readmit))
	mux.Handle("POST "+absencePath, handle(p.recordAbsence))
	mux.Handle("POST "+returnPath, handle(p.dropAbsence))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if etcd := p.etcd.Load(); etcd != nil && !p.isAbsent(r.Header.Get("X-Server-From")) {
			etcd.ServeHTTP(w, r)
		} else {
			http.Error(w, "this member is not serving yet", http.StatusServiceUnavailable)
		}
	})
	p.server = &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = p.server.Serve(tls.NewListener(l, cfg.Keys.TLS())) }() // until close
	return p, nil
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

func (p *peers) attach(s *etcdserver.EtcdServer) {
	p.etcd.Store(&attached{s, etcdhttp.NewPeerHandler(s.Logger(), s)})
}

func (p *peers) detach() {
	p.etcd.Store(nil)
	p.cutAbsent(nil)
	p.voting.Store(false)
}

func (p *peers) close() {
	p.server.Close()
	p.client.CloseIdleConnections()
	p.marks.close()
}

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
		_ = json.NewEncoder(w).Encode(out) // the caller sees the failure
	}
}

func (p *peers) call(ctx context.Context, addr, path string, timeout time.Duration, in, out any) error {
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
	resp, err := p.client.Do(req)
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
func (p *peers) others(fn func(name, addr string)) {
	var wg sync.WaitGroup
	for name, addr := range p.cfg.Peers {
		if name != p.cfg.Name {
			wg.Go(func() { fn(name, addr) })
		}
	}
	wg.Wait()
}
