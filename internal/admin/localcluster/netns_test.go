package localcluster

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Many machines set arp_ignore, so that an interface answers only for its own addresses.
func TestANamespaceReachesAMachineThatSetsARPIgnore(t *testing.T) {
	// This thread plays the machine, in a namespace of its own. It is never unlocked, so it ends with the test.
	runtime.LockOSThread()
	must(t, unix.Unshare(unix.CLONE_NEWNET))
	machine, err := os.Open("/proc/thread-self/ns/net")
	must(t, err)
	defer machine.Close()
	must(t, os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("1"), 0))
	must(t, ipBatch("", "link set dev lo up", "address add 192.0.2.9/32 dev lo"))
	listener, err := net.Listen("tcp", "192.0.2.9:0")
	must(t, err)
	defer listener.Close()

	dir := t.TempDir()
	l := layout{Nodes: 1}
	var claimed claims
	must(t, l.assignSubnet(&claimed))
	defer l.removeNetwork(dir)
	must(t, l.makeNetwork(dir))

	node, err := os.Open(filepath.Join(netnsDir, l.Subnet.namespace(l.slots()[0])))
	must(t, err)
	defer node.Close()
	must(t, unix.Setns(int(node.Fd()), unix.CLONE_NEWNET))
	defer unix.Setns(int(machine.Fd()), unix.CLONE_NEWNET)
	connection, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	connection.Close()
}
