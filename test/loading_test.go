package test

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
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
