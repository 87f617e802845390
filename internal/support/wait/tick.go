package wait

import (
	"context"
	"time"
)

// origin differs from one process to the next, so that the nodes of a cluster do not all poll at one instant.
var origin = time.Now()

// Tick is Sleep for a loop that polls. It returns at the next whole multiple of period since this process began. So the
// process's loops wake it together, and to wake an idle process costs more than most polls do. See journal/fleet-costs.md.
func Tick(ctx context.Context, period time.Duration) error {
	past := (time.Since(origin)%period + period) % period // A test's fake clock is earlier than origin.
	return Sleep(ctx, period-past)
}
