package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/rig"
)

// Promise 5, while a neighbour that weighs as much as 100 threads spins on the node's only processor.
//
// Lateness is measured in the neighbour's processor time, which cannot run faster than the wall clock. So the test
// asks no more than the promise does, and time that the machine gives to other tests is not held against the node.
// To those tests, the node and its neighbour together weigh as much as one thread.
func TestRefusalsAreInTimeOnASwampedProcessor(t *testing.T) {
	const requests, wait = 400, time.Second
	t.Parallel()
	r, machine := clusterInCgroup(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	rig.Check(t, machine.SetWeight(1))
	// Workers are taken in turns, so it is RAM that shuts the others out. An actor whose stream is flowing keeps all of its own.
	hog := r.actor(t, probe)
	hog.call("/?keep=600&header=Torpor-Keep-Awake:1h").ok()
	go hog.events().readToEnd()
	var waiting []*actor
	for range requests {
		waiting = append(waiting, r.actor(t, probe))
	}
	neighbour := startNeighbour(t, machine.Child("neighbour"))
	confineToOneProcessor(t, r.Info().Role(localcluster.RoleNode)[0].PID, neighbour.PID)

	var conns []*net.TCPConn
	for _, a := range waiting {
		conns = append(conns, a.sendBody("/http/", nil, "Torpor-Wait: "+wait.String()))
	}
	time.Sleep(wait)
	whenDue := processorTime(t, neighbour)
	var worst time.Duration
	for i, conn := range conns {
		reply := waiting[i].receive(conn)
		if reply.Header.Get("Retry-After") == "" {
			t.Fatalf("got %v, want a refusal", reply)
		}
		late := processorTime(t, neighbour) - whenDue
		worst = max(worst, late-sinceLastReceived(t, conn)) // This test may have been slow to read it.
	}
	t.Logf("the neighbour ran for %v while a refusal was overdue", worst)
	if worst > time.Second {
		t.Errorf("a refusal came at least %v after its wait", worst)
	}
}

func startNeighbour(t *testing.T, group cgroup.Group) procfs.Proc {
	rig.Check(t, group.Make())
	rig.Check(t, group.SetWeight(100))
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "while [ -e /proc/$PPID ]; do :; done")
	rig.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The process is killed when the test ends.
	rig.Check(t, os.WriteFile(filepath.Join(group.CPU, "cgroup.procs"), fmt.Append(nil, cmd.Process.Pid), 0))
	neighbour, err := procfs.NewProc(cmd.Process.Pid)
	rig.Check(t, err)
	return neighbour
}

// confineToOneProcessor moves every thread of some processes to the last processor that this test may use.
func confineToOneProcessor(t *testing.T, pids ...int) {
	var allowed, one unix.CPUSet
	rig.Check(t, unix.SchedGetaffinity(0, &allowed))
	for cpu, left := 0, allowed.Count(); left > 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Zero()
			one.Set(cpu)
			left--
		}
	}
	for _, pid := range pids {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		rig.Check(t, err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &one); err != unix.ESRCH { // A thread may end.
				rig.Check(t, err)
			}
		}
	}
}

func processorTime(t *testing.T, p procfs.Proc) time.Duration {
	stat, err := p.Stat()
	rig.Check(t, err)
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

// sinceLastReceived asks the kernel how long ago a connection's newest bytes arrived.
func sinceLastReceived(t *testing.T, conn *net.TCPConn) time.Duration {
	raw, err := conn.SyscallConn()
	rig.Check(t, err)
	var info *unix.TCPInfo
	rig.Check(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	rig.Check(t, err)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
