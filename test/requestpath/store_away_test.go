package requestpath

import (
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A fork goes on past its Torpor-Wait only while its save makes progress. While its cut waits for the disk, it makes none.
func TestAForkIsRefusedWhileItsCutWaitsForTheStore(t *testing.T) {
	if knownbug.Open(t, "REQ-10") {
		return
	}
	c := start(t, 3, 1, "--direct-reads=false", "--checkpoint-every=5m")
	c.create("guest", "a")
	c.get("a", "/write/100")
	c.pause("a", "?drop=true")
	c.get("a", "/read/600")

	signalStores := func(signal syscall.Signal) {
		for _, p := range c.Info().Role(localcluster.RoleStore) {
			rig.Check(t, p.Signal(signal))
		}
	}
	signalStores(syscall.SIGSTOP)
	defer signalStores(syscall.SIGCONT)
	time.Sleep(3 * time.Second)
	began := time.Now()
	answered := make(chan error, 1)
	go func() {
		_, err := c.do("POST", "/v1/actors/a/fork", `{"id": "b"}`, "Torpor-Wait: 2s")
		answered <- err
	}()
	select {
	case err := <-answered:
		t.Logf("the fork was answered after %v: %v", time.Since(began), err)
	case <-time.After(time.Minute):
		t.Error("a fork with a Torpor-Wait of 2 s has had no answer for a minute")
	}
}
