// Package release installs what `make release` packs, and uses it outside the checkout.
package release

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m, nil) }

// example is the README's. The loop waits for the server that it leaves in the background.
const example = `
	torpor actor create work
	torpor actor exec work -- sh -c 'python3 -m http.server 8000 >/dev/null 2>&1 &'
	until torpor actor exec work -- pgrep python3; do sleep 0.1; done
	torpor actor pause work --drop
	torpor actor fork work twin
	torpor actor exec twin -- pgrep -a python3`

func TestAReleaseInstallsAndRunsTheFirstExample(t *testing.T) {
	out := rig.TempDir(t)
	must(t, rig.Root, "deploy/release.sh bin "+out)
	rig.Equal(t, "files with the right checksum", strings.Count(must(t, out, "sha256sum -c SHA256SUMS"), ": OK"), 3)

	t.Run("image", func(t *testing.T) {
		t.Parallel()
		runImage(t, out+"/*.oci.tar")
	})

	t.Run("archive", func(t *testing.T) {
		t.Parallel()
		dir := rig.TempDir(t)
		must(t, dir, "tar --strip-components=1 -xf "+out+"/*.tar.gz")
		runExample(t, filepath.Join(dir, "bin"))
	})

	t.Run("package", func(t *testing.T) {
		t.Parallel()
		root := rig.TempDir(t)
		dpkg := "dpkg --force-depends,script-chrootless,unsafe-io --log=/dev/null --root=" + root
		install, remove := dpkg+" -i "+out+"/*.deb", dpkg+" -P torpor"

		must(t, root, "mkdir -p opt/torpor-1 var/lib/dpkg; ln -s torpor-1 opt/torpor")
		refused(t, root, install, "a link to another install")
		must(t, root, "rm opt/torpor; rmdir opt/torpor-1; "+install)

		cluster := runExample(t, filepath.Join(root, "usr", "bin"))
		refused(t, root, install, "Torpor is running")
		refused(t, root, remove, "Torpor is running")
		rig.Check(t, cluster.Stop())
		must(t, root, remove+"; test ! -e opt/torpor")
	})
}

// runExample starts a cluster with the torpor in bin.
func runExample(t *testing.T, bin string) *rig.Cluster {
	cluster := rig.Start(t, localcluster.Options{Program: filepath.Join(bin, "torpor")})
	out := must(t, "/", "export PATH="+bin+":$PATH "+strings.Join(rig.ClientEnv(cluster.Info()), " ")+example)
	if !strings.Contains(out, "python3 -m http.server") {
		t.Errorf("the fork has no server: %s", out)
	}
	return cluster
}

func shell(t *testing.T, dir, script string) (string, error) {
	cmd := exec.CommandContext(rig.Context(t, 10*time.Minute), "sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func must(t *testing.T, dir, script string) string {
	t.Helper()
	out, err := shell(t, dir, script)
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
	return out
}

func refused(t *testing.T, dir, script, cause string) {
	t.Helper()
	if out, err := shell(t, dir, script); err == nil || !strings.Contains(out, cause) {
		t.Fatalf("%s: got %v: %s\nwant a failure that says %q", script, err, out, cause)
	}
}
