// Package storetest runs real store servers for tests, and makes packs to put in them.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Cluster is a set of servers with one secret. They end with the test.
type Cluster struct {
	Keys    *trust.Keys
	Servers []*Server
	t       testing.TB
}

// Server is a SeaweedFS process, and a client of it alone.
type Server struct {
	actor.StoreServer
	*seaweed.Client
	Config seaweed.Config
	t      testing.TB
	cmd    *exec.Cmd
}

// NewCluster starts n servers, each on a machine of its own.
func NewCluster(t testing.TB, n int) *Cluster {
	keys, err := trust.New(trust.NewSecret())
	Must(t, err)
	c := &Cluster{Keys: keys, t: t}
	for range n {
		c.Add(t.TempDir()).launch()
	}
	for _, s := range c.Servers {
		s.await()
	}
	return c
}

// Add adds a server that is yet to be started.
func (c *Cluster) Add(dir string) *Server {
	name := fmt.Sprintf("store-%d", len(c.Servers)+1)
	cfg := seaweed.Config{Name: name, Dir: dir, Bin: Bin(c.t), Keys: c.Keys, Log: Log(c.t)}
	cfg.Host, cfg.Port = address(c.t, 10000, 20000, seaweed.Ports) // These are below the ephemeral ports.
	addr := net.JoinHostPort(cfg.Host, strconv.Itoa(cfg.Port))
	client, err := seaweed.NewClient(addr, c.Keys)
	Must(c.t, err)
	s := &Server{StoreServer: actor.StoreServer{Name: name, Addr: addr, Machine: name, Dir: dir}, Client: client, Config: cfg, t: c.t}
	c.t.Cleanup(func() {
		s.Kill()
		client.Close()
	})
	c.Servers = append(c.Servers, s)
	return s
}

// address returns a loopback address that nobody else will have, and the first of n free ports in a range.
// A program that listens on every address of the machine has its port on this one too.
func address(t testing.TB, lowest, highest, n int) (string, int) {
	host := [4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), byte(1 + rand.N(254))}
	for {
		if port := lowest + rand.N(highest-lowest); areFree(t, host, port, n) {
			return netip.AddrFrom4(host).String(), port
		}
	}
}

// areFree reports whether nobody listens on any of n ports. It only binds them, so
// a child process that has a copy of the socket for a moment keeps no server out.
func areFree(t testing.TB, host [4]byte, first, n int) bool {
	for port := first; port < first+n; port++ {
		fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		Must(t, err)
		Must(t, syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Addr: host, Port: port})
		syscall.Close(fd)
		if err == syscall.EADDRINUSE {
			return false
		}
		Must(t, err)
	}
	return true
}

// List returns the servers as the registry would.
func (c *Cluster) List() (list []actor.StoreServer) {
	for _, s := range c.Servers {
		list = append(list, s.StoreServer)
	}
	return list
}

// Store returns a new client of all the servers.
func (c *Cluster) Store(machine string) *replica.Store {
	st := replica.New(c.Keys, machine, Log(c.t))
	st.SetServers(c.List())
	c.t.Cleanup(st.Close)
	return st
}

// Order returns the servers as an owner prefers them.
func (c *Cluster) Order(st *replica.Store, owner actor.UID) (order []*Server) {
	for _, next := range st.Servers().Order(seaweed.GroupOf(owner)) {
		for _, s := range c.Servers {
			if s.Name == next.Name {
				order = append(order, s)
			}
		}
	}
	return order
}

// CPUSeconds adds up the CPU time of this process and the servers.
func (c *Cluster) CPUSeconds() (seconds float64) {
	pids := []int{os.Getpid()}
	for _, s := range c.Servers {
		pids = append(pids, s.Pid())
	}
	for _, pid := range pids {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		Must(c.t, err)
		var user, system float64
		fmt.Sscan(strings.Join(strings.Fields(string(stat))[13:], " "), &user, &system)
		seconds += (user + system) / 100
	}
	return seconds
}

// Start starts the server, and waits until it answers.
func (s *Server) Start() {
	s.launch()
	s.await()
}

func (s *Server) launch() {
	cmd, err := seaweed.Command(s.Config)
	Must(s.t, err)
	defer cmd.ExtraFiles[0].Close()
	start(s.t, s.Name, cmd)
	s.cmd = cmd
}

func (s *Server) await() {
	Eventually(s.t, func() error { return s.Ping(context.Background()) })
}

// start starts a process, and logs the end of its output if the test fails.
func start(t testing.TB, name string, cmd *exec.Cmd) {
	out, err := os.CreateTemp("", "torpor-store-log")
	Must(t, err)
	os.Remove(out.Name())
	cmd.Stdout = out
	cmd.Stderr = out
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	Must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
		// SeaweedFS leaves two sockets behind, named by port.
		for _, arg := range cmd.Args {
			var port int
			for _, part := range []string{"master", "volume", "filer", "s3"} {
				if _, err := fmt.Sscanf(arg, "-"+part+".port.grpc=%d", &port); err == nil {
					os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port))
				}
			}
		}
		if info, err := out.Stat(); err == nil && t.Failed() {
			tail := make([]byte, min(info.Size(), 3<<10))
			out.ReadAt(tail, info.Size()-int64(len(tail)))
			t.Logf("%s said:\n%s", name, tail)
		}
		out.Close()
	})
}

// Kill kills the server, if it runs.
func (s *Server) Kill() { s.Stop(syscall.SIGKILL) }

// Stop sends a signal, and waits for the server to end.
func (s *Server) Stop(sig syscall.Signal) {
	if s.cmd != nil {
		s.cmd.Process.Signal(sig)
		s.cmd.Wait()
		s.cmd = nil
	}
}

// Freeze stops the server until Thaw.
func (s *Server) Freeze() {
	Must(s.t, s.cmd.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(s.cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	Must(s.t, err)
}

// Thaw ends a Freeze.
func (s *Server) Thaw() { Must(s.t, s.cmd.Process.Signal(syscall.SIGCONT)) }

// Pid returns the running server's process id.
func (s *Server) Pid() int { return s.cmd.Process.Pid }

// File returns the path of one of a volume's files.
func (s *Server) File(volume int, ext string) string {
	return filepath.Join(s.Config.Dir, "volumes", strconv.Itoa(volume)+ext)
}

// Has reports whether the server has a sound copy.
func (s *Server) Has(id actor.PackID) bool {
	data, err := s.Get(context.Background(), id, 0, -1)
	return err == nil && Check(id)(data) == nil
}

// Bin returns the repository's bin folder.
func Bin(t testing.TB) string {
	dir, err := os.Getwd()
	Must(t, err)
	for ; dir != "/"; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "bin", "weed")); err == nil {
			return filepath.Join(dir, "bin")
		}
	}
	t.Fatal("bin/weed is missing: run `make build`")
	return ""
}

// Log returns a logger that writes to the test's output until the test ends.
func Log(t testing.TB) *slog.Logger {
	level := new(slog.LevelVar)
	t.Cleanup(func() { level.Set(slog.LevelError + 1) })
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: level}))
}

// Must ends the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until cond returns nil. Its limit is there to end a test that would hang.
func Eventually(t testing.TB, cond func() error) {
	t.Helper()
	for start := time.Now(); ; {
		asked := time.Now()
		if err := cond(); err == nil {
			return
		} else if time.Since(start) > 2*time.Minute {
			t.Fatal(err)
		}
		// Asking can cost more than the work that is awaited, so it gets only part of the time.
		time.Sleep(20*time.Millisecond + min(2*time.Since(asked), 2*time.Second))
	}
}
