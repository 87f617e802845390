package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
)

// To register two million actors takes longer than most loads. So with -keep one run leaves its files behind, and later runs begin there.

// restoreKept copies a kept fleet's files into place, and reports whether there is one.
func (f *fleet) restoreKept() (bool, error) {
	count, err := os.ReadFile(filepath.Join(f.keep, "actors"))
	if f.keep == "" || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	f.actors, err = strconv.Atoi(string(count))
	return true, errors.Join(err, copyTree(filepath.Join(f.keep, "dir"), f.dir), copyTree(filepath.Join(f.keep, "store"), f.store))
}

// saveKept ends the fleet's processes, and keeps their files.
func (f *fleet) saveKept() error {
	killAll(f.processes())
	if err := errors.Join(copyTree(f.dir, filepath.Join(f.keep, "dir")), copyTree(f.store, filepath.Join(f.keep, "store"))); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.keep, "actors"), []byte(strconv.Itoa(f.actors)), 0o600)
}

func copyTree(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if out, err := exec.Command("cp", "-a", "-T", "--", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copy %s: %w: %s", from, err, out)
	}
	return nil
}
