package seaweed_test

import (
	"fmt"
	"os"
	"testing"

	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// A vacuum writes its marker, N.cpc, and then syncs and renames. If one of those steps fails, the volume is closed, and
// repair reopens it on its old files. The packs that it takes from then on must survive the next start.
func TestPutsAfterAFailedVacuumSurviveARestart(t *testing.T) {
	if knownbug.Open(t, "STO-8") {
		return
	}
	t.Parallel()
	const volume = 1
	s := NewCluster(t, 0).Add(NewDisk(t).Dir)
	s.Start()
	kept := idIn(volume)
	garbage := idIn(volume)
	Must(t, s.Put(t.Context(), kept, Pack(kept, 1000)))
	Must(t, s.Put(t.Context(), garbage, Pack(garbage, 1000)))
	_, err := s.Delete(t.Context(), garbage)
	Must(t, err)

	// This stands for one passing error of the disk: it fails the first rename.
	RefuseWrites(t, s.File(volume, ".dat"))
	Eventually(t, func() error {
		s.Vacuum(t.Context(), volume, 0)
		status, err := s.Status(t.Context())
		if err != nil || status.Volumes[volume-1].Open() {
			return fmt.Errorf("the vacuum has not failed: %v", err)
		}
		return nil
	})
	Run(t, "chattr", "-i", s.File(volume, ".dat"))

	Must(t, s.Reopen(t.Context(), volume, false))
	later := idIn(volume)
	Must(t, s.Put(t.Context(), later, Pack(later, 1000)))
	_, err = os.Stat(s.File(volume, ".cpc"))
	t.Logf("whether the marker is still there is %v", err == nil)

	s.Kill()
	s.Start()
	mustHave(t, s, kept, later)
}
