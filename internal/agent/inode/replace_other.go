//go:build unix && !linux

package inode

import (
	"time"

	"golang.org/x/sys/unix"
)

// Replace is only a rename here, since no sandbox runs this system.
func Replace(folder int, from, to string, _ time.Time) error {
	return unix.Renameat(folder, from, folder, to)
}
