package localcluster

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAnIsolatedProcessHasNoRouteOut(t *testing.T) {
	const childVariable = "TORPOR_TEST_ISOLATE"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	must(t, Isolate())
	// A UDP socket picks its route when it connects, and sends nothing.
	if _, err := net.Dial("udp", "10.208.0.11:7420"); !errors.Is(err, syscall.ENETUNREACH) {
		t.Errorf("the address of a cluster that has gone gave %v, want no route", err)
	}
}
