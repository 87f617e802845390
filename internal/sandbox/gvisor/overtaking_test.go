package gvisor

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/knownbug"
)

// stallReaders restores a guest, and has so many of its threads read one page, whose load it holds.
// finish lets that load go on, and returns the processor time that those threads were charged.
func stallReaders(t *testing.T, r *rig, threads int) (g *guest, finish func() time.Duration) {
	const text = "this-page-is-slow"
	g = r.boot()
	g.do("heap", 64, 1)
	g.do("mark", text)
	saved := g.sleep()
	saved.memory.used = nil
	g = r.restore(saved)

	held, released := make(chan struct{}), make(chan struct{})
	noteHeld := sync.OnceFunc(func() { close(held) })
	release := sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	g.memory.mu.Lock()
	g.memory.beforePage = func(data []byte) {
		if string(bytes.TrimRight(data, "\x00")) == text {
			noteHeld()
			<-released
		}
	}
	g.memory.mu.Unlock()

	var answer string
	failure := make(chan error, 1)
	go func() {
		var err error
		answer, err = g.try("read-marked", threads)
		failure <- err
	}()
	select {
	case <-held:
	case err := <-failure:
		t.Fatalf("the marked page was never loaded, and its readers ended with %v", err)
	}
	return g, func() time.Duration {
		release()
		check(t, <-failure)
		ms, err := strconv.Atoi(answer)
		check(t, err)
		return time.Duration(ms) * time.Millisecond
	}
}

// TestFaultsAreServedConcurrently is content if any fault is overtaken. Here all the faults of a heap must overtake a given one,
// for which more threads wait than the guest has processors.
func TestAGivenFaultIsOvertaken(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		g, finish := stallReaders(t, r, 8)
		verified := make(chan error, 1)
		go func() {
			_, err := g.try("verify", 1)
			verified <- err
		}()
		eventually(t, "the other threads have read the heap", func() bool { return len(verified) > 0 })
		check(t, <-verified)
		finish()
	})
}

// This is F5 of the failure model: the thread may be charged for its wait, and for no more.
func TestAWaitForAPageIsChargedAtMostItsLength(t *testing.T) {
	bothWays(t, func(t *testing.T, r *rig) {
		const stall = 2 * time.Second
		began := time.Now()
		_, finish := stallReaders(t, r, 1)
		time.Sleep(stall)
		charged := finish()
		if elapsed := time.Since(began); charged > elapsed {
			t.Errorf("a thread was charged %v in %v", charged, elapsed)
		}
		var tooMuch error // The thread has done next to no work.
		if charged > stall/4 {
			tooMuch = fmt.Errorf("a thread that waited %v for a page was charged %v", stall, charged)
		}
		knownbug.Expect(t, "NEW-522", tooMuch)
	})
}
