// Torpor runs stateful, sandboxed actors on a small pool of workers.
//
// This package holds flags and wiring only, in one file for each noun.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/torpor-dev/torpor/internal/volume"
)

func main() {
	volume.Main()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	exit := exitError{1, err}
	if errors.As(err, &exit); exit.err != nil {
		fmt.Fprintln(os.Stderr, "torpor:", err)
	}
	os.Exit(exit.status)
}
