package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// replaceFile gives a file what write writes, once all of that is synced. It follows symlinks, and keeps the file's owner and mode.
// A pipe or a device is written to as it is.
func replaceFile(name string, write func(io.Writer) error) (err error) {
	var old os.FileInfo
	if _, absent := os.Lstat(name); absent == nil {
		if old, err = os.Stat(name); err != nil {
			return err
		}
		if !old.Mode().IsRegular() {
			return writeInPlace(name, write)
		}
		if name, err = filepath.EvalSymlinks(name); err != nil {
			return err
		}
	}
	f, err := os.CreateTemp(filepath.Dir(name), ".torpor-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	// The old mode could open the file to others if it had another owner or group. Some file systems keep neither.
	if old != nil && takeOwner(f, old) == nil {
		_ = f.Chmod(old.Mode().Perm())
	}
	if err := cmp.Or(write(f), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), name); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(name))
}

func writeInPlace(name string, write func(io.Writer) error) error {
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}
