//go:build unix

package inode

import (
	"io/fs"
	"syscall"
)

// Of returns a file's ID, and whether the file has other names.
func Of(info fs.FileInfo) (id ID, linked bool) {
	stat := info.Sys().(*syscall.Stat_t)
	return ID{uint64(stat.Dev), stat.Ino}, stat.Nlink > 1 && !info.IsDir()
}
