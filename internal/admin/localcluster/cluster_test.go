package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAReusedPIDIsNotSignalled(t *testing.T) {
	dir := t.TempDir()
	stranger, err := spawn(exec.Command("sleep", "600"), filepath.Join(dir, "log"))
	must(t, err)
	defer stranger.Kill()
	p := Process{PID: stranger.Pid, Dir: dir, Argv: []string{"sleep", "600"}}
	must(t, poll(t.Context(), func() (bool, error) { return p.Alive(), nil }))

	dead := Process{PID: stranger.Pid, Dir: dir, Argv: []string{"/bin/torpor", "node"}}
	if err := dead.Signal(syscall.SIGKILL); !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("the signal gave %v", err)
	}
	must(t, p.Signal(syscall.SIGTERM))
	<-stranger.exited
	if !strings.Contains(stranger.err.Error(), "terminated") {
		t.Errorf("the stranger ended with %v", stranger.err)
	}
}

func TestClustersThatStartAtOnceShareNoPort(t *testing.T) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	users := map[int]int{}
	all := make([]claims, 20)
	for i := range all {
		defer all[i].releaseFrom(0)
		wg.Go(func() {
			l := layout{Nodes: 4, Stores: 4, Ports: map[string]int{}, Routers: map[string]int{}}
			if err := l.assignPorts(&all[i], 0); err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, m := range l.slots() {
				for n := range m.ports() {
					users[l.Ports[m.name()]+n]++
				}
			}
			for _, port := range l.Routers {
				users[port]++
			}
		})
	}
	wg.Wait()
	var other claims
	for port, n := range users {
		if n > 1 || other.takePorts(port, 1) == nil {
			t.Errorf("port %d has %d users, or is not claimed", port, n)
		}
	}
}

func TestOnlyARegistryMemberIsTiedToItsPort(t *testing.T) {
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer squatter.Close()
	port := squatter.Addr().(*net.TCPAddr).Port
	for name, moves := range map[string]bool{"node-1": true, "store-2": true, "registry-3": false} {
		var c claims
		l := layout{Nodes: 2, Stores: 4, Ports: map[string]int{name: port}, Routers: map[string]int{}}
		if err := l.assignPorts(&c, 0); (err == nil) != moves || (l.Ports[name] != port) != moves {
			t.Errorf("%s got port %d for %d, and %v", name, l.Ports[name], port, err)
		}
		c.releaseFrom(0)
	}
}

func TestReshapeLeavesNoDataBehind(t *testing.T) {
	for _, c := range []struct {
		runs []Config
		want string // the last run's nodes, registry members and store servers, or its error
	}{
		{[]Config{{Nodes: 1}}, "1 0 0"},
		{[]Config{{Nodes: 2}}, "2 3 4"},
		{[]Config{{Nodes: 3, Store: "/s"}}, "3 3 0"},
		{[]Config{{Nodes: 3}, {Nodes: 6}, {Nodes: 2}}, "2 3 6"},
		{[]Config{{Nodes: 1}, {Nodes: 3}, {Nodes: 1}}, "made with --nodes 3"},
		{[]Config{{Nodes: 3}, {Nodes: 1}}, "made with --nodes 3"},
		{[]Config{{Nodes: 3}, {Nodes: 3, Store: "/s"}}, "made with --store"},
		{[]Config{{Nodes: 3}, {Nodes: 3, Netns: true}}, "made with --netns=false"},
	} {
		var l layout
		var got string
		for _, cfg := range c.runs {
			err := l.reshape(cfg)
			l.Served = true
			info := Info{Processes: l.processes(cfg)}
			got = fmt.Sprint(len(info.Role(RoleNode)), len(info.Role(RoleRegistry)), len(info.Role(RoleStore)))
			if err != nil {
				got = err.Error()
			}
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v gave %q, want %q", c.runs, got, c.want)
		}
	}
}

func TestAnnouncementsDoNotUndoEachOther(t *testing.T) {
	dir := t.TempDir()
	must(t, Announce(dir, "node-1", 1))
	if _, err := Read(dir); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("an announcement before the cluster was up left a cluster.json (%v)", err)
	}
	before := Info{Processes: layout{Nodes: 8}.processes(Config{})}
	must(t, writeJSON(infoPath(dir), before))
	var wg sync.WaitGroup
	for i, p := range before.Processes {
		wg.Go(func() { Announce(dir, p.Name, i+100) })
	}
	wg.Wait()
	after, err := Read(dir)
	must(t, err)
	for i, p := range after.Processes {
		if p.PID != i+100 {
			t.Errorf("%s has the pid %d", p.Name, p.PID)
		}
	}
}

// The nodes divide their guests' least share of the processors between them.
func TestEachNodeIsToldHowManyShareItsMachine(t *testing.T) {
	for _, p := range (layout{Nodes: 4, Stores: 4}).processes(Config{}) {
		if told := strings.Contains(strings.Join(p.Argv, " "), "--local-nodes 4"); told != (p.Role == RoleNode) {
			t.Errorf("%s is started as %q", p.Name, p.Argv)
		}
	}
}
