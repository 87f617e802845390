package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

// firstWithCopies is the first format whose release has backups, exports and the cold tier.
const firstWithCopies = 6

func forEachReleaseWithCopies(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, from := range releases(t) {
		if from.format >= firstWithCopies {
			t.Run(from.commit[:8], func(t *testing.T) {
				t.Parallel()
				test(t, from)
			})
		}
	}
}

// today runs a command of today's program, whichever the cluster runs.
func (c *cluster) today(args ...string) string {
	c.t.Helper()
	out, err := c.try(filepath.Join(c.new, "torpor"), "", args...)
	rig.Check(c.t, err)
	return out
}

// restoreInto replaces the cluster with one that today's program restores in an empty folder.
func (s *stored) restoreInto(dir, dest string) {
	secret := filepath.Join(s.Dir(), "secret")
	rig.Check(s.t, s.Stop())
	s.today("backup", "check", dest, "--secret-file", secret)
	s.today("backup", "restore", dest, "--dir", dir, "--secret-file", secret)
	s.Options.Dir = dir
	s.startNew()
	s.torpor("backup", "release", "--dir", dir)
	s.revoked = s.token // A restore ends every token.
	s.ok("POST", "/v1/tokens", `{"prefix": "team-"}`, &s.token)
}

func TestEachReleasesBackupRestoresWhole(t *testing.T) {
	forEachReleaseWithCopies(t, func(t *testing.T, from release) {
		dest := rig.TempDir(t)
		first, second := rig.TempDir(t), rig.TempDir(t) // These must outlast the cluster.
		s := populate(newCluster(t, from, 1))
		s.checkTimers() // A timer's call that the backup met could rightly come again.
		s.torpor("backup", "create", dest, "--dir", s.Dir())

		s.uninstallOldSandbox()
		s.restoreInto(first, dest)
		s.check("after a restore of the old backup", true)
		s.awaitSoundStore()

		// The next backup shares the old one's packs, and the prune must spare those.
		s.change("twin", 1<<20)
		s.torpor("backup", "create", dest, "--dir", s.Dir())
		s.torpor("backup", "prune", dest, "--keep", "1", "--abandon", "original", "--secret-file", filepath.Join(s.Dir(), "secret"))
		s.restoreInto(second, dest)
		s.check("after a restore of a new backup in the old destination", true)
		s.awaitSoundStore()
	})
}

func TestEachReleasesExportsImportWhole(t *testing.T) {
	forEachReleaseWithCopies(t, func(t *testing.T, from release) {
		files, other := rig.TempDir(t), rig.TempDir(t)
		s := populate(newCluster(t, from, 1))
		s.checkTimers()
		exported := []string{"orphan", "clock"}
		for _, id := range exported {
			s.torpor("actor", "export", id, filepath.Join(files, id))
		}
		tar := filepath.Join(files, "files.tar")
		s.torpor("actor", "export", "sibling", tar, "--files")
		rig.Check(t, s.Stop())

		s.Options.Dir = other
		s.startNew()
		for _, id := range exported {
			s.torpor("actor", "import", id, filepath.Join(files, id))
			rig.Equal(t, id+"'s state", s.stateOf(id), s.states[id])
		}
		s.checkTimers()
		exportedFiles := s.states["orphan"].Files
		s.change("orphan", 1<<20)
		s.torpor("actor", "pause", "orphan", "--drop")
		rig.Equal(t, "the state after a new save", s.stateOf("orphan"), s.states["orphan"])

		s.torpor("actor", "import", "afresh", filepath.Join(files, "orphan"), "--memory=false")
		rig.Equal(t, "the files of an import without memory", s.stateOf("afresh").Files, exportedFiles)
		s.createTemplate()
		s.torpor("actor", "import", "of-tar", tar, "--template", "warm")
		rig.Equal(t, "the files of a tar", s.stateOf("of-tar").Files, s.states["sibling"].Files)
		s.awaitSoundStore()
	})
}

func TestEachReleasesColdPacksWakeWhole(t *testing.T) {
	forEachReleaseWithCopies(t, func(t *testing.T, from release) {
		cold := []string{"--cold-store", storetest.NewRealBucket(t).URL, "--cold-after=1s", "--hurry"}
		s := populate(newCluster(t, from, 1))
		sleepers := []string{"unborn", "team-a"} // The packs that a fork has pinned stay hot.
		s.change("unborn", 3<<20)
		rig.Check(t, s.Stop())
		s.Options.Args = slices.Concat(cold, args)
		rig.Check(t, s.Launch())
		s.awaitCold(sleepers)
		rig.Check(t, s.Stop())
		for _, node := range s.Info().Role(localcluster.RoleNode) {
			rig.Check(t, os.RemoveAll(filepath.Join(node.Dir, "cache")))
		}

		s.startNew(cold...)
		s.awaitSoundStore()
		s.check("from the old cold packs", false)
		for _, id := range sleepers {
			s.change(id, 1<<16)
		}
		s.awaitCold(sleepers)
		s.check("from new cold packs", false)
		s.awaitSoundStore()
	})
}

// awaitCold puts actors to sleep, and waits until the bucket has all that they store.
func (s *stored) awaitCold(ids []string) {
	for _, id := range ids {
		s.torpor("actor", "pause", id, "--drop")
	}
	for _, id := range ids {
		poll.Eventually(s.t, func() error {
			var status client.Actor
			s.ok("GET", "/v1/actors/"+id, "", &status)
			if used := status.Usage; used.Cold == 0 || used.Cold != used.Stored {
				return fmt.Errorf("the bucket has %d of the %d bytes of %s", used.Cold, used.Stored, id)
			}
			return nil
		})
	}
}
