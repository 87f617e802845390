package rounds

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// load runs nodes with ten streams each, which make 40 events a second, for ten seconds of a fake clock.
// It returns the rounds a second, and the longest that a stream waited for one.
func load(t *testing.T, nodes int) (rate int, longest time.Duration) {
	const seconds = 10
	const streamsOfANode = 10
	synctest.Test(t, func(*testing.T) {
		var schedule Schedule
		var mu sync.Mutex
		var wg sync.WaitGroup
		rounds := 0
		end := time.Now().Add(seconds * time.Second)
		for i := range nodes {
			pacer := &Pacer{Beginning: func(int, time.Duration) {}}
			wg.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				for time.Now().Before(end) {
					asked := time.Now()
					<-pacer.Next()
					pacer.Pause(schedule.Book(time.Now(), streamsOfANode))
					mu.Lock()
					rounds++
					longest = max(longest, time.Since(asked))
					mu.Unlock()
					time.Sleep(25 * time.Millisecond)
				}
			})
		}
		wg.Wait()
		rate = rounds / seconds
	})
	return rate, longest
}

func TestAFewStreamsNeverWait(t *testing.T) {
	if _, longest := load(t, 10); longest != 0 {
		t.Errorf("a stream waited for %v", longest)
	}
}

func TestManyNodesShareABoundedRate(t *testing.T) {
	bound := int(time.Second / timePerRound)
	for _, nodes := range []int{200, 1000} {
		rate, longest := load(t, nodes)
		if rate > bound || rate < bound/2 || longest > maxPause {
			t.Errorf("%d nodes made %d rounds a second, where %d are allowed, and waited for up to %v", nodes, rate, bound, longest)
		}
	}
}

func TestAPauseHasALimit(t *testing.T) {
	var schedule Schedule
	now := time.Now()
	if pause := schedule.Book(now, 1e9); pause != maxPause {
		t.Errorf("the pause is %v", pause)
	}
	if pause := schedule.Book(now.Add(2*maxPause), 1); pause != 0 {
		t.Errorf("a later round must still pause for %v", pause)
	}
}
