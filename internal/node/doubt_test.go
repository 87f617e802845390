package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// A dying guest that cannot run cannot exit either. If that time counted, it would be believed and saved.
func TestADoubtCountsOnlyTheTimeInWhichItsGuestLives(t *testing.T) {
	type phase struct {
		idle, awaitsStore bool
		processors        float64
		late              time.Duration // late is how late each probe comes.
	}
	keptFromRunning := map[string]phase{
		"a wait for RAM, a worker or a processor": {},
		"a wait for the store":                    {awaitsStore: true, processors: 0.1},
	}
	lives := []struct {
		phase
		slowdown time.Duration
	}{
		{phase{idle: true, late: 10 * time.Millisecond}, 1},
		{phase{processors: 8}, 1},
		{phase{processors: 0.1}, 10},
		{phase{idle: true, late: 20*longestSample - probeEvery}, 20}, // The node is frozen again and again.
	}
	for brief, lasts := range map[bool]time.Duration{false: doubtFor, true: briefDoubtFor} {
		for name, kept := range keptFromRunning {
			for _, life := range lives {
				synctest.Test(t, func(t *testing.T) {
					d := doubt{since: time.Now(), brief: brief, probeAt: time.Now().Add(probeEvery)}
					used := time.Hour
					probeFor := func(long time.Duration, p phase) {
						for end := time.Now().Add(long); time.Now().Before(end); {
							step := time.Until(d.probeAt) + p.late
							time.Sleep(step)
							used += time.Duration(p.processors * float64(step))
							d.noteSample(lifeSample{at: time.Now(), idle: p.idle, awaitsStore: p.awaitsStore, used: used})
						}
					}
					probeFor(10*time.Minute, kept)
					probeFor((lasts-time.Second)*life.slowdown, life.phase)
					if d.outlived() {
						t.Fatalf("after %s and %+v, a guest is believed before it could run for %v", name, life.phase, lasts)
					}
					probeFor(2*time.Second*life.slowdown, life.phase)
					if !d.outlived() {
						t.Errorf("after %s and %+v, a guest is still doubted after it could run for %v", name, life.phase, lasts)
					}
				})
			}
		}
	}
}

// The guest has closed its port on purpose, and computes on a tenth of a processor. A pause waits for the end of its doubt.
func TestASlowGuestsClosedPortIsBelievedWithinTheDefaultWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const defaultWait = 2 * briefDoubtFor
		d := doubt{since: time.Now(), brief: true}
		for time.Since(d.since) < defaultWait {
			time.Sleep(probeEvery)
			d.noteSample(lifeSample{at: time.Now(), used: time.Since(d.since) / 10})
		}
		var err error
		if !d.outlived() {
			err = fmt.Errorf("the guest is still doubted after %v", defaultWait)
		}
		knownbug.Expect(t, "KB-61", err)
	})
}
