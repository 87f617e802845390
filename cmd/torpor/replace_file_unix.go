//go:build unix

package main

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

func takeOwner(f *os.File, of os.FileInfo) error {
	stat := of.Sys().(*syscall.Stat_t)
	return f.Chown(int(stat.Uid), int(stat.Gid))
}

// syncFolder syncs a folder's names, unless it may not be read, or its file system has no such call.
func syncFolder(name string) error {
	folder, err := os.Open(name)
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
