package daemon

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/torpor-dev/torpor/internal/service/cooling"
)

// crashPoint lets a fault test kill the node at an exact step of a save, of a move between rungs, or of a move to the cold tier.
// TORPOR_CRASH_AT=STEP:N does so the Nth time that the node has passed STEP.
func crashPoint() (passed func(step string), err error) {
	// This reaches steps that a kill at a random time seldom hits. It is off by default because it crashes the node, so set it only in
	// tests. Its gain was not measured. See journal/verify.md.
	setting := os.Getenv("TORPOR_CRASH_AT")
	if setting == "" {
		return func(string) {}, nil
	}
	at, count, _ := strings.Cut(setting, ":")
	nth, err := strconv.ParseInt(cmp.Or(count, "1"), 10, 64)
	steps := append([]string{"cut", "packs", "commit", "fork", "lower", "prefetch", "fill"}, cooling.Steps...)
	if err != nil || !slices.Contains(steps, at) {
		return nil, fmt.Errorf("TORPOR_CRASH_AT is %q: use one of %s, and perhaps :N", setting, strings.Join(steps, ", "))
	}
	var seen atomic.Int64
	return func(step string) {
		if step == at && seen.Add(1) == nth {
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}, nil
}
