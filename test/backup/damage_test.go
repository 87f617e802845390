package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// flipLastBit damages a pack's checksum, and none of its frames. A second call mends it.
func flipLastBit(t *testing.T, file string) {
	data, err := os.ReadFile(file)
	rig.Check(t, err)
	data[len(data)-1] ^= 1
	rig.Check(t, os.WriteFile(file, data, 0o600))
}

func TestOneRottenBitCostsNoActorThatDoesNotReadIt(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	ofTemplate := packsIn(t, localcluster.LoneStore(s.Dir()))
	id := s.actor("spared", "a")
	rig.Check(t, s.Stop())
	for _, file := range ofTemplate {
		flipLastBit(t, file)
	}
	rig.Check(t, os.RemoveAll(filepath.Join(s.Dir(), "node-1", "cache")))
	s = start(t, s.Dir(), 2)
	s.holds(id, "a")

	dest := rig.TempDir(t)
	for range 2 { // The second finds the packs in the destination, and must not trust them.
		s.refuses("template probe", "backup", "create", dest, "--dir", s.Dir())
	}
	rig.Check(t, s.Stop())
	dir := rig.TempDir(t)
	s.refuses("template probe", "backup", "restore", dest, "--dir", dir, "--secret-file", s.secret())
	start(t, dir, 1).holds(id, "a")
}

func TestDamageInADestinationIsNamedAndMended(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	dest := rig.TempDir(t)
	create := []string{"backup", "create", dest, "--dir", s.Dir()}
	check := []string{"backup", "check", dest, "--secret-file", s.secret()}
	prunes := func(when, deleted string) {
		t.Helper()
		if out := s.torpor("backup", "prune", dest, "--keep", "1", "--secret-file", s.secret()); !strings.Contains(out, deleted) {
			t.Errorf("%s, a prune says: %s", when, out)
		}
	}
	mends := func(what string) {
		t.Helper()
		s.torpor(create...)
		if out, err := s.try(check...); err != nil {
			t.Errorf("a backup that succeeded has left %s: %s", what, out)
			s.torpor(append(create, "--reread")...)
		}
	}
	s.torpor(create...)
	older := packsIn(t, dest)
	id := s.actor("sleeper", "a")
	s.torpor("actor", "pause", id)
	s.torpor(create...)
	ofActor := slices.DeleteFunc(packsIn(t, dest), func(file string) bool { return slices.Contains(older, file) })

	flipLastBit(t, ofActor[0])
	prunes("with rot in the newest backup", "Deleted 0 backups")
	mends("the rot that a prune met")
	prunes("once that is mended", "Deleted 2 backups")

	for _, file := range ofActor {
		if data, _ := os.ReadFile(file); string(data[56:60]) != "\x00\x00\x00\x00" { // That is the offset of a manifest.
			rig.Check(t, os.Truncate(file, 100))
		}
	}
	mends("a damaged manifest")

	ofBuild, err := filepath.Glob(filepath.Join(dest, "catalog", "*-12"))
	rig.Check(t, err)
	for i := 1; i < len(ofBuild); i += 2 { // The installation may have several builds, and each must lose a part.
		rig.Check(t, os.Remove(ofBuild[i]))
	}
	s.refuses("actor "+id, check...)
	s.refuses("actor "+id, "backup", "restore", dest, "--dir", rig.TempDir(t), "--secret-file", s.secret())
	prunes("without a part of the sandbox build", "Deleted 0 backups")
	mends("a part of the sandbox build missing")
}

func TestNoOneObjectCostsAWholeBackup(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	for _, kind := range []string{"3", "5", "17"} { // These are the wrapped key, the registry's pages and the summary.
		files, err := filepath.Glob(filepath.Join(dest, "catalog", "*-"+kind))
		rig.Check(t, err)
		flipLastBit(t, files[0])
	}
	rig.Check(t, s.Stop())
	s.restore(dest, 1)
}
