package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A folder's lock is a POSIX record lock, not a flock: children do not inherit
// it, and the kernel says who holds it. So it also tells which process serves a
// folder now, which a pid in a file cannot, since pids are used again.

// lockTimeout lets a process that has just been killed finish dying.
const lockTimeout = 3 * time.Second

// Lock is a claim on a folder. It lasts until the process ends.
type Lock struct{ fd int }

// LockDir makes dir if need be, and claims it for this process. It refuses a folder that a later format has written to.
func LockDir(dir string) (Lock, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return Lock{}, err
	}
	fd, err := unix.Open(filepath.Join(dir, "lock"), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return Lock{}, fmt.Errorf("lock %s: %w: run as root, with a --dir that you can write to", dir, err)
	}
	deadline := time.Now().Add(lockTimeout)
	for {
		err := unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		if err == nil {
			actor.WhenFormatRises(func() { _ = claimFormat(fd, dir) })
			return Lock{fd}, claimFormat(fd, dir)
		}
		busy := errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES)
		if busy && time.Now().Before(deadline) {
			time.Sleep(pollEvery)
			continue
		}
		unix.Close(fd)
		if busy {
			return Lock{}, fmt.Errorf("%s is in use by process %d: stop that process, or choose another --dir", dir, lockHolder(dir))
		}
		return Lock{}, fmt.Errorf("lock %s: %w", dir, err)
	}
}

// formatLine is what a folder's lock file holds: the latest format that any program has written in the folder.
const formatLine = "format %d\n"

// claiming keeps an earlier format from being written over a later one.
var claiming sync.Mutex

// claimFormat checks the format in a lock file, and raises it to the one that this process writes.
func claimFormat(fd int, dir string) error {
	claiming.Lock()
	defer claiming.Unlock()
	line := make([]byte, 32)
	n, err := unix.Pread(fd, line, 0)
	if err != nil {
		return fmt.Errorf("read the lock of %s: %w", dir, err)
	}
	var format uint64
	fmt.Sscanf(string(line[:n]), formatLine, &format) // The file is empty if it is new, or from before format 5.
	if format >= actor.WrittenFormat() {
		return actor.CheckFormat("the folder "+dir, format)
	}
	// A full disk must not keep a process from starting, since it may be needed to make room. The registry and the store say so too.
	_, _ = unix.Pwrite(fd, fmt.Appendf(nil, formatLine, actor.WrittenFormat()), 0)
	return nil
}

// FollowFormat has a folder that another process has locked record the cluster's format, once that rises.
func FollowFormat(dir string) {
	actor.WhenFormatRises(func() {
		if fd, err := unix.Open(filepath.Join(dir, "lock"), unix.O_RDWR|unix.O_CLOEXEC, 0); err == nil {
			_ = claimFormat(fd, dir)
			unix.Close(fd)
		}
	})
}

// KeepAcrossExec hands the lock to the program that this process becomes.
func (l Lock) KeepAcrossExec() error {
	_, err := unix.FcntlInt(uintptr(l.fd), unix.F_SETFD, 0)
	return err
}

// checkInPlace returns an error if dir is no longer the folder that was locked, as when its disk has been mounted late.
func (l Lock) checkInPlace(dir string) error {
	var held, now unix.Stat_t
	if err := unix.Fstat(l.fd, &held); err != nil {
		return err
	}
	if unix.Stat(filepath.Join(dir, "lock"), &now) != nil || now.Dev != held.Dev || now.Ino != held.Ino {
		return fmt.Errorf("%s is no longer the folder in which this start began: mount its disk first, and start again", dir)
	}
	return nil
}

// lockHolder returns the pid that has locked dir, or 0.
//
// Preconditions: this process has not locked dir, since closing the file would unlock it.
func lockHolder(dir string) int {
	f, err := os.Open(filepath.Join(dir, "lock"))
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(f.Fd(), unix.F_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return int(lock.Pid)
}
