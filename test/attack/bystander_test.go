package attack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/rig"
)

const mib = 1 << 20

// hogCluster is one node, on a small machine: a cgroup, such as systemd would give it.
type hogCluster struct {
	testCluster
	node      localcluster.Process
	machine   cgroup.Group
	bystander string // bystander is the name of a template.
}

func newHogCluster(t *testing.T, memory int64, threads int, flags ...string) hogCluster {
	own, err := cgroup.Own()
	rig.Check(t, err)
	machine := own.Child(rig.NewName(filepath.Base(scratch)))
	rig.Check(t, own.Delegate())
	rig.Check(t, machine.Make())
	t.Cleanup(func() { rig.Check(t, machine.Remove()) })
	rig.Check(t, errors.Join(machine.LimitMemory(memory), machine.LimitThreads(threads)))
	if machine.V2 { // As on a real machine, one process dies at a time.
		rig.Check(t, os.WriteFile(machine.Memory+"/memory.oom.group", []byte("0"), 0))
	}
	launcher := filepath.Join(scratch, rig.NewName("launcher"))
	rig.Check(t, rig.WriteCgroupLauncher(launcher, machine.JoinFiles()))

	r := hogCluster{machine: machine, testCluster: newCluster(t, localcluster.Options{Program: launcher, Nodes: 1, Workers: 4,
		Args: append([]string{"--node-memory", "1GiB", "--node-cache", "256MiB", "--checkpoint-every", "1s"}, flags...)})}
	r.node = r.Info().Role(localcluster.RoleNode)[0]
	r.bystander = r.template(t, client.Spec{Memory: 128 * mib, Disk: 64 * mib, AllowEgress: []string{site}})
	return r
}

// usage is what a node holds.
type usage struct{ heap, descriptors, threads, sockets int64 }

func (r hogCluster) usage() (u usage) {
	p, _ := procfs.NewProc(r.node.PID)
	status, _ := p.NewStatus()
	stat, _ := p.Stat()
	descriptors, _ := p.FileDescriptorTargets()
	u = usage{heap: int64(status.RssAnon), descriptors: int64(len(descriptors)), threads: int64(stat.NumThreads)}
	fs, _ := procfs.NewFS(fmt.Sprint("/proc/", r.node.PID))
	//lint:ignore SA1019 it is quick enough for a few hundred
	sockets, _ := fs.NetTCP()
	// The kernel lists some sockets many times if others are opened while the list is read.
	queued := map[uint64]int64{}
	for _, s := range sockets {
		if s.RemPort == floodPort && slices.Contains(descriptors, fmt.Sprintf("socket:[%d]", s.Inode)) {
			queued[s.Inode] = max(queued[s.Inode], int64(s.TxQueue+s.RxQueue))
		}
	}
	for _, bytes := range queued {
		u.sockets += bytes
	}
	return u
}

func (u usage) String() string {
	return fmt.Sprintf("%d MiB of heap, %d descriptors, %d threads, %d MiB in sockets", u.heap/mib, u.descriptors, u.threads, u.sockets/mib)
}

func folderSize(dir string) (sum int64) {
	filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error {
		if err == nil { // Otherwise the file has just been collected.
			sum += info.Size()
		}
		return nil
	})
	return sum
}

// most is what no attack may make the node hold. It is far below what any of them tries to.
var most = usage{heap: 384 * mib, descriptors: 600, threads: 300, sockets: 128 * mib}

// beside runs an attack while one bystander is kept busy, and another sleeps and wakes without a rest.
// Each of their answers must be right. What the attack leaves behind stays until both have had some more.
func (r hogCluster) beside(t *testing.T, attack func()) {
	t.Helper()
	var peak usage
	var slowest [2]time.Duration
	var watchers sync.WaitGroup
	over := make(chan struct{})
	until := func(more int, do func() bool) {
		watchers.Go(func() {
			for more > 0 && do() {
				select {
				case <-over:
					more--
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	var bystanders [2]actor
	for i := range bystanders {
		a, calls := r.actor(t, r.bystander), 1
		bystanders[i] = a
		a.must("/http/count")
		until(3, func() bool {
			began := time.Now()
			got, err := a.post("/http/count")
			slowest[i] = max(slowest[i], time.Since(began))
			calls++
			if err == nil && i == 1 {
				_, err = a.post("/pause?drop=true")
			}
			if err != nil || got != strconv.Itoa(calls) {
				t.Errorf("call %d of a bystander gave %q, %v", calls, got, err)
				return false
			}
			return true
		})
	}
	until(3, func() bool {
		u := r.usage()
		peak = usage{max(peak.heap, u.heap), max(peak.descriptors, u.descriptors), max(peak.threads, u.threads), max(peak.sockets, u.sockets)}
		return true
	})
	func() {
		defer watchers.Wait()
		defer close(over)
		attack()
	}()

	for _, a := range bystanders {
		a.neverRolledBack()
	}
	t.Logf("the node had at most %v; a bystander waited at most %v, and %v to wake",
		peak, slowest[0].Round(time.Millisecond), slowest[1].Round(time.Millisecond))
	if peak.heap > most.heap || peak.descriptors > most.descriptors || peak.threads > most.threads || peak.sockets > most.sockets {
		t.Errorf("the node may have only %v", most)
	}
}

func (a actor) neverRolledBack() {
	a.t.Helper()
	if status, err := a.Actor(rig.Context(a.t, patience), a.id); err != nil || status.Rollbacks != 0 {
		a.t.Errorf("%s is %+v (%v)", a.id, status, err)
	}
}
