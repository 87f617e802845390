// Package server runs one member of the registry: an embedded etcd server.
//
// A loop, supervise, starts one etcd server after another. It starts one only once the disk has room (space.go), and is known
// not to have gone back in time, as it would if it were restored from a backup (counters.go, founding.go, startcheck.go). A member whose
// disk has gone back joins afresh (rejoin.go). So does one whose log the others have left behind (absence.go).
// While a server runs, maintenance.go keeps its history short.
package server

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

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Config describes a member. Addresses are HOST:PORT.
type Config struct {
	// Name is the member's name among the others. The default is "registry".
	Name string
	// Dir is the folder for all of the member's files.
	Dir string
	// OwnsDir is set if the caller has claimed Dir, or a folder above it. Any other process that has Dir locked is then dying.
	OwnsDir bool

	// Listen is where it listens for clients. The port may be 0: the member then tries to keep the one that it last had.
	Listen string
	// Addr is where clients should dial it. The default is where it listens.
	Addr string

	// PeerListen is where it listens for other members, which etcd calls peers. The default is PeerAddr. A registry of one needs none.
	PeerListen string
	// PeerAddr is where other members should dial it. The default is Peers[Name].
	PeerAddr string
	// Peers has the PeerAddr of every founding member, this one too, by name. It is empty in a registry of one.
	Peers map[string]string

	// ReadStore, if not nil, returns how far the store's catalog says that the log had come. It asks no registry.
	ReadStore func(context.Context) (logmark.Point, error) `json:"-"`
	// ReportLost, if not nil, is given the keys of writes that this member had, and that the others went on without.
	// The member serves at addr. A report is repeated until it succeeds.
	ReportLost func(ctx context.Context, addr string, keys [][]byte) error `json:"-"`

	Keys *trust.Keys
	Log  *slog.Logger

	room int64 // Tests lower room. Zero means logmark.Room.

	// ShortOfMemory, if set, reports whether the process has too little RAM for a database with so many bytes in use to
	// grow. The registry is then full.
	ShortOfMemory func(inUse int64) bool `json:"-"`
}

// Member is a running member.
type Member struct {
	// heldDir leads to cfg.Dir through an open descriptor. etcd makes and deletes its files by
	// their paths, and must not do so on a disk that is mounted over the folder after the start.
	heldDir string

	cfg     Config
	files   trust.Files
	lock    *os.File // lock is the folder, which is locked against other processes.
	clients *net.TCPListener
	anchor  *keeper.Keeper // anchor keeps nodes' logs, and shares the clients' port.
	group   *group         // group is nil in a registry of one.
	dbSize  int64          // dbSize is the size of the database when it was last checked.

	maintenance atomic.Pointer[maintenance] // maintenance is that of the latest server.
	full        atomic.Bool                 // full is set while the database has no room for more.
	identity    atomic.Uint64               // identity is a hash of the registry's identity, or 0 until that is known.

	serving chan struct{} // serving is closed when the member first serves.
	stop    context.CancelFunc
	done    chan struct{}
	err     error // err is set before done is closed.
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
		err := m.supervise(life)
		if life.Err() == nil {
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

// open locks the folder, and opens the member's ports and its own files. release undoes that.
func (m *Member) open() (err error) {
	cfg := &m.cfg
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return err
	}
	if m.lock, err = os.Open(cfg.Dir); err != nil {
		return err
	}
	if err := lock(m.lock, cfg.OwnsDir); err != nil {
		return err
	}
	m.heldDir = fmt.Sprintf("/proc/self/fd/%d", m.lock.Fd())
	if err := m.discardUnusedDatabases(); err != nil {
		return err
	}
	if err := m.checkFormat(); err != nil {
		return err
	}
	m.startAnchor()
	if err := m.listen(); err != nil {
		return err
	}
	if err := showListening(m.lock); err != nil {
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
	if m.group, err = openGroup(*cfg); err != nil {
		return err
	}
	m.group.mux.Handle("POST "+logPath, handle(m.describeLog))
	return nil
}

// lock locks a folder. It waits, since a process that has just been killed may still hold the lock, on a busy machine for seconds.
func lock(dir *os.File, holderIsDying bool) error {
	patience := 2 * time.Second
	if holderIsDying {
		patience = time.Minute
	}
	for range patience / (20 * time.Millisecond) {
		if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != unix.EWOULDBLOCK {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
	return errors.New("another process is using the folder")
}

// showListening takes a second lock on the folder, of a kind that does not meet the first. LookIn looks for it.
func showListening(dir *os.File) error {
	return unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

// LookIn reports whether a member has dir now, and whether it listens yet. A copy of a running member's folder has that member's
// address, but not its locks. So AddrIn is known to be the folder's own only once its member listens.
func LookIn(dir string) (held, listens bool, _ error) {
	folder, err := os.Open(dir)
	if errors.Is(err, os.ErrNotExist) {
		return false, false, nil
	}
	if err != nil {
		return false, false, err
	}
	defer folder.Close() // A member that starts at this moment waits for that.
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_SH|unix.LOCK_NB); err != unix.EWOULDBLOCK {
		return false, false, err
	}
	second := unix.Flock_t{Type: unix.F_WRLCK}
	err = unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &second)
	return true, err == nil && second.Type != unix.F_UNLCK, err
}

// listen opens the port for clients, sets cfg.Addr, and records that in the folder.
func (m *Member) listen() error {
	cfg := &m.cfg
	host, port, err := net.SplitHostPort(cmp.Or(cfg.Listen, cfg.Addr, "127.0.0.1:0"))
	if err != nil {
		return err
	}
	last, _ := AddrIn(cfg.Dir)
	var l net.Listener
	if _, lastPort, err := net.SplitHostPort(last); err == nil && port == "0" {
		l, _ = net.Listen("tcp", net.JoinHostPort(host, lastPort)) // If that port is taken, any other will do.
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
	if m.group != nil {
		m.group.close()
	}
	if m.clients != nil {
		m.clients.Close()
	}
	if m.anchor != nil {
		m.anchor.Close()
	}
	m.lock.Close()
}

// supervise runs one server after another, until ctx ends or there is a failure that it cannot mend.
func (m *Member) supervise(ctx context.Context) error {
	for {
		if err := m.awaitSpace(ctx); err != nil {
			return err
		}
		err := m.serve(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errNoSpace), errors.Is(err, errNoDescriptors), errors.Is(err, errRejoin), errors.Is(err, errAbsent):
			m.cfg.Log.Warn("the registry member is starting again", "reason", err)
			wait.Sleep(ctx, 200*time.Millisecond)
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
