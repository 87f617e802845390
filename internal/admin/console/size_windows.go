package console

import (
	"context"
	"os"
	"time"

	"github.com/torpor-dev/torpor/internal/support/wait"
)

// watchSize returns a channel that gets a value when the terminal's size has changed, until ctx ends. Windows has no signal for that.
func watchSize(ctx context.Context) <-chan os.Signal {
	resized := make(chan os.Signal, 1)
	last := terminalSize()
	go func() {
		for wait.Sleep(ctx, 250*time.Millisecond) == nil {
			if size := terminalSize(); size != last && len(resized) == 0 {
				last = size
				resized <- nil
			}
		}
	}()
	return resized
}
