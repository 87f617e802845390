package test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/cgroup"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// A node has one processor, on which a neighbour that weighs as much as another cluster's servers spins.
// A request that needs a fraction of a second of that processor must not hang.
//
// The wait is measured in the neighbour's processor time, so time that the machine gives to other tests does not count.
func TestAGuestAnswersOnASwampedProcessor(t *testing.T) { rig.Check(t, answersBeside(t, 1)) }

// The guests' weight is fixed, so enough such neighbours outweigh their least share.
func TestAGuestAnswersBesideManyBusyClusters(t *testing.T) {
	knownbug.Expect(t, "NEW-690", answersBeside(t, 32))
}

// answersBeside returns an error if the request gets no answer.
func answersBeside(t *testing.T, heavyNeighbours int) error {
	const command, patience = "for i in 1 2 3 4 5; do python3 -c 'import json'; done", 10 * time.Second
	cpu := rig.AllowedProcessors(t)[0]
	launcher, machine := launcherInCgroup(t)
	confined := launcher + "-confined"
	syscall.ForkLock.RLock() // A child that inherited the open file would keep it from being run.
	err := os.WriteFile(confined, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %d '%s' \"$@\"\n", cpu, launcher), 0o700)
	syscall.ForkLock.RUnlock()
	rig.Check(t, err)
	r := ownCluster(t, localcluster.Options{Program: confined, Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	a.call("/?header=Torpor-Keep-Awake:1h").ok()
	a.shell(command)
	started := time.Now()
	a.shell(command)
	t.Logf("with no neighbour, the request took %v", time.Since(started))

	var neighbours []procfs.Proc
	for i := range heavyNeighbours {
		neighbours = append(neighbours, rig.StartNeighbour(t, machine.Child(fmt.Sprint("neighbour-", i)), 1)...)
		rig.Confine(t, neighbours[i].PID, []int{cpu})
	}
	neighboursTime := func() (sum time.Duration) {
		for _, neighbour := range neighbours {
			sum += processorTime(t, neighbour)
		}
		return sum
	}
	before := neighboursTime()
	ranBefore, waitedBefore := guestsTimes(machine)
	answered := make(chan error, 1)
	go func() {
		_, err := a.try(t.Context(), http.MethodPost, "/http/sh", []byte(command))
		answered <- err
	}()
	for len(answered) == 0 && neighboursTime()-before < patience {
		time.Sleep(50 * time.Millisecond)
	}
	ran, waited := guestsTimes(machine)
	t.Logf("the neighbours ran for %v; the sandbox's threads ran for %v, and waited %v for the processor",
		neighboursTime()-before, ran-ranBefore, waited-waitedBefore)
	if len(answered) == 0 {
		return errors.New("the request was neither answered nor refused")
	}
	return <-answered
}

// guestsTimes sums the times for which the living threads of a machine's sandboxes have run, and have waited for a processor.
func guestsTimes(machine cgroup.Group) (ran, waited time.Duration) {
	_ = filepath.WalkDir(machine.CPU, func(path string, _ fs.DirEntry, _ error) error {
		name := strings.TrimPrefix(path, machine.CPU+"/")
		if filepath.Base(name) != "cgroup.procs" || strings.Count(name, "/") != 2 {
			return nil // Only a sandbox's cgroup is two levels down.
		}
		pids, _ := os.ReadFile(path)
		for field := range strings.FieldsSeq(string(pids)) {
			pid, _ := strconv.Atoi(field)
			threads, _ := procfs.AllThreads(pid)
			for _, thread := range threads {
				times, _ := thread.Schedstat()
				ran += time.Duration(times.RunningNanoseconds)
				waited += time.Duration(times.WaitingNanoseconds)
			}
		}
		return nil
	})
	return ran, waited
}
