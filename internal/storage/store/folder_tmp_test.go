package store_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAFolderLeavesTheFilesOfOthersInTmp(t *testing.T) {
	dir := t.TempDir()
	tmp := filepath.Join(dir, "tmp")
	storetest.Must(t, os.Mkdir(tmp, 0o700))
	for _, name := range []string{"database.dump", rand.Text()} {
		storetest.Must(t, os.WriteFile(filepath.Join(tmp, name), nil, 0o600))
	}
	folder, err := store.NewFolder(dir)
	storetest.Must(t, err)
	defer folder.Close()
	if left, err := os.ReadDir(tmp); len(left) != 1 || left[0].Name() != "database.dump" {
		t.Errorf("the folder has %v: %v", left, err)
	}
}
