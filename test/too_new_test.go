package test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	internal "github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/test/rig"
)

// digestsUnder returns a digest of each file under a folder.
func digestsUnder(t *testing.T, dir string) map[string][32]byte {
	digests := map[string][32]byte{}
	rig.Check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		digests[path] = sha256.Sum256(data)
		return err
	}))
	return digests
}

// internal/daemon has the test of a registry that is too new.
func TestAStoreOrAFolderThatIsTooNewIsRefusedAndLeftAsItIs(t *testing.T) {
	t.Parallel()
	storeDir := rig.TempDir(t)
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: append([]string{"--store", storeDir}, withMemory("1GiB")...)})
	a := r.actor(t, probe)
	a.call("/kept").ok()
	node := r.node()
	r.stopCleanly(t)
	folder, err := store.Find(t.Context(), storeDir)
	rig.Check(t, err)
	defer folder.Close()
	marked, err := store.HasObject(t.Context(), folder, store.Object{Kind: store.KindFormat, Number: internal.Format})
	rig.Check(t, err)
	rig.Equal(t, "whether the store has its format", marked, true)

	refuses := func(place string, unchanged ...string) {
		t.Helper()
		var before []map[string][32]byte
		for _, dir := range unchanged {
			before = append(before, digestsUnder(t, dir))
		}
		_, err := torpor(t, nil, node.Argv[1:]...)
		mentions(t, err, place, fmt.Sprint("format ", internal.Format+1), "start the newer Torpor")
		for i, dir := range unchanged {
			rig.Equal(t, "whether "+dir+" is as it was", maps.Equal(digestsUnder(t, dir), before[i]), true)
		}
	}
	lock := filepath.Join(node.Dir, "lock")
	own, err := os.ReadFile(lock)
	rig.Check(t, err)
	rig.Equal(t, "the folder's format", string(own), fmt.Sprintln("format", internal.Format))
	rig.Check(t, os.WriteFile(lock, fmt.Appendln(nil, "format", internal.Format+1), 0o600))
	refuses("the folder", storeDir, node.Dir)
	rig.Check(t, os.WriteFile(lock, own, 0o600))

	later := store.Object{Kind: store.KindFormat, Number: internal.Format + 1}
	rig.Check(t, store.PutObject(t.Context(), folder, later, nil))
	refuses("the store", storeDir)
	rig.Check(t, store.DeleteObject(t.Context(), folder, later))

	rig.Check(t, r.Launch())
	a.connect()
	a.noted("kept")
}
