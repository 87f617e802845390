package test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// spin computes for 0.6 s, and prints the numbers of the milliseconds in which it ran.
const spin = `python3 -c '
import time
ran = set()
while len(ran) < 600:
    ran.add(time.time_ns() // 1000000)
print(*ran)'`

func TestAWakeLoadsWithoutAWorkerButDoesNotComputeForLong(t *testing.T) {
	t.Parallel()
	const count = 4
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("2GiB")})
	var actors []*actor
	for range count {
		a := r.actor(t, probe)
		a.run(spin)
		a.pause(client.DropAll)
		actors = append(actors, a)
	}
	replies := make([]reply, count)
	var wg sync.WaitGroup
	for i, a := range actors {
		wg.Go(func() { replies[i] = a.do("POST", "/http/sh", []byte(spin), "Torpor-Wait: 2m") })
	}
	wg.Wait()

	ranIn := map[int]int{}
	for _, reply := range replies {
		rig.Equal(t, "Torpor-Woke-From", reply.ok().wokeFrom(), "remote")
		for word := range strings.FieldsSeq(reply.seen().Output) {
			ms, err := strconv.Atoi(word)
			rig.Check(t, err)
			ranIn[ms]++
		}
	}
	if without := 600*count - len(ranIn); without > 100*count {
		t.Errorf("%d wakes on one worker computed for %d ms beside another", count, without)
	}
	r.awaitMetric(t, `torpor_stops_total{reason="loaded"}`, 1)
}

// quickSpin is spin for 0.8 s, in a shell, which starts within the time of a loading.
const quickSpin = `bash -c '
while ((n < 800)); do t=${EPOCHREALTIME/./}; t=${t%???}; ((t == last)) || { ran+=" $t"; last=$t; ((n++)); }; done
echo $ran'`

// spinUntilStop is spin in the background, until /tmp/stop exists. It then writes its numbers to /tmp/ran.
const spinUntilStop = `python3 -c '
import os, time
ran = set()
while not os.path.exists("/tmp/stop"):
    ran.add(time.time_ns() // 1000000)
print(*ran, file=open("/tmp/part", "w"), flush=True)
os.rename("/tmp/part", "/tmp/ran")' >/dev/null 2>&1 &`

func TestAGuestThatLoadsIsStoppedThoughItsNodeStalls(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("2GiB")})
	node := r.Info().Processes[0].PID
	sleeper, busy := r.actor(t, probe), r.actor(t, probe)
	sleeper.run("bash -c true")
	busy.do("POST", "/http/sh?header=Torpor-Keep-Awake:20m", []byte(spinUntilStop)).ok()

	var wakes []string
	for delay := 25 * time.Millisecond; delay < 90*time.Millisecond; delay += 7 * time.Millisecond {
		sleeper.pause(client.DropAll)
		conn := sleeper.sendBody("/http/sh", []byte(quickSpin), "Torpor-Wait: 2m")
		time.Sleep(delay)
		rig.Check(t, syscall.Kill(node, syscall.SIGSTOP))
		time.Sleep(500 * time.Millisecond)
		rig.Check(t, syscall.Kill(node, syscall.SIGCONT))
		wakes = append(wakes, sleeper.receive(conn).ok().seen().Output)
	}

	busyRan := map[string]bool{}
	for ms := range strings.FieldsSeq(busy.run("touch /tmp/stop; until [ -e /tmp/ran ]; do sleep 0.1; done; cat /tmp/ran")) {
		busyRan[ms] = true
	}
	var err error
	for _, ran := range wakes {
		if beside := slices.DeleteFunc(strings.Fields(ran), func(ms string) bool { return !busyRan[ms] }); len(beside) > 150 {
			err = fmt.Errorf("a wake computed for %d ms beside the guest that had the only worker", len(beside))
		}
	}
	knownbug.Expect(t, "SCH-2", err)
}
