package volume

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A sentry that is taken over can make a tree of any depth there.
func TestATreeAmongTheUnlinkedFilesIsNotWalked(t *testing.T) {
	dir := t.TempDir()
	tree := filepath.Join(dir, "tree", "a", "b")
	must(t, os.MkdirAll(tree, 0o700))
	for i := range 2500 {
		must(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600))
	}
	folder, err := os.Open(dir)
	must(t, err)
	defer folder.Close()
	must(t, (&Volume{Unlinked: folder}).ClearUnlinked())
	left, err := os.ReadDir(dir)
	must(t, err)
	if _, err := os.Stat(tree); err != nil || len(left) != 1 {
		t.Errorf("%d entries are left, and the tree gives %v", len(left), err)
	}
}
