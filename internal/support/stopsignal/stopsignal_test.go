//go:build linux

package stopsignal

import (
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhichSignalIsTheSecond(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		signals   []os.Signal
		gap, want time.Duration
	}{
		"one":                     {[]os.Signal{syscall.SIGINT}, 0, never},
		"one and its echo":        {[]os.Signal{syscall.SIGINT, syscall.SIGINT}, time.Millisecond, never},
		"an early second":         {[]os.Signal{syscall.SIGINT, syscall.SIGINT}, 100 * time.Millisecond, leastPatience},
		"two kinds at once":       {[]os.Signal{syscall.SIGINT, syscall.SIGTERM}, 0, leastPatience},
		"a late second":           {[]os.Signal{syscall.SIGTERM, syscall.SIGTERM}, time.Minute, time.Minute},
		"one, and that of up":     {[]os.Signal{Stop, syscall.SIGTERM, Stop, Stop}, time.Second, never},
		"the second signal of up": {[]os.Signal{Stop, GiveUp}, time.Second, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				signals := make(chan os.Signal, len(c.signals))
				defer close(signals)
				stopping, giveUp := follow(t.Context(), signals)
				began := time.Now()
				signals <- c.signals[0]
				<-stopping.Done()
				for _, sig := range c.signals[1:] {
					time.Sleep(c.gap)
					signals <- sig
				}
				select {
				case <-giveUp:
				case <-time.After(never - time.Since(began)):
				}
				if got := time.Since(began); got != c.want {
					t.Errorf("the stop waited for %s, want %s", got, c.want)
				}
			})
		})
	}
}
