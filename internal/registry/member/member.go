// Package member runs one member of the registry: an embedded etcd server.
//
// A loop looks after the server. It starts it only once the disk has room
// (space.go) and is known not to have gone back in time (witness.go, clients.go),
// replaces a member whose disk has (rejoin.go) or whose log the others have left behind
// (absence.go), and keeps its history short (tidy.go).
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/registry/seen"
	"github.com/torpor-dev/torpor/internal/trust"
)

// Config describes a member. Addresses are HOST:PORT.
type Config struct {
	Name string
	Dir  string

	Listen string // for clients. The port may be 0: the member then tries to keep the one that it last had
	Addr   string // the same, as clients should dial it; by default, where it listens

	PeerListen string // for other members; by default, PeerAddr. A registry of one needs none
	PeerAddr   string // the same, as they should dial it; by default, Peers[Name]
	// Peers has the PeerAddr of every founder, this one too, by name. It is empty in a registry of one.
	Peers map[string]string

	// ReadStore, if not nil, returns how far the store's catalog says that the log had come. It asks no registry.
	ReadStore func(context.Context) (seen.Point, error) `json:"-"`
	// ReportLost, if not nil, is given the keys of writes that this member had, and that the others went on without.
	// The member serves at addr. A report is repeated until it succeeds.
	ReportLost func(ctx context.Context, addr string, keys [][]byte) error `json:"-"`

	Keys *trust.Keys
	Log  *slog.Logger
}

// Member is a running member.
type Member struct {
	cfg     Config
	files   trust.Files
	lock    *os.File
	clients *net.TCPListener
	peers   *peers // nil in a registry of one
	dbSize  int64  // when the last server stopped

	tidy     atomic.Pointer[tidy] // of the latest server
	identity atomic.Uint64        // see seen.Point

	serving chan struct{} // closed when it first serves
	stop    context.CancelFunc
	done    chan struct{}
	err     error // set before done is closed
}

// Start returns once the member serves. That takes a quorum, and at the very
// first start it takes every founder. ctx bounds only that wait.
func Start(ctx context.Context, cfg Config) (*Member, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	m := &Member{cfg: cfg, serving: make(chan struct{}), done: make(chan struct{})}
	m.cfg.Name = cmp.Or(cfg.Name, "registry")
	if err := m.open(); err != nil {
		m.release()
		return nil, fmt.Errorf("start the registry in %s: %w", cfg.Dir, err)
	}
	var life context.Context
	life, m.stop = context.WithCancel(context.Background())
	go func() {
		defer close(m.done)
		defer m.release()
		if err := m.supervise(life); life.Err() == nil {
			m.err = fmt.Errorf("run the registry in %s: %w", cfg.Dir, err)
		}
	}()
	select {
	case <-m.serving:
		return m, nil
	case <-m.done:
		return nil, m.Close()
	case <-ctx.Done():
		return nil, errors.Join(fmt.Errorf("wait for the registry's other members: %w", ctx.Err()), m.Close())
	}
}

func (m *Member) open() (err error) {
	cfg := &m.cfg
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return err
	}
	if m.lock, err = os.Open(cfg.Dir); err != nil {
		return err
	}
	if err := lock(m.lock); err != nil {
		return err
	}
	if err := m.listen(); err != nil {
		return err
	}
	if len(cfg.Peers) > 0 && cfg.Peers[cfg.Name] == "" {
		return fmt.Errorf("the list of members must include this one, %q", cfg.Name)
	}
	if len(cfg.Peers) <= 1 {
		return nil
	}
	cfg.PeerAddr = cmp.Or(cfg.PeerAddr, cfg.Peers[cfg.Name])
	if cfg.PeerAddr != cfg.Peers[cfg.Name] {
		return fmt.Errorf("the list of members has %s at %s, not at %s", cfg.Name, cfg.Peers[cfg.Name], cfg.PeerAddr)
	}
	if m.files, err = cfg.Keys.WriteFiles(filepath.Join(cfg.Dir, "tls")); err != nil {
		return err
	}
	if m.peers, err = openPeers(*cfg); err == nil {
		m.peers.mux.Handle("POST "+logPath, handle(m.describeLog))
	}
	return err
}

// lock allows a process that has just been killed a moment to let go.
func lock(dir *os.File) error {
	for range 100 {
		if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != unix.EWOULDBLOCK {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	return errors.New("another process is using the folder")
}

func (m *Member) listen() error {
	cfg := &m.cfg
	host, port, err := net.SplitHostPort(cmp.Or(cfg.Listen, cfg.Addr, "127.0.0.1:0"))
	if err != nil {
		return err
	}
	last, _ := AddrIn(cfg.Dir)
	var l net.Listener
	if _, lastPort, err := net.SplitHostPort(last); err == nil && port == "0" {
		l, _ = net.Listen("tcp", net.JoinHostPort(host, lastPort))
	}
	if l == nil {
		if l, err = net.Listen("tcp", net.JoinHostPort(host, port)); err != nil {
			return err
		}
	}
	m.clients = l.(*net.TCPListener)

	if cfg.Addr == "" || strings.HasSuffix(cfg.Addr, ":0") {
		bound := l.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			host, _, _ = net.SplitHostPort(cmp.Or(cfg.Addr, cfg.Peers[cfg.Name], "127.0.0.1:0"))
		}
		cfg.Addr = net.JoinHostPort(host, fmt.Sprint(bound.Port))
	}
	if cfg.Addr == last {
		return nil
	}
	return os.WriteFile(filepath.Join(cfg.Dir, "addr"), []byte(cfg.Addr+"\n"), 0o600)
}

// AddrIn returns the Addr of the member that last ran in dir.
func AddrIn(dir string) (string, error) {
	addr, err := os.ReadFile(filepath.Join(dir, "addr"))
	return strings.TrimSpace(string(addr)), err
}

func (m *Member) release() {
	if m.peers != nil {
		m.peers.close()
	}
	if m.clients != nil {
		m.clients.Close()
	}
	m.lock.Close()
}

// supervise runs one server after another, until ctx ends or there is a failure that it cannot mend.
func (m *Member) supervise(ctx context.Context) error {
	for {
		if err := m.awaitSpace(ctx); err != nil {
			return err
		}
		switch err := m.serve(ctx); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errNoSpace), errors.Is(err, errRejoin), errors.Is(err, errAbsent):
			m.cfg.Log.Warn("the registry member is starting again", "reason", err)
			sleep(ctx, 200*time.Millisecond)
		default:
			return err
		}
	}
}

// Addr returns the HOST:PORT for clients.
func (m *Member) Addr() string { return m.cfg.Addr }

// Done is closed when the member has stopped, by Close or by a failure that Close then returns.
func (m *Member) Done() <-chan struct{} { return m.done }

// Close stops the member. A leader first hands over.
func (m *Member) Close() error {
	m.stop()
	<-m.done
	return m.err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
