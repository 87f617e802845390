package localcluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	netnsDir = "/run/netns"
	// reachTimeout is how long one namespace may take to connect to another. The kernel answers that, however busy the process is.
	reachTimeout = time.Second
)

// subnet is the /24 of a cluster whose processes have network namespaces. Each has
// an eth0 on one bridge, where the host is at .1. Every name derives from the subnet.
type subnet struct{ netip.Prefix }

// at returns the address of the subnet that ends in the given byte.
func (s subnet) at(last int) netip.Addr {
	a := s.Addr().As4()
	a[3] = byte(last)
	return netip.AddrFrom4(a)
}

// addr returns a process's address. Registry members begin at .2, nodes at .11, store servers at .111 and routers at .211.
func (s subnet) addr(m slot) netip.Addr {
	offsets := map[string]int{RoleRegistry: 1, RoleNode: 10, RoleStore: 10 + maxNodes, RoleRouter: 10 + 2*maxNodes}
	return s.at(offsets[m.role] + m.n)
}

func (s subnet) gateway() netip.Addr     { return s.at(1) }
func (s subnet) id() string              { return fmt.Sprintf("%x", s.Addr().AsSlice()[1:3]) }
func (s subnet) name() string            { return "subnet/" + s.id() }
func (s subnet) bridge() string          { return "torpor-" + s.id() }
func (s subnet) namespace(m slot) string { return s.bridge() + "-" + m.name() }
func (s subnet) veth(m slot) string      { return fmt.Sprintf("tp%s-%.2s%d", s.id(), m.role, m.n) }

// assignSubnet claims the subnet that l remembers, or picks one that no route of this machine touches.
func (l *layout) assignSubnet(c *claims) error {
	out, err := ip("", "-4", "-json", "route", "show", "table", "all")
	if err != nil {
		return err
	}
	var routes []struct{ Dst string }
	if err := json.Unmarshal(out, &routes); err != nil {
		return fmt.Errorf("read this machine's routes: %w", err)
	}
	take := func(s subnet) bool {
		for _, r := range routes {
			if !strings.Contains(r.Dst, "/") {
				r.Dst += "/32"
			}
			// A VPN splits the default route into halves, which say nothing about what is in use.
			if p, err := netip.ParsePrefix(r.Dst); err == nil && p.Bits() > 1 && p.Overlaps(s.Prefix) {
				return false
			}
		}
		_, err := net.InterfaceByName(s.bridge())
		return err != nil && c.take(s.name())
	}
	if l.Subnet.IsValid() {
		if !take(l.Subnet) {
			return fmt.Errorf("this cluster's subnet %s is in use: see `ip route`, and stop what uses it", l.Subnet)
		}
		return nil
	}
	// Try random subnets in 10.208.0.0/12, then in 172.16.0.0/12, then in 100.96.0.0/12.
	for _, base := range [][2]byte{{10, 208}, {172, 16}, {100, 96}} {
		for range 100 {
			first := netip.AddrFrom4([4]byte{base[0], base[1] + rand.N[byte](16), byte(rand.Uint32()), 0})
			s := subnet{netip.PrefixFrom(first, 24)}
			if !isReserved(s.name()) && take(s) {
				l.Subnet = s
				return nil
			}
		}
	}
	return errors.New("this machine's routes leave no private subnet free: run without --netns")
}

// bridgeAlias returns the alias of dir's bridge, which tells it from the bridge of a later cluster with the same subnet.
func bridgeAlias(dir string) string { return fmt.Sprintf("torpor-%x", sha256.Sum256([]byte(dir))) }

// lockNetwork waits for any ip command that a killed run left at work on dir's network.
// The descriptor is not closed on exec, so the ip commands that this run starts hold the lock too.
func lockNetwork(dir string) (unlock func(), err error) {
	fd, err := unix.Open(filepath.Join(dir, "network.lock"), unix.O_RDWR|unix.O_CREAT, 0o600)
	if errors.Is(err, unix.ENOENT) { // The folder has been deleted, and its network must still be removed.
		return func() {}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("lock the network of %s: %w", dir, err)
	}
	if err := unix.Flock(fd, unix.LOCK_EX); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("lock the network of %s: %w", dir, err)
	}
	return func() {
		unix.Flock(fd, unix.LOCK_UN) // Closing would not unlock it while another child has the descriptor.
		unix.Close(fd)
	}, nil
}

// makeNetwork makes the bridge, and for each process a namespace that is joined to the bridge by a veth pair.
func (l layout) makeNetwork(dir string) error {
	unlock, err := lockNetwork(dir)
	if err != nil {
		return err
	}
	defer unlock()
	s := l.Subnet
	hostAddrs, err := net.InterfaceAddrs()
	if err != nil {
		return err
	}
	// Without an address of its own, a bridge changes it whenever a port comes or goes.
	mac := net.HardwareAddr(slices.Concat([]byte{2, 0}, s.gateway().AsSlice()))
	err = ipBatch("",
		fmt.Sprintf("link add name %s address %s type bridge", s.bridge(), mac),
		fmt.Sprintf("link set dev %s alias %s up", s.bridge(), bridgeAlias(dir)),
		fmt.Sprintf("address add %s/24 dev %s", s.gateway(), s.bridge()))
	if err != nil {
		return err
	}
	// The bridge must answer ARP for all of the machine's addresses, and with arp_ignore at 1 or 2 it would not.
	// Linux takes the higher of the machine's setting and the bridge's, and 3 means every address but the host-only ones.
	// Where /proc/sys is read-only, the machine's setting stands, and the cluster itself still works.
	os.WriteFile("/proc/sys/net/ipv4/conf/"+s.bridge()+"/arp_ignore", []byte("3"), 0)
	for _, m := range l.slots() {
		err := ipBatch("",
			"netns add "+s.namespace(m),
			fmt.Sprintf("link add name %s type veth peer name eth0 netns %s", s.veth(m), s.namespace(m)),
			fmt.Sprintf("link set dev %s master %s up", s.veth(m), s.bridge()))
		if err != nil {
			return err
		}
		inside := []string{
			"link set dev lo up", "link set dev eth0 up",
			fmt.Sprintf("address add %s/24 dev eth0", s.addr(m)),
			fmt.Sprintf("route add default via %s", s.gateway()),
		}
		// Taking eth0 down and up again loses the default route, but not the routes to an address's peers.
		for _, a := range hostAddrs {
			p, err := netip.ParsePrefix(a.String())
			if err == nil && p.Addr().Is4() && p.Addr().IsGlobalUnicast() && !s.Contains(p.Addr()) {
				inside = append(inside, fmt.Sprintf("address replace %s peer %s dev eth0", s.addr(m), p.Addr()))
			}
		}
		if err := ipBatch(s.namespace(m), inside...); err != nil {
			return err
		}
	}
	return nil
}

// removeNetwork removes whatever makeNetwork got as far as making. The bridge, which proves that they are ours, goes last.
func (l layout) removeNetwork(dir string) error {
	s := l.Subnet
	if !s.IsValid() {
		return nil
	}
	unlock, err := lockNetwork(dir)
	if err != nil {
		return err
	}
	defer unlock()
	if ours, err := l.ownsNetwork(dir); !ours {
		return err
	}
	var commands []string
	for _, m := range l.slots() {
		if _, err := net.InterfaceByName(s.veth(m)); err == nil {
			commands = append(commands, "link delete dev "+s.veth(m))
		}
		if _, err := os.Lstat(filepath.Join(netnsDir, s.namespace(m))); err == nil {
			commands = append(commands, "netns delete "+s.namespace(m))
		}
	}
	return ipBatch("", append(commands, "link delete dev "+s.bridge())...)
}

// ownsNetwork reports whether the subnet's bridge exists, and is that of the cluster in dir.
func (l layout) ownsNetwork(dir string) (bool, error) {
	if !l.Subnet.IsValid() {
		return false, nil
	}
	if _, err := net.InterfaceByName(l.Subnet.bridge()); err != nil {
		return false, nil
	}
	out, err := ip("", "link", "show", "dev", l.Subnet.bridge())
	return bytes.Contains(out, []byte(bridgeAlias(dir))), err
}

// reconnect undoes the usual ways of cutting a process off. It touches only the process's own namespace and link,
// and does no harm to a sound one. Most of its commands fail, because there is nothing to undo or the tool is not installed.
func (s subnet) reconnect(m slot) {
	host := fmt.Sprintf("link set dev %s master %s up\n", s.veth(m), s.bridge())
	_, _ = ip(host, "-batch", "-")
	inside := "link set dev eth0 up\nneigh flush dev eth0 nud permanent\n" +
		"route flush type blackhole\nroute flush type unreachable\nroute flush type prohibit\n"
	_, _ = ip(inside, "-netns", s.namespace(m), "-force", "-batch", "-")
	const unshape = "qdisc delete dev %[1]s root\nqdisc delete dev %[1]s ingress\n"
	tc := exec.Command("tc", "-force", "-batch", "-")
	tc.Stdin = strings.NewReader(fmt.Sprintf(unshape, s.veth(m)))
	_ = tc.Run()
	_, _ = ip(fmt.Sprintf(unshape, "eth0"), "netns", "exec", s.namespace(m), "tc", "-force", "-batch", "-")
	_, _ = ip("", "netns", "exec", s.namespace(m), "nft", "flush", "ruleset")
}

// cutOffFrom reports whether p's namespace has no way to another process's port. A refusal shows that there is one.
func (p Process) cutOffFrom(other Process) bool {
	if p.Netns == "" {
		return false
	}
	cutOff := make(chan bool)
	go func() {
		err := inNetns(p.Netns, func() error {
			conn, err := net.DialTimeout("tcp", other.Addr, reachTimeout)
			if err == nil {
				conn.Close()
			}
			return err
		})
		_, dialed := errors.AsType[*net.OpError](err)
		cutOff <- dialed && !errors.Is(err, unix.ECONNREFUSED)
	}()
	return <-cutOff
}

// inNetns calls fn on a thread that is in a named network namespace.
//
// Preconditions: the goroutine ends after this call, since its thread may be left in that namespace.
func inNetns(name string, fn func() error) error {
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer home.Close()
	there, err := os.Open(filepath.Join(netnsDir, name))
	if err != nil {
		return err
	}
	defer there.Close()
	if err := unix.Setns(int(there.Fd()), unix.CLONE_NEWNET); err != nil {
		return err
	}
	err = fn()
	if unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) == nil {
		runtime.UnlockOSThread()
	}
	return err
}

// ipBatch runs several ip commands in a namespace, or on the host if namespace is empty.
func ipBatch(namespace string, commands ...string) error {
	args := []string{"-batch", "-"}
	if namespace != "" {
		args = append([]string{"-netns", namespace}, args...)
	}
	_, err := ip(strings.Join(commands, "\n")+"\n", args...)
	return err
}

func ip(input string, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("ip", args...)
	cmd.Stdin = strings.NewReader(input)
	cmd.Stderr = &stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A second Ctrl-C must not interrupt the clean-up.
	out, err := cmd.Output()
	if errors.Is(err, exec.ErrNotFound) {
		return nil, errors.New("--netns needs the ip command: install iproute2")
	}
	if err != nil {
		return nil, fmt.Errorf("--netns needs root, and a kernel with veth and bridge. ip %s: %w\n%s%s",
			strings.Join(args, " "), err, input, &stderr)
	}
	return out, nil
}

// EnterNetns moves this process into a named network namespace, by running the same command
// again there, since only one thread can move. It returns nil once the process is inside.
// `ip netns exec` would also mount a new /sys, which hides the cgroups that sandboxes need.
func EnterNetns(name string) error {
	want, err := os.Open(filepath.Join(netnsDir, name))
	if err != nil {
		return fmt.Errorf("%w: the namespace exists only while `torpor up --netns` runs", err)
	}
	defer want.Close()
	wanted, err := want.Stat()
	if err != nil {
		return err
	}
	if current, err := os.Stat("/proc/self/ns/net"); err != nil || os.SameFile(wanted, current) {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := unix.Setns(int(want.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter the network namespace %s: %w", name, err)
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
