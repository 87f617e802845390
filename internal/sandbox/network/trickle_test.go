package network

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyATrickleIsBatched(t *testing.T) {
	const writes = 100
	tests := []struct {
		name            string
		off, guestTalks bool
		size            int
		gap             time.Duration
		wantReads       int
		wantDelay       time.Duration
	}{
		{name: "a model's words", size: 100, gap: 24 * time.Millisecond, wantReads: 13, wantDelay: batchTime},
		{name: "with workers to spare", off: true, size: 100, gap: 24 * time.Millisecond, wantReads: writes},
		{name: "answers to the guest", guestTalks: true, size: 100, gap: time.Millisecond, wantReads: writes},
		{name: "a download", size: smallRead + 1, gap: time.Millisecond, wantReads: writes},
		{name: "rare events", size: 100, gap: 2 * batchGap, wantReads: writes},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				defer far.Close()
				r := &trickleReader{server: near, all: new(trickles), guestSpoke: new(atomic.Bool)}
				r.all.batched.Store(!test.off)
				var want []byte
				for i := range writes {
					want = append(want, bytes.Repeat([]byte{byte(i)}, test.size)...)
				}
				start := time.Now()
				go func() {
					for i := range writes {
						time.Sleep(test.gap)
						r.guestSpoke.Store(test.guestTalks)
						far.Write(want[i*test.size:][:test.size])
					}
				}()

				var got []byte
				var reads int
				var longestDelay time.Duration
				for buf := make([]byte, 32<<10); len(got) < len(want); reads++ {
					firstSent := time.Duration(len(got)/test.size+1) * test.gap
					n, err := r.Read(buf)
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, buf[:n]...)
					longestDelay = max(longestDelay, time.Since(start)-firstSent)
				}
				if !bytes.Equal(got, want) || reads != test.wantReads || longestDelay != test.wantDelay {
					t.Errorf("got %d bytes in %d reads, up to %v late, want the %d that were sent in %d reads, up to %v late",
						len(got), reads, longestDelay, len(want), test.wantReads, test.wantDelay)
				}
				if late := time.Since(start) - writes*test.gap; late > batchGap {
					t.Errorf("the last bytes were %v late", late)
				}

				// No deadline is left behind.
				time.AfterFunc(time.Hour, func() { far.Close() })
				if _, err := r.Read(make([]byte, 1)); err != io.EOF {
					t.Errorf("after the end: %v, want EOF", err)
				}
			})
		})
	}
}
