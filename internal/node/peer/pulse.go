package peer

import (
	"context"
	"io"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A node sends a pulse, which is one byte, down each of its lifelines at a fixed pace. From afar, a node that has stalled looks just
// like one that waits for a processor. But a starved node is late before it is silent, and its machine's load shows it too.
// So a watcher suspects a silent node only if its pulses have been steady, and the last of them said that its machine was calm.

// journal/silent-nodes.md has the reasons for these values.
const (
	pulsesPerLease = 20
	// lateAfter is the longest gap between two steady pulses, in their periods.
	lateAfter = 2
	// A node may be suspected once it has been steady for so many leases: on a new lifeline, and after a late pulse.
	steadyAtFirst, steadyAfterLateness = 1, 6
	// swampedLoad is the load average, for each processor, above which a machine is not calm.
	swampedLoad = 2
)

// These are the values of a pulse.
const (
	pulseSwamped byte = iota
	pulseCalm
)

// ownPulse says how this machine is. Its load counts the threads that wait for a disk or a lock too.
func ownPulse() byte {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil || info.Loads[0] > uint64(swampedLoad*runtime.NumCPU())<<unix.SI_LOAD_SHIFT {
		return pulseSwamped
	}
	return pulseCalm
}

// sendPulses returns when ctx ends or a write fails.
func sendPulses(ctx context.Context, line io.Writer, lease time.Duration) {
	for wait.Tick(ctx, lease/pulsesPerLease) == nil {
		if _, err := line.Write([]byte{ownPulse()}); err != nil {
			return
		}
	}
}

// takePulses returns the error that ends a lifeline. Whenever a steady and calm node is late,
// it calls suspect in another goroutine, with a context that ends when the silence or the lifeline does.
func takePulses(ctx context.Context, line io.Reader, lease time.Duration, suspect func(context.Context)) error {
	patience := lateAfter * lease / pulsesPerLease
	pulse := []byte{pulseSwamped}
	sparedUntil := time.Now().Add(steadyAtFirst * lease)
	for {
		mayBeSuspected := time.Since(sparedUntil) >= 0 && pulse[0] == pulseCalm
		silence, endSilence := context.WithCancel(ctx)
		late := time.AfterFunc(patience, func() {
			if mayBeSuspected {
				suspect(silence)
			}
		})
		_, err := io.ReadFull(line, pulse)
		if !late.Stop() {
			sparedUntil = time.Now().Add(steadyAfterLateness * lease)
		}
		endSilence()
		if err != nil {
			return err
		}
	}
}
