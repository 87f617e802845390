package cgroup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// RemoveAbandoned removes each child of g whose name ends in suffix, unless it or a group under it has a process.
func (g Group) RemoveAbandoned(suffix string) error {
	entries, err := os.ReadDir(g.Memory)
	for _, e := range entries {
		if child := g.Child(e.Name()); e.IsDir() && strings.HasSuffix(e.Name(), suffix) && !child.isPopulated() {
			err = errors.Join(err, child.Remove())
		}
	}
	return err
}

// isPopulated reports whether g, or a group under it, has a process.
func (g Group) isPopulated() (found bool) {
	// A group that goes meanwhile has no process, so errors are passed over.
	_ = filepath.WalkDir(g.Memory, func(path string, entry fs.DirEntry, err error) error {
		found = found || err == nil && entry.IsDir() && len(processes(path)) > 0
		return nil
	})
	return found
}
