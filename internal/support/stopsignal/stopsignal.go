//go:build linux

package stopsignal

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// `torpor up` passes its two signals on to its nodes as these. They can be repeated, and are not added to any that a node has had already.
const (
	Stop   = syscall.SIGUSR1
	GiveUp = syscall.SIGUSR2
)

// Waits begins the line in which a node's log names the actors that keep it from stopping.
const Waits = "the stop waits for actors"

// AllSaved is the line in which it says that none does.
const AllSaved = "the stop has no unsaved work left"

// leastPatience is how long a stop goes on in the usual way, however early the second signal comes. It is a judgement.
const leastPatience = 10 * time.Second

// Notify returns a context that ends at the first SIGINT or SIGTERM, and a channel that the second closes.
// Call it before parent can end by one of those signals, or that one is not counted.
func Notify(parent context.Context) (stopping context.Context, giveUp <-chan struct{}) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, Stop, GiveUp)
	return follow(parent, signals)
}

func follow(parent context.Context, signals <-chan os.Signal) (context.Context, <-chan struct{}) {
	stopping, stop := context.WithCancel(parent)
	giveUp := make(chan struct{})
	go func() {
		defer stop()
		var echoes Echoes
		var firstAt time.Time
		for sig := range signals {
			stop()
			switch {
			case sig == GiveUp: // `torpor up` has been patient already.
			case sig == Stop, echoes.Has(sig):
				continue
			case firstAt.IsZero():
				firstAt = time.Now()
				continue
			default:
				time.Sleep(leastPatience - time.Since(firstAt))
			}
			close(giveUp)
			return
		}
	}()
	return stopping, giveUp
}
