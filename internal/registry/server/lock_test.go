package server

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel drops a killed process's claim on its folder before its lock.
func TestAFoldersOwnerOutwaitsALockThatOthersAreRefusedFor(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dying := must(os.Open(dir))
	check(unix.Flock(int(dying.Fd()), unix.LOCK_EX))
	started := make(chan error, 1)
	go func() {
		m, err := Start(t.Context(), Config{Dir: dir, OwnsDir: true, Keys: keys})
		if err == nil {
			err = m.Close()
		}
		started <- err
	}()
	for range 2 {
		if _, err := Start(t.Context(), Config{Dir: dir, Keys: keys}); err == nil {
			t.Fatal("a member has started in a folder that is locked")
		}
	}
	check(dying.Close())
	check(<-started)
}
