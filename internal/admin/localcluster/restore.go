package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// restoringPath returns a file that is in a cluster's folder from the start of a restore until its end.
func restoringPath(dir string) string { return filepath.Join(dir, "restoring") }

// CheckRestorable returns nil if a folder is missing, is empty, or has only a restore that was interrupted.
func CheckRestorable(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) || refuseUnfinishedRestore(dir) != nil {
		return nil
	}
	for _, e := range entries {
		if e.Name() != "lock" && e.Name() != "lost+found" {
			return fmt.Errorf("%s is not empty: give a new folder as --dir", dir)
		}
	}
	return err
}

func refuseUnfinishedRestore(dir string) error {
	if _, err := os.Stat(restoringPath(dir)); err == nil {
		return fmt.Errorf("a restore into %s did not finish: run `torpor backup restore` again", dir)
	}
	return nil
}

// Restore makes dir the folder of a stopped cluster of one node. It calls fill with the place of that cluster's store,
// which is storeFlag unless that is empty.
func Restore(dir, storeFlag string, secret []byte, fill func(where string) error) error {
	if _, err := LockDir(dir); err != nil {
		return err
	}
	if err := CheckRestorable(dir); err != nil {
		return err
	}
	if err := errors.Join(writeFile(restoringPath(dir), nil), os.RemoveAll(loneDir(dir))); err != nil {
		return err
	}
	if err := fill(cmp.Or(storeFlag, LoneStore(dir))); err != nil {
		return err
	}
	l := layout{Served: true, Nodes: 1, Store: storeFlag, Ports: map[string]int{}, Routers: map[string]int{}}
	if storeFlag != "" {
		l.Flags = map[string]string{"store": storeFlag}
	}
	if err := errors.Join(writeFile(SecretPath(dir), secret), writeJSON(layoutPath(dir), l)); err != nil {
		return err
	}
	// A marker that came back after a power cut would let a second restore replace what the cluster had done since.
	return renameDurably(restoringPath(dir), filepath.Join(dir, "restored"))
}
