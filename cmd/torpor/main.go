// Torpor runs stateful, sandboxed actors on a small pool of workers.
//
// This package holds flags and wiring only, in one file for each noun. The commands that run a cluster are built only for Linux.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	serveNodeIfAsked()

	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, syscall.SIGINT)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	cmd, err := newRoot().ExecuteContextC(ctx)
	stop()
	if err == nil {
		return
	}
	status := report(os.Stderr, cmd, os.Args[1:], err)
	signal.Stop(interrupts) // This also waits for a signal that is on its way to the channel.
	if len(interrupts) > 0 && failsByInterrupt(cmd, err) {
		dieOfInterrupt()
	}
	os.Exit(status)
}

// dieOfInterrupt ends the program by SIGINT, since bash goes on with a script whose command has merely exited after Ctrl-C.
// It returns if that signal cannot be sent, as on Windows, or was ignored when the program started.
func dieOfInterrupt() {
	signal.Reset(syscall.SIGINT)
	self, err := os.FindProcess(os.Getpid())
	if err == nil && !signal.Ignored(syscall.SIGINT) && self.Signal(os.Interrupt) == nil {
		time.Sleep(10 * time.Second) // Another thread may take the signal.
	}
}
