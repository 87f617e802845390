package main

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Nearly every job of tests keeps its temporary files on a disk of its own, which is in RAM. A few dozen clusters would
// swamp one real disk and its one journal, and each sync would then take seconds.
//
// The disk holds ext4, and not tmpfs, because tests count the RAM of a node and of its files' cache, which tmpfs would
// falsify. Its pages are charged to no job's cgroup, just as a real disk's are not.

const (
	// scratchDir is where each job mounts its disk, in its own namespace. It is short, because a socket's path must be.
	scratchDir = "/run/tq"
	// scratchSize takes RAM only where it is written.
	scratchSize = 40 << 30
)

// scratchScript mounts descriptor 3, and runs the command that follows its first argument.
// If the command fails, the logs and histories that it has left are copied to the folder that that argument names.
const scratchScript = `
kept=$1; shift
mkfs.ext4 -q -m 0 -T default -J size=64 -E nodiscard,lazy_itable_init=1,lazy_journal_init=1 /proc/self/fd/3
mount --no-canonicalize -o loop,discard,noinit_itable /proc/self/fd/3 "$TMPDIR"
exec 3>&-
chmod 1777 "$TMPDIR"
rmdir "$TMPDIR/lost+found"
"$@" || {
	status=$?
	cd "$TMPDIR"
	find . -xdev -type f \( -name '*log' -o -name '*.jsonl' \) -exec install -D -m 600 {} "$kept/{}" \;
	exit $status
}`

// hasScratch reports whether a job gets such a disk. The fault scenarios and the wedging tests keep the real one,
// since its slow syncs and its slow writeback are part of their load.
func (j *job) hasScratch() bool { return j.tests != nil && !j.deadlines && !j.last }

// newScratch returns an empty disk.
func newScratch() (*os.File, error) {
	fd, err := unix.MemfdCreate("test-scratch", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	disk := os.NewFile(uintptr(fd), "test-scratch")
	return disk, errors.Join(disk.Truncate(scratchSize), os.MkdirAll(scratchDir, 0o755))
}

// scratchBytes returns the RAM that a disk takes.
func scratchBytes(disk *os.File) int64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(disk.Fd()), &stat) // It fails only for a bad descriptor.
	return 512 * stat.Blocks
}
