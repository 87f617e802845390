package cold

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAColdActorIsExportedBackedUpAndRewound(t *testing.T) {
	t.Parallel()
	c, bucket, link := startOnBucket(t, 1)
	torpor := func(args ...string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), rig.Program, args...)
		cmd.Env = append(os.Environ(), rig.ClientEnv(c.Info())...)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("torpor %q: %v\n%s", args, err, out)
		}
	}
	a := newActor(t, c)
	a.awaitBucket()
	file := filepath.Join(t.TempDir(), "actor")
	dest, dir := rig.TempDir(t), rig.TempDir(t)
	torpor("actor", "export", a.id, file, "--wait=3m")
	torpor("backup", "create", dest, "--dir", c.Dir())
	torpor("actor", "snapshot", a.id, "cold", "--wait=3m")
	then := *a

	a.change()
	poll.Eventually(t, func() error { return checkNoHotPack(c) })
	torpor("actor", "rewind", a.id, "cold", "--wait=3m")
	then.api = c.Client(0).Retrying() // The old client would report the rollback.
	torpor("template", "delete", "cold")
	then.expectWhole()
	torpor("actor", "delete", a.id)
	poll.Eventually(t, link.checkEmpty)
	rig.Check(t, c.Stop())

	bucket.SetFront(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
		t.Errorf("the restored cluster calls %s", r.URL)
	})
	torpor("backup", "restore", dest, "--dir", dir, "--secret-file", localcluster.SecretPath(c.Dir()))
	c = rig.Start(t, localcluster.Options{Dir: dir, Workers: 1, Args: []string{"--node-memory=1GiB"}})
	then.api = c.Client(0).Retrying()
	rig.Equal(t, "the cold bytes of a restored actor", then.status().Usage.Cold, 0)
	then.expectWhole()
	then.id = "imported"
	torpor("actor", "import", then.id, file)
	then.expectWhole()
	rig.Check(t, checkStore(c))
}

// restoredCopy backs a cluster up, stops it, and starts one from that backup.
func restoredCopy(t *testing.T, c *rig.Cluster, args ...string) *rig.Cluster {
	dest, dir := rig.TempDir(t), rig.TempDir(t)
	run(t, rig.Program, "backup", "create", dest, "--dir", c.Dir())
	rig.Check(t, c.Stop())
	run(t, rig.Program, "backup", "restore", dest, "--dir", dir, "--secret-file", localcluster.SecretPath(c.Dir()))
	return rig.Start(t, localcluster.Options{Dir: dir, Workers: 1, Args: coldArgs(args...)})
}

func TestARestoredActorGoesColdAgain(t *testing.T) {
	t.Parallel()
	c, bucket, link := startOnBucket(t, 1)
	bucket.SetFront(link.pass)
	a := newActor(t, c)
	a.awaitBucket()
	c = restoredCopy(t, c, "--cold-store", bucket.URL)
	a.api = c.Client(0).Retrying()
	a.awaitBucket()
	a.expectWhole()
}

func TestABackupOfAHotActorDoesWithoutItsColdFallbacks(t *testing.T) {
	t.Parallel()
	c, bucket, link := startOnBucket(t, 1)
	bucket.SetFront(link.pass)
	a := newActor(t, c)
	a.awaitBucket()
	wasCold := a.status().Usage.Cold
	rig.Check(t, c.Stop())
	c = rig.Start(t, localcluster.Options{Dir: c.Dir(), Workers: 1, Args: coldArgs("--cold-after=0", "--cold-store", bucket.URL)})
	a.api = c.Client(0).Retrying()
	for a.change(); a.status().Usage.Cold > 0; {
		a.change()
	}
	if used := a.status().Usage; used.ColdFallbacks < wasCold {
		t.Errorf("the actor had %d bytes in the bucket, which its fallbacks still name, and now reports %+v", wasCold, used)
	}
	bucket.SetFront(func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if !strings.HasSuffix(r.URL.Path, "/") && !strings.Contains(r.URL.Path, "/catalog/") {
			w.Header().Set("Content-Type", "application/xml")
			w.WriteHeader(http.StatusNotFound)
			_, _ = w.Write([]byte("<Error><Code>NoSuchKey</Code></Error>"))
			return
		}
		service.ServeHTTP(w, r)
	})
	c = restoredCopy(t, c, "--cold-after=0")
	a.api = c.Client(0).Retrying()
	rig.Check(t, checkStore(c))
	rig.Equal(t, "the cold fallbacks of the restored actor", a.status().Usage.ColdFallbacks, 0)
	a.expectWhole()
}
