// Package wait sleeps in a way that a context can end, and has other small ways to wait.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d and returns nil. If ctx ends first, it returns the context's error.
func Sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
