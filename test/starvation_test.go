package test

import (
	"net"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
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
	neighbour := rig.StartNeighbour(t, machine.Child("neighbour"), 1)[0]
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

// confineToOneProcessor moves every thread of some processes to the last processor that this test may use.
func confineToOneProcessor(t *testing.T, pids ...int) {
	allowed := rig.AllowedProcessors(t)
	for _, pid := range pids {
		rig.Confine(t, pid, allowed[len(allowed)-1:])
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
