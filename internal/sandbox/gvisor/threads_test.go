package gvisor

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/test/skip"
)

func TestCPUIDIsAnsweredForEveryThread(t *testing.T) {
	const avx512, sha = 1 << 16, 1 << 29
	info, err := os.ReadFile("/proc/cpuinfo")
	check(t, err)
	if !bytes.Contains(info, []byte(" cpuid_fault")) {
		skip.Loudly(t, "this processor cannot make CPUID fault")
	}
	if hostLacks("avx512f") && hostLacks("sha_ni") {
		skip.Loudly(t, "this processor has no feature to hide")
	}
	r := newRig(t)
	r.spec.CPUs = 4
	g := r.boot()
	for range 2 {
		if seen := g.number("features", 8); seen&(avx512|sha) != 0 {
			t.Errorf("the guest saw the features %#x, which include AVX-512 or SHA", seen)
		}
		g = g.cycle()
	}
}

func TestOnlyFrequentCallsGetTrampolines(t *testing.T) {
	const places = 155
	g := newRig(t).boot()
	g.do("getpids")
	// Go's runtime has a few of its own.
	if n := g.number("trampolines"); n > places/3 {
		t.Errorf("there are %d trampolines, after one call from each of %d places", n, places)
	}
	g.do("fill-table")
	if n := g.number("trampolines"); n < places {
		t.Errorf("there are %d trampolines, after many calls from each of %d places", n, places)
	}
}

// A thread that no stub thread picks up stops the whole ring.
func TestNoThreadIsLeftWaiting(t *testing.T) {
	const threads, laps = 12, 100
	for _, cpus := range []float64{1, 2, 4} {
		t.Run(fmt.Sprint(cpus, " processors"), func(t *testing.T) {
			r := newRig(t)
			r.spec.CPUs = cpus
			g := r.boot()
			for _, tokens := range []int{1, 3, 8} {
				if got, want := g.number("relay", threads, tokens, laps), threads*tokens*laps; got != want {
					t.Errorf("%d bytes were passed on, want %d", got, want)
				}
			}
		})
	}
}
