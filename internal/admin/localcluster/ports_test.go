package localcluster

import (
	"os"
	"runtime"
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
