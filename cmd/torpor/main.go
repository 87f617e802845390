// Torpor runs stateful, sandboxed actors on a small pool of workers.
//
// This package holds flags and wiring only, in one file for each noun.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/torpor-dev/torpor/internal/sandbox/volume"
)

func main() {
	// If this process was started as a volume server, Main runs that server and exits.
	volume.Main()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	cmd, err := newRoot().ExecuteContextC(ctx)
	stop()
	if err != nil {
		os.Exit(report(os.Stderr, cmd, os.Args[1:], err))
	}
}
