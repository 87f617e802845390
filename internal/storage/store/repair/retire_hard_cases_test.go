package repair_test

import (
	"os"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// mustRetireSoon is like awaitRetirement, for a server that no pack needs any more.
func (r *rig) mustRetireSoon(s *Server) {
	r.t.Helper()
	deadline := time.Now().Add(30 * time.Second)
	for {
		left, err := repair.Remaining(r.t.Context(), r.st, s.Name)
		if left == 0 && err == nil {
			return
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("every pack has three good copies elsewhere, but %s cannot be retired: %d packs are said to need it: %v", s.Name, left, err)
		}
		time.Sleep(time.Second)
	}
}

// One machine with two servers is enough to cause this.
func TestTwoServersThatAreGoneForGoodCanBeRetired(t *testing.T) {
	if knownbug.Open(t, "STO-4") {
		return
	}
	r := newRig(t, 5, 30)
	gone := r.Servers[:2]
	for _, s := range gone {
		s.Kill()
		s.Retiring = true
	}
	r.announce()
	r.run(false)
	r.settle(gone...)
	for _, s := range gone {
		r.mustRetireSoon(s)
	}
}

// This is what ext4 does after an error of its disk, with errors=remount-ro: the files can be read, and not written.
func TestAServerWhoseDiskHasGoneReadOnlyCanBeRetired(t *testing.T) {
	if knownbug.Open(t, "STO-4") {
		return
	}
	r := newRig(t, 3, 0)
	failing := r.Add(NewDisk(t).Dir)
	failing.Start()
	r.announce()
	r.put(30, 20<<10)
	for volume := 1; volume <= seaweed.Volumes; volume++ {
		RefuseWrites(t, failing.File(volume, ".dat"))
		RefuseWrites(t, failing.File(volume, ".idx"))
	}
	failing.Retiring = true
	r.announce()
	r.run(false)
	r.settle(failing)
	r.mustRetireSoon(failing)
}

// The server is only switched off, and two others have had their disks replaced meanwhile.
func TestAServerThatHasTheLastCopyOfAPackIsNotRetired(t *testing.T) {
	if knownbug.Open(t, "STO-11") {
		return
	}
	r := newRig(t, 4, 1)
	id := r.live[0]
	holders := r.holders(id)
	off := holders[0]
	off.Kill()
	for _, s := range holders[1:] {
		s.Kill()
		Must(t, os.RemoveAll(s.Config.Dir))
		s.Start()
	}
	off.Retiring = true
	r.announce()
	for range 3 { // The first calls to a server that has just started may fail.
		left, err := repair.Remaining(t.Context(), r.st, off.Name)
		if left == 0 && err == nil {
			off.Start()
			t.Fatalf("no pack is said to need %s, and whether it has the only copy of one is %v", off.Name, off.Has(id))
		}
		time.Sleep(time.Second)
	}
}
