package tree

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestACopyOfAReadOnlyFolderIntoAnActorCanBeRepeated(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	folders := []string{"p", "p/sub", "to/p", "to/p/sub"}
	t.Cleanup(func() {
		for _, name := range folders {
			_ = os.Chmod(name, 0o700)
		}
	})
	check(os.Chmod(".", 0o777))
	// Modes do not bind root, so this thread uses files as nobody.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	check(unix.Setfsuid(65534))
	defer unix.Setfsuid(os.Geteuid())

	check(os.MkdirAll("p/sub", 0o700), os.Mkdir("to", 0o700), os.WriteFile("p/f", nil, 0o644), os.WriteFile("p/sub/f", nil, 0o644),
		os.Chmod("p/sub", 0o555), os.Chmod("p", 0o555))
	for range 2 {
		var stream bytes.Buffer
		check(Pack(&stream, "p", Whole), UnpackInActor(&stream, "p", "to"))
	}
	for _, name := range folders {
		info, err := os.Stat(name)
		check(err)
		if info.Mode().Perm() != 0o555 {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
}
