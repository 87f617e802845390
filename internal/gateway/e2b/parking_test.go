package e2b

import (
	"testing"
	"testing/synctest"
	"time"
)

// A guest that says in turn that it is idle and that it is not is never parked. Each "idle" is a read of the registry.
func TestAGuestsKeepalivesDoNotFloodTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stream{agentCall: &agentCall{Server: &Server{}}}
		began := time.Now()
		for i := range 200 {
			if err := s.handleKeepalive(t.Context(), i%2 == 0); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 99*pollEvery {
			t.Errorf("100 reads in %v", took)
		}
	})
}

// A job makes no progress while it is parked. If the checks grew rarer for ever, a long one would never end.
func TestAParkedCommandIsCheckedAtASteadyRate(t *testing.T) {
	silentSince := time.Now().Add(-24 * time.Hour)
	command := parkingState{command: true, outputAt: silentSince}
	if parked := command.parkFor(); parked > maxCommandParkTime {
		t.Errorf("a command that has been silent for a day is parked for %v", parked)
	}
	terminal := parkingState{outputAt: silentSince}
	if parked := terminal.parkFor(); parked < 24*time.Hour {
		t.Errorf("a terminal that has been silent for a day is parked for only %v", parked)
	}
}
