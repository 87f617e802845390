package server

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

// keepWriting makes the log move for a while, as the heartbeats of any node do.
func keepWriting(t *testing.T, r *registry.Registry, prefix string, length time.Duration) {
	began := time.Now()
	for i := 0; time.Since(began) < length; i++ {
		first(r.Actors().Create(t.Context(), actor.ID(fmt.Sprint(prefix, i)), "box"))
		time.Sleep(50 * time.Millisecond)
	}
}

// mustGoOnServing gives a member that has just started the time to do harm. Then the registry must take a write.
func mustGoOnServing(t *testing.T, r *registry.Registry) {
	t.Helper()
	time.Sleep(5 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	if _, _, err := r.Actors().Create(ctx, "afterwards", "box"); err != nil {
		t.Errorf("the registry has stopped, though only one disk is old: %v", err)
	}
}

func mustNotRejoin(t *testing.T, sound ...*process) {
	t.Helper()
	for _, p := range sound {
		if p.log.has(errors.New("will join afresh")) {
			t.Errorf("%s has a sound disk, and has taken it for an old one", p.cfg.Name)
		}
	}
}

// The members are emptied, as for a rebuild. Later one of them comes back with the disk that it had before.
func TestADiskFromBeforeTheMembersWereEmptiedIsOnlyAnOldDisk(t *testing.T) {
	members, r := three(t)
	keepWriting(t, r, "before-", 10*time.Second)
	r.Close()
	for _, p := range members {
		p.kill()
	}
	victim := members[0]
	putBack := victim.copyDisk()
	for _, p := range members {
		p.wipe()
	}
	for _, p := range members {
		p.start()
	}
	for _, p := range members {
		p.id()
	}
	r = dial(t, members[1].cfg.Listen)
	publish(t, r)
	keepWriting(t, r, "after-", 2*time.Second)
	saveCatalog(members[1], members)

	victim.kill()
	putBack()
	victim.start()
	mustGoOnServing(t, r)
	mustNotRejoin(t, members[1:]...)
}

// Each fault here is over, and all three members serve again, before the next one comes.
func TestAnAbsenceOnAnOldDiskCondemnsNoSoundMember(t *testing.T) {
	members, r := three(t)
	keeper := members[0]
	victim := members[1]
	late := members[2]

	// The cluster restarts, and one member is late. Another's disk is copied meanwhile.
	for _, p := range members {
		p.kill()
	}
	keeper.start()
	victim.start()
	keeper.id()
	victim.id()
	victim.freeze()
	putBack := victim.copyDisk()
	victim.thaw()
	late.start()
	late.id()
	keepWriting(t, r, "a", time.Second)

	// The late member gets a new disk.
	late.kill()
	late.wipe()
	late.start()
	late.id()
	keepWriting(t, r, "b", time.Second)
	late.log.mu.Lock()
	late.log.text = nil
	late.log.mu.Unlock()

	victim.kill()
	putBack()
	victim.start()
	mustGoOnServing(t, r)
	mustNotRejoin(t, keeper, late)
	if t.Failed() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if rec, _, err := r.Actors().Get(ctx, "b0"); err == nil {
			t.Logf("an actor that lost nothing has %d rollbacks", rec.Rollbacks)
		}
	}
}

// The copy is too recent for the counters.
func TestAMemberWhoseDiskIsOnlyAMomentOldDoesNotPanic(t *testing.T) {
	members, r := three(t)
	victim := members[1]
	for round := range 3 { // Now and then the counter rises in just that moment.
		time.Sleep(3 * announceEvery)
		putBack := victim.copyDisk()
		for i := range 3 {
			first(r.Actors().Create(t.Context(), actor.ID(fmt.Sprint("a", round, "-", i)), "box"))
		}
		victim.kill()
		putBack()
		victim.start()
		eventually(t, "it has joined afresh, or has ended", func() bool {
			return victim.log.has(errors.New("panic:")) || victim.status() != nil
		})
		if victim.log.has(errors.New("panic:")) {
			t.Fatal("the member's process has ended with a panic, in place of catching up")
		}
	}
}
