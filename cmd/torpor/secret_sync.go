package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// syncSecret syncs the file that holds a secret, and its name, which may both be only seconds old. The secret is the only
// thing that opens the store, so it must outlast any power cut that the store does. A pipe has nothing to sync.
func syncSecret(path string) error {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	if err := syncPath(path); err != nil {
		return err
	}
	path, err = filepath.Abs(path)
	if err != nil {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		target = path // The path names a descriptor, whose file has no name.
	}
	for _, name := range []string{target, path} {
		for name != "/" {
			name = filepath.Dir(name)
			if err := syncPath(name); err != nil && !errors.Is(err, fs.ErrPermission) {
				return err
			}
		}
	}
	return nil
}

// syncPath syncs a file or a folder. A file system that cannot sync, such as a read-only one, has nothing that is unsynced.
func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	err = f.Sync()
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
