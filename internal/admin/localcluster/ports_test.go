package localcluster

import (
	"maps"
	"os"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// With --netns, a process's own calls to the registry once took the port that it was about to listen on.
func TestPortsAvoidTheOutgoingOnesOfANewNamespaceToo(t *testing.T) {
	runtime.LockOSThread() // The thread is never unlocked, so it ends with the test, and so does its namespace.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("16384 32767"), 0); err != nil {
		t.Fatal(err)
	}
	var c claims
	defer c.releaseFrom(0)
	for range 50 {
		if port, err := c.pickPorts(1); err != nil || port >= 16384 && port <= 60999 {
			t.Fatalf("got %d, %v", port, err)
		}
	}
}

// A test's cluster once lost a registry member's port to another test's cluster, while it was stopped for a moment.
func TestAStoppedClusterKeepsItsReservedPorts(t *testing.T) {
	runtime.LockOSThread() // The thread is never unlocked, so it ends with the test, and so does its namespace.
	must(t, unix.Unshare(unix.CLONE_NEWNET))
	newLayout := func(c *claims) layout {
		l := layout{Nodes: maxNodes, Stores: maxNodes, Ports: map[string]int{}, Routers: map[string]int{}}
		must(t, l.assignPorts(c, 0))
		return l
	}
	var c claims
	defer c.releaseFrom(0)
	dir := t.TempDir()
	stopped := newLayout(&c)
	must(t, writeJSON(layoutPath(dir), stopped))
	must(t, Reserve(dir))
	must(t, Reserve(dir))
	c.releaseFrom(0)

	// Two clusters of this size would pick dozens of the same ports by chance.
	for _, name := range newLayout(&c).addressNames() {
		if slices.Contains(stopped.addressNames(), name) {
			t.Fatalf("another cluster took %s", name)
		}
	}
	restarted, err := readLayout(dir)
	must(t, err)
	must(t, restarted.assignPorts(&c, 0))
	if !maps.Equal(restarted.Ports, stopped.Ports) || !maps.Equal(restarted.Routers, stopped.Routers) {
		t.Error("the cluster did not get its own ports back")
	}
}
