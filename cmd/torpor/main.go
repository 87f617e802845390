// Torpor runs stateful, sandboxed actors on a small pool of workers.
//
// This package holds flags and wiring only, in one file for each noun. The commands that run a cluster are built only for Linux.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	serveNodeIfAsked()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	cmd, err := newRoot().ExecuteContextC(ctx)
	stop()
	if err != nil {
		os.Exit(report(os.Stderr, cmd, os.Args[1:], err))
	}
}
