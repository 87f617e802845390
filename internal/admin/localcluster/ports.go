package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	loopback   = "127.0.0.1"
	lowestPort = 10000
	maxPort    = 65535
)

// claims keep other clusters on this machine off our ports and subnet, also before a
// process has bound its port, and while it is down. Each is an abstract Unix socket,
// which only one process can have, and which the kernel frees however that process ends.
// It does not listen, so nobody can send it anything.
type claims []*os.File

// take claims a name, and reports whether it was free.
func (c *claims) take(what string) bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if unix.Bind(fd, &unix.SockaddrUnix{Name: "@torpor/" + what}) != nil {
		unix.Close(fd)
		return false
	}
	*c = append(*c, os.NewFile(uintptr(fd), what))
	return true
}

// releaseFrom gives up all but the first n claims.
func (c *claims) releaseFrom(n int) {
	for _, l := range (*c)[n:] {
		l.Close()
	}
	*c = (*c)[:n]
}

// takePorts claims count ports from first on, or none.
func (c *claims) takePorts(first, count int) error {
	before := len(*c)
	for port := first; port < first+count; port++ {
		if err := c.takePort(port); err != nil {
			c.releaseFrom(before)
			return fmt.Errorf("port %d is in use (%w)", port, err)
		}
	}
	return nil
}

func portName(port int) string { return fmt.Sprint("port/", port) }

// takePort claims a port, and checks that no other program listens on it.
func (c *claims) takePort(port int) error {
	if !c.take(portName(port)) {
		return errors.New("another Torpor cluster has it")
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(loopback, strconv.Itoa(port)))
	if err != nil {
		return err
	}
	listener.Close()
	return nil
}

// pickPorts claims count consecutive free ports. They are outside the range that the kernel
// gives to outgoing connections, one of which could take a port while its process is down.
func (c *claims) pickPorts(count int) (int, error) {
	// A new network namespace has this range for outgoing connections, whatever range the machine has.
	const usualLow, usualHigh = 32768, 60999
	low, high := usualLow, usualHigh
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(text), &low, &high)
	}
	const tries = 2000
	for try := range tries {
		first := lowestPort + rand.IntN(maxPort-lowestPort-count)
		last := first + count - 1
		inMachineRange := last >= low && first <= high
		inUsualRange := last >= usualLow && first <= usualHigh
		ephemeral := inMachineRange || inUsualRange
		// Some machines give every port to outgoing connections, so the second half of the tries accepts any port.
		if (!ephemeral || try > tries/2) && !anyPortReserved(first, count) && c.takePorts(first, count) == nil {
			return first, nil
		}
	}
	return 0, errors.New("found no free ports: check this process's limit on open files")
}

// assignPorts claims the ports that l remembers, and picks the rest. The APIs' ports begin at firstRouter, unless that is 0.
// The processes that only route have the first of those.
func (l *layout) assignPorts(c *claims, firstRouter int) error {
	assign := func(port, count int, mayMove bool) (int, error) {
		if port == 0 {
			return c.pickPorts(count)
		}
		// In a namespace of its own, a process finds every port free.
		if l.Subnet.IsValid() {
			return port, nil
		}
		err := c.takePorts(port, count)
		if err != nil && mayMove {
			return c.pickPorts(count)
		}
		return port, err
	}
	for n := range l.LoneRouters + l.Nodes {
		name := slot{RoleRouter, n + 1}.name()
		if n >= l.LoneRouters {
			name = slot{RoleNode, n - l.LoneRouters + 1}.name()
		}
		port := l.Routers[name]
		if firstRouter != 0 {
			port = firstRouter + n
		}
		port, err := assign(port, 1, firstRouter == 0)
		if err != nil {
			return fmt.Errorf("%w: stop what uses it, or choose another --port", err)
		}
		l.Routers[name] = port
	}
	for _, m := range l.slots() {
		if m.role == RoleRouter {
			continue
		}
		// Nodes and store servers announce their addresses, so they can move.
		port, err := assign(l.Ports[m.name()], m.ports(), m.role != RoleRegistry)
		if err != nil {
			return fmt.Errorf("%w, and %s needs it: stop what uses it", err, m.name())
		}
		l.Ports[m.name()] = port
	}
	return nil
}
