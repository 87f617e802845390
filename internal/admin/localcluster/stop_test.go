package localcluster

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/stopsignal"
)

func TestAStopKillsANodeOnlyOnceTheRegistryHasLostItsQuorumForGood(t *testing.T) {
	stranded := map[string]bool{"1": true}
	node := Process{Name: "node-1", Role: RoleNode, Dir: t.TempDir(), Argv: []string{"sleep", "3600"}}
	c, err := node.start()
	must(t, err)
	defer c.Kill()
	secondSignal := make(chan struct{})
	close(secondSignal)
	r := &run{
		Config:    Config{Log: slog.New(slog.DiscardHandler), GiveUp: secondSignal, Stranded: func(dir string) bool { return stranded[dir] }},
		processes: []Process{node, {Role: RoleRegistry, Dir: "1"}, {Role: RoleRegistry, Dir: "2"}, {Role: RoleRegistry, Dir: "3"}},
		children:  map[string]*child{node.Name: c},
	}
	n := &stoppingNode{Process: node}
	for look := range 100 {
		stranded["2"] = look%patientLooks != 0
		r.lookAt(n, look, 100*nodeStopTimeout)
		must(t, n.err)
	}
	r.lookAt(n, 100, 0)
	if !errors.Is(n.err, ErrNoQuorum) || !c.hasExited() {
		t.Errorf("the stop's error is %v, and the node has exited: %v", n.err, c.hasExited())
	}
}

func TestWithNoSecondSignalAStopKillsOnlyANodeThatHasSavedAll(t *testing.T) {
	node := Process{Name: "node-1", Role: RoleNode, Dir: t.TempDir(), Argv: []string{"sleep", "3600"}}
	c, err := node.start()
	must(t, err)
	defer c.Kill()
	r := &run{
		Config:    Config{Log: slog.New(slog.DiscardHandler), Stranded: func(string) bool { return true }},
		processes: []Process{node, {Role: RoleRegistry}},
		children:  map[string]*child{node.Name: c},
	}
	n := &stoppingNode{Process: node}
	lookAfter := func(at time.Time, said ...string) {
		var log []byte
		for _, msg := range said {
			log = fmt.Appendf(log, "{\"time\": %q, \"msg\": %q}\n", at.Format(time.RFC3339), msg)
		}
		must(t, os.WriteFile(node.Log(), log, 0o600))
		for look := range 2 * patientLooks {
			r.lookAt(n, look, time.Hour)
		}
	}
	lookAfter(time.Now().Add(-2*time.Hour), stopsignal.AllSaved) // That was in an earlier stop.
	must(t, n.err)
	lookAfter(time.Now(), stopsignal.AllSaved, stopsignal.Waits)
	must(t, n.err)
	lookAfter(time.Now(), stopsignal.Waits, stopsignal.AllSaved)
	if !errors.Is(n.err, ErrNoQuorum) || !c.hasExited() {
		t.Errorf("the stop's error is %v, and the node has exited: %v", n.err, c.hasExited())
	}
}

func TestANodeThatCannotBeReconnectedIsFoundHopeless(t *testing.T) {
	// This thread plays the machine, in a namespace of its own. It is never unlocked, so it ends with the test.
	runtime.LockOSThread()
	must(t, unix.Unshare(unix.CLONE_NEWNET))
	dir := t.TempDir()
	l := layout{Nodes: 1}
	var claimed claims
	must(t, l.assignSubnet(&claimed))
	defer claimed.releaseFrom(0)
	defer l.removeNetwork(dir)
	must(t, l.makeNetwork(dir))
	m := l.slots()[0]
	node := Process{Role: RoleNode, Netns: l.Subnet.namespace(m)}
	dead := Process{Role: RoleRegistry, Addr: net.JoinHostPort(l.Subnet.gateway().String(), "1")}
	r := &run{processes: []Process{node, dead}}
	wantReach := func(when string) {
		t.Helper()
		for range 60 { // A busy machine may be slow to bring a link up.
			if r.whyHopeless(node) == nil {
				return
			}
			time.Sleep(time.Second)
		}
		t.Fatalf("%s, %v", when, r.whyHopeless(node))
	}
	wantReach("at first")
	must(t, ipBatch(node.Netns, "link set dev eth0 down"))
	l.Subnet.reconnect(m)
	wantReach("after the link was mended")
	must(t, ipBatch(node.Netns, "link delete dev eth0"))
	l.Subnet.reconnect(m)
	if r.whyHopeless(node) == nil {
		t.Error("a node with no link is still waited for")
	}
}
