package inode

import (
	"time"

	"golang.org/x/sys/unix"
)

// renameKeepWatches is a flag of renameat2 that only a sandbox's kernel has. See third_party/gvisor.
const renameKeepWatches = 1 << 30

// Replace is a rename that watchers take for a write at the time modified. Both names are relative to folder.
// In a sandbox, those who watch the file that it replaces go on to watch the new one.
func Replace(folder int, from, to string, modified time.Time) error {
	mtime, err := unix.TimeToTimespec(modified)
	if err != nil {
		return err
	}
	err = unix.Renameat2(folder, from, folder, to, renameKeepWatches)
	if err == unix.EINVAL {
		err = unix.Renameat(folder, from, folder, to)
	}
	if err != nil {
		return err
	}
	// A rename is only a creation to those who watch the folder, and nothing to those who watch the file.
	// Setting this time alone reports a write, which they wait for. The file may be gone again.
	_ = unix.UtimesNanoAt(folder, to, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, mtime}, unix.AT_SYMLINK_NOFOLLOW)
	return nil
}
