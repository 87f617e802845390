package gvisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestCleanFindsTheCgroupsOfAFolderThatWasReplaced(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	g, _, err := makeGroup(dir)
	check(t, err)
	defer g.Remove()
	sandbox := g.Child("1")
	check(t, sandbox.Make())
	guest := exec.CommandContext(t.Context(), "sleep", "1000")
	check(t, guest.Start())
	check(t, os.WriteFile(filepath.Join(sandbox.Memory, "cgroup.procs"), fmt.Append(nil, guest.Process.Pid), 0))

	check(t, os.Rename(dir, filepath.Join(t.TempDir(), "old")))
	check(t, os.Mkdir(dir, 0o700))
	check(t, Clean(dir))
	if len(sandbox.Processes()) != 1 {
		t.Fatal("a pool that still runs in the old folder has lost its process")
	}

	check(t, guest.Process.Kill())
	_ = guest.Wait()
	check(t, Clean(dir))
	for _, folder := range []string{g.Memory, g.CPU, g.Pids} {
		if _, err := os.Stat(folder); err == nil {
			t.Errorf("%s is still there", folder)
		}
	}
}
