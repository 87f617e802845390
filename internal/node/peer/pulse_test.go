package peer

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASteadyNodeOnACalmMachineIsSuspected(t *testing.T) {
	const lease, period = 5 * time.Second, 250 * time.Millisecond
	type pulses struct {
		count int
		gap   time.Duration
		value byte
	}
	steady := func(count int) pulses { return pulses{count, period, pulseCalm} }
	late := pulses{1, 600 * time.Millisecond, pulseCalm}
	for name, c := range map[string]struct {
		before    []pulses
		suspected bool
	}{
		"steady and calm":                {[]pulses{steady(20)}, true},
		"just started":                   {[]pulses{steady(19)}, false},
		"on a swamped machine":           {[]pulses{steady(200), {1, period, pulseSwamped}}, false},
		"on a machine that has calmed":   {[]pulses{{200, period, pulseSwamped}, steady(1)}, true},
		"late 25 s ago":                  {[]pulses{steady(200), late, steady(100)}, false},
		"late 30 s ago":                  {[]pulses{steady(200), late, steady(120)}, true},
		"its pulses came in a late lump": {[]pulses{steady(200), {1, time.Minute, pulseCalm}, {240, 0, pulseCalm}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				line, node := io.Pipe()
				defer node.Close()
				var suspected atomic.Bool
				go takePulses(t.Context(), line, lease, func(silence context.Context) {
					suspected.Store(true)
					<-silence.Done()
					suspected.Store(false)
				})
				send := func(p pulses) {
					for range p.count {
						time.Sleep(p.gap)
						node.Write([]byte{p.value})
						synctest.Wait()
					}
				}
				for _, p := range c.before {
					send(p)
				}
				time.Sleep(3 * period)
				if suspected.Load() != c.suspected {
					t.Errorf("suspected: %t", suspected.Load())
				}
				send(steady(1))
				if suspected.Load() {
					t.Error("the node is still suspected after its next pulse")
				}
			})
		})
	}
}

func TestANodePulsesAtAFixedPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, node := io.Pipe()
		defer line.Close()
		go sendPulses(t.Context(), node, time.Minute)
		line.Read(make([]byte, 1))
		began := time.Now()
		if _, err := io.ReadFull(line, make([]byte, pulsesPerLease)); err != nil || time.Since(began) != time.Minute {
			t.Errorf("a lease's pulses took %v: %v", time.Since(began), err)
		}
	})
}
