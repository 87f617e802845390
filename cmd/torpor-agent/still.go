//go:build still

package main

import (
	"math"
	_ "unsafe" // It allows go:linkname.
)

// An idle Go program has one timer: the runtime's monitor thread wakes every minute, to see whether it should force a garbage
// collection. A running E2B sandbox is woken for its guest's timers, so with that one it would never sleep.
// No setting reaches the period. To name it takes the linker's -checklinkname=0, which `make agent` passes with this file's tag.

//go:linkname forcedGCPeriod runtime.forcegcperiod
var forcedGCPeriod int64

func init() { forcedGCPeriod = math.MaxInt64 / 2 }
