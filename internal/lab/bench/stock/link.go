package stock

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Every sandbox has the same addresses, so a guest can resume in any.
const (
	hostIP, hostMAC   = "169.254.8.1", "02:00:00:00:08:01"
	guestIP, guestMAC = "169.254.8.2", "02:00:00:00:08:02"
)

// namespace is a network namespace with no name. A thread holds it, so it cannot outlast this process.
type namespace struct {
	tid   int
	calls chan func()
}

func newNamespace() (*namespace, error) {
	n := &namespace{calls: make(chan func())}
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with this goroutine.
		for call := range n.calls {
			call()
		}
	}()
	return n, n.do(func() error {
		n.tid = unix.Gettid()
		return unix.Unshare(unix.CLONE_NEWNET)
	})
}

// do calls fn on the namespace's thread.
func (n *namespace) do(fn func() error) error {
	done := make(chan error)
	n.calls <- func() { done <- fn() }
	return <-done
}

func (n *namespace) path() string { return fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), n.tid) }

func (n *namespace) ip(commands ...string) error {
	return n.do(func() error {
		cmd := exec.Command("ip", "-batch", "-")
		cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("ip: %w: %s", err, out)
		}
		return nil
	})
}

// link is a veth pair between a sandbox's namespace and one from which we dial.
type link struct{ host, guest *namespace }

func (l *link) open() (err error) {
	if l.host, err = newNamespace(); err != nil {
		return err
	}
	if l.guest, err = newNamespace(); err != nil {
		return err
	}
	err = l.host.ip(
		fmt.Sprintf("link add name host address %s type veth peer name eth0 address %s netns %d", hostMAC, guestMAC, l.guest.tid),
		"address add "+hostIP+"/30 dev host", "link set dev host up")
	if err != nil {
		return err
	}
	// With neighbours known beforehand, no wake waits for ARP.
	err = l.guest.ip("link set dev lo up", "link set dev eth0 addrgenmode none", "address add "+guestIP+"/30 dev eth0", "link set dev eth0 up",
		fmt.Sprintf("neighbour replace %s lladdr %s dev eth0 nud permanent", hostIP, hostMAC))
	if err != nil {
		return err
	}
	return l.host.ip(fmt.Sprintf("neighbour replace %s lladdr %s dev host nud permanent", guestIP, guestMAC))
}

func (l *link) dial(ctx context.Context, port int) (conn net.Conn, err error) {
	err = l.host.do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(guestIP, ":", port))
		return err
	})
	return conn, err
}

func (l *link) close() {
	for _, n := range []*namespace{l.host, l.guest} {
		if n != nil {
			close(n.calls)
		}
	}
}
