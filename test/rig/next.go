package rig

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// NextBuild names the sandbox build of InstallNext. It is today's, under another name.
const NextBuild = "next"

// InstallNext installs the result of `make next-build`, which stands for the next release, and returns the program's path.
// The queue makes that target for a test that has "NextFormat" in its name.
func InstallNext(t *testing.T) string {
	bin, ours := TempDir(t), filepath.Dir(Program)
	if out, err := exec.Command("cp", filepath.Join(Root, "build", "next", "torpor"), bin).CombinedOutput(); err != nil {
		t.Fatalf("%s: run `make next-build`", out)
	}
	Check(t, exec.Command("cp", "-as", ours+"/torpor-agent", ours+"/weed", bin).Run())
	current, err := os.ReadFile(filepath.Join(ours, "sandbox", "current"))
	Check(t, err)
	builds, today := filepath.Join(bin, "sandbox"), strings.TrimSpace(string(current))
	Check(t, os.Mkdir(builds, 0o755))
	for _, name := range []string{today, NextBuild} {
		Check(t, os.Symlink(filepath.Join(ours, "sandbox", today), filepath.Join(builds, name)))
	}
	Check(t, os.WriteFile(filepath.Join(builds, "current"), []byte(NextBuild), 0o644))
	return filepath.Join(bin, "torpor")
}
