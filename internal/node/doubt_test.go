package node

import (
	"testing"
	"testing/synctest"
	"time"
)

// A dying guest that cannot run cannot exit either. If that time counted, it would be believed and saved.
func TestADoubtOutlastsAWaitForRAM(t *testing.T) {
	for brief, lasts := range map[bool]time.Duration{false: doubtFor, true: briefDoubtFor} {
		synctest.Test(t, func(t *testing.T) {
			d := doubt{since: time.Now(), brief: brief, probeAt: time.Now().Add(probeEvery)}
			probeFor := func(long time.Duration, owedTurn bool) {
				for end := time.Now().Add(long); time.Now().Before(end) && d != (doubt{}); {
					time.Sleep(time.Until(d.probeAt) + 10*time.Millisecond)
					d.noteRefusal(owedTurn)
				}
			}
			probeFor(10*time.Minute, true)
			probeFor(lasts-time.Second, false)
			if d == (doubt{}) {
				t.Fatalf("a guest is believed before it could run for %v", lasts)
			}
			probeFor(2*time.Second, false)
			if d != (doubt{}) {
				t.Errorf("a guest is still doubted after it could run for %v", lasts)
			}
		})
	}
}
