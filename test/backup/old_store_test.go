package backup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// withOldCopy returns a running node whose actor has noted a and b, its store, and a copy of that store from before b.
func withOldCopy(t *testing.T) (s site, id, own, old string) {
	own = filepath.Join(rig.TempDir(t), "store")
	old = own + ".old"
	s = start(t, "", 1, "--store", own)
	id = s.actor("copied", "a")
	rig.Check(t, s.Stop())
	rig.Check(t, exec.Command("cp", "-a", own, old).Run())
	s = start(t, s.Dir(), 1)
	s.note(id, "b")
	s.torpor("actor", "pause", id)
	return s, id, own, old
}

func swap(t *testing.T, a, b string) {
	rig.Check(t, os.Rename(a, a+".aside"))
	rig.Check(t, os.Rename(b, a))
	rig.Check(t, os.Rename(a+".aside", b))
}

func TestAnOldCopyOfTheStoreIsNeitherBackedUpNorGrown(t *testing.T) {
	t.Parallel()
	const refusal = "Bring the real store back"
	s, id, own, old := withOldCopy(t)
	s.refuses(refusal, "backup", "create", rig.TempDir(t), "--dir", s.Dir(), "--store", old)
	rig.Check(t, s.Stop())

	swap(t, own, old)
	grown := &rig.Cluster{Options: options(s.Dir(), 2)}
	err := grown.Launch()
	if err == nil {
		rig.Check(t, grown.Stop())
	}
	if !strings.Contains(fmt.Sprint(err), refusal) {
		t.Fatalf("a growth from the old copy gave %v", err)
	}
	swap(t, own, old)
	s = start(t, s.Dir(), 2)
	s.holds(id, "a b")
	rig.Equal(t, "rollbacks", s.show(id).Rollbacks, 0)
}

func TestAGrowthWithoutTheRegistryCountsARollback(t *testing.T) {
	t.Parallel()
	s, id, own, old := withOldCopy(t)
	rig.Check(t, s.Stop())
	swap(t, own, old)
	rig.Check(t, os.RemoveAll(filepath.Join(s.Dir(), "node-1", "registry")))
	s = start(t, s.Dir(), 2)
	s.holds(id, "a")
	rig.Equal(t, "whether the loss is counted", s.show(id).Rollbacks > 0, true)
}
