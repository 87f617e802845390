package localcluster

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Reserve keeps other clusters on this machine from picking the ports and the subnet of the cluster in dir, until this
// process ends. A cluster's own claims end with `torpor up`, so this is for a caller that will stop it and start it again.
// Call it while the cluster is up, and again after each start, since a start may move a port.
//
// A reservation is an abstract Unix socket, as a claim is. It is a datagram socket, so that others can find it without taking it.
func Reserve(dir string) error {
	l, err := readLayout(dir)
	if err != nil {
		return err
	}
	for _, name := range l.addressNames() {
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("reserve %s: %w", name, err)
		}
		if err := unix.Bind(fd, reservation(name)); err != nil {
			unix.Close(fd)
			if !errors.Is(err, unix.EADDRINUSE) { // An earlier call may have reserved it.
				return fmt.Errorf("reserve %s: %w", name, err)
			}
		}
	}
	return nil
}

// addressNames returns the names of what no other cluster may use. A cluster that has a subnet shares no port with others.
func (l layout) addressNames() (names []string) {
	if l.Subnet.IsValid() {
		return []string{l.Subnet.name()}
	}
	for _, port := range l.Routers {
		names = append(names, portName(port))
	}
	for _, m := range l.slots() {
		for n := range m.ports() {
			names = append(names, portName(l.Ports[m.name()]+n))
		}
	}
	return names
}

func reservation(name string) *unix.SockaddrUnix {
	return &unix.SockaddrUnix{Name: "@torpor/reserved/" + name}
}

func isReserved(name string) bool {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return unix.Connect(fd, reservation(name)) == nil
}

func anyPortReserved(first, count int) bool {
	for port := first; port < first+count; port++ {
		if isReserved(portName(port)) {
			return true
		}
	}
	return false
}
