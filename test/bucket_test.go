package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

func onBucket(bucket *storetest.Bucket) localcluster.Options {
	args := append([]string{"--store", bucket.URL}, withMemory("1GiB")...)
	return localcluster.Options{Nodes: 1, Workers: 2, Args: args, Env: storetest.BucketEnv}
}

func TestAGuestWaitsWhileAProxyAnswersInItsBucketsPlace(t *testing.T) {
	t.Parallel()
	bucket := storetest.NewBucket(t)
	r := ownCluster(t, onBucket(bucket))
	a := r.actor(t, probe)
	for _, outage := range []string{"a plain 404", "a page that is served as a file"} {
		sum := a.run("head -c 20M /dev/urandom >/big; md5sum /big")
		a.pause(client.DropAll)
		a.run("echo " + outage + " >/note")

		// The outage begins with the guest's first read of its file, and outlasts all the tries of any one call.
		var refused atomic.Int64
		const reads = 100
		bucket.SetFront(func(w http.ResponseWriter, req *http.Request, service http.Handler) {
			readsAPack := req.Header.Get("Range") != "" && !strings.Contains(req.URL.Path, "/catalog/")
			if readsAPack && refused.Add(1) < reads || refused.Load() > 0 && refused.Load() < reads {
				storetest.Outages[outage](w, req, service)
			} else {
				service.ServeHTTP(w, req)
			}
		})
		rig.Equal(t, "the file after "+outage, a.run("md5sum /big"), sum)
		rig.Equal(t, "whether the guest met "+outage, refused.Load() >= reads, true)
		rig.Equal(t, "the note", a.run("cat /note"), outage)
		rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
	}

	a.pause(client.DropAll)
	bucket.SetFront(storetest.InChunks)
	rig.Equal(t, "the size, from answers in chunks", a.run("cat /big | wc -c"), "20971520")
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}

func TestANodeRefusesABucketThatIgnoresIfNoneMatch(t *testing.T) {
	t.Parallel()
	bucket := storetest.NewBucket(t)
	bucket.SetFront(storetest.IgnoresHeader("If-None-Match"))
	r := newCluster(onBucket(bucket))
	r.Options.Dir = rig.TempDir(t)
	err := r.Launch()
	if err == nil {
		rig.Check(t, r.Stop())
	}
	mentions(t, err, "If-None-Match")
}

// A backup that was taken of a running store may lack a pack, and so may a store whose disk is not mounted.
func TestNeitherARebootNorARetryIsAdvisedForACheckpointThatTheStoreLacks(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: withMemory("1GiB")})
	a := r.actor(t, probe)
	a.call("/kept").ok()
	a.pause(client.DropAll)
	packs := filepath.Join(r.Info().StoreDirs()[0], "packs")
	saved := map[string][]byte{}
	rig.Check(t, filepath.WalkDir(packs, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(entry.Name(), "-1-") {
			saved[path], err = os.ReadFile(path)
		}
		return err
	}))
	for name, spoil := range map[string]func(path string) error{
		"missing":      os.Remove,
		"all of zeros": func(path string) error { return os.WriteFile(path, make([]byte, len(saved[path])), 0o600) },
	} {
		for path := range saved {
			rig.Check(t, spoil(path))
		}
		_, err := r.torpor(t, "actor", "call", a.id, "/lost", "--wait", "2s")
		mentions(t, err, "torpor store check")
		if said := err.Error(); strings.Contains(said, "reboot") || strings.Contains(said, "safe to try again") {
			t.Errorf("with packs that are %s: %s", name, said)
		}
	}
	for path, data := range saved {
		rig.Check(t, os.WriteFile(path, data, 0o600))
	}
	a.noted("kept")
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}
