package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/test/rig"
)

// The copy's registry is level with the catalog, so it needs no rebuild.
func TestACopyOfALoneNodeRefusesItsStore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"folder", "s3"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			options := withStore(t, kind)
			r := ownCluster(t, options)

			second := newCluster(options)
			second.Options.Dir = rig.TempDir(t)
			copyInto(t, second.Options.Dir, []string{localcluster.SecretPath(r.Dir())})
			node := filepath.Join(second.Options.Dir, r.node().Name)
			rig.Check(t, os.Mkdir(node, 0o700))
			rig.Check(t, r.Signal(r.node().Name, syscall.SIGSTOP)) // The copy is then of one moment.
			copyErr := exec.Command("cp", "-a", "--sparse=always", filepath.Join(r.node().Dir, "registry"), node).Run()
			rig.Check(t, r.Signal(r.node().Name, syscall.SIGCONT))
			rig.Check(t, copyErr)

			err := second.Launch()
			if err == nil {
				rig.Check(t, second.Stop())
			}
			mentions(t, err, "the store is in use")
			r.actor(t, probe).call("/one", "Torpor-Durable: true").ok()
		})
	}
}

func TestANodeStopsWhenItMeetsOtherBytesUnderItsNames(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	folder, err := store.NewFolder(options.Args[1])
	rig.Check(t, err)
	objects, err := folder.Objects(t.Context())
	rig.Check(t, err)
	var last uint64
	for _, o := range objects {
		if o.Kind == store.KindSegment || o.Kind == store.KindSnapshot {
			last = max(last, o.Number)
		}
	}
	// These take the names of the node's next segments. The highest comes first: the node may read the catalog meanwhile, and
	// could not tell a few of the lowest, whose numbers it has claimed while idle, from damaged segments of its own.
	var taken []string
	for n := range uint64(1000) {
		name := store.Name(store.Object{Kind: store.KindSegment, Number: last + 1000 - n}.ID())
		path := filepath.Join(options.Args[1], "catalog", name)
		if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
			file.Close()
			taken = append(taken, path)
		}
	}
	if _, err := r.torpor(t, "token", "create", "--read"); err == nil {
		t.Fatal("a change was confirmed")
	}
	rig.Check(t, r.node().Wait(t.Context()))
	_ = r.Stop() // Stop may report the node.
	r.Running = nil
	for _, path := range taken {
		if data, err := os.ReadFile(path); err != nil || len(data) > 0 {
			t.Fatalf("%s has been replaced: %v", path, err)
		}
	}
}

func TestTheSecretOfALoneNodeIsNotChangedInAnOldCopyOfItsStore(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	dir := r.node().Dir
	rig.Check(t, r.Stop())
	old := filepath.Join(rig.TempDir(t), "old")
	rig.Check(t, exec.Command("cp", "-a", options.Args[1], old).Run())
	rig.Check(t, r.Launch())
	_, err := r.torpor(t, "token", "create", "--read")
	rig.Check(t, err)
	rig.Check(t, r.Stop())

	next := filepath.Join(rig.TempDir(t), "next")
	rig.Check(t, os.WriteFile(next, []byte(trust.NewSecret()), 0o600))
	change := []string{"secret", "change", "--dir", dir, "--secret-file", localcluster.SecretPath(r.Options.Dir), "--new-secret-file", next}
	_, err = torpor(t, nil, append(change, "--store", old)...)
	mentions(t, err, "the store is behind the registry")
	_, err = torpor(t, nil, append(change, "--store", options.Args[1])...)
	rig.Check(t, err)
	rig.Check(t, os.Rename(next, localcluster.SecretPath(r.Options.Dir)))
	rig.Check(t, r.Launch())
}

// The cluster's path shows a copy of the store, as it does when a disk is not mounted. The command cannot know that.
func TestTheOldSecretIsKeptUntilTheClusterHasStarted(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	where := options.Args[1]
	r := ownCluster(t, options)
	a := r.actor(t, probe)
	a.call("/kept", "Torpor-Durable: true").ok()
	rig.Check(t, r.Stop())

	aside := filepath.Join(rig.TempDir(t), "real")
	rig.Check(t, exec.Command("cp", "-a", where, aside).Run())
	_, err := torpor(t, nil, "secret", "change", "--dir", r.Options.Dir, "--store", aside)
	mentions(t, err, "is not the store of this cluster")
	for range 2 {
		_, err = torpor(t, nil, "secret", "change", "--dir", r.Options.Dir)
		rig.Check(t, err)
	}
	rig.Check(t, os.RemoveAll(where))
	rig.Check(t, os.Rename(aside, where))
	mentions(t, r.Launch(), "another join secret")

	secret := localcluster.SecretPath(r.Options.Dir)
	rig.Check(t, os.Rename(secret+".old-1", secret))
	rig.Check(t, r.Launch())
	a.connect()
	a.noted("kept")
	if left, _ := filepath.Glob(secret + ".old-*"); len(left) > 0 {
		t.Errorf("the cluster has started, and still has %v", left)
	}
}

// A frozen node answers no inquiry and writes nothing, so only its lock on the folder keeps its copy out. The test stands in for it.
func TestALoneNodeRefusesAFolderThatIsLocked(t *testing.T) {
	t.Parallel()
	options := withStore(t, "folder")
	r := ownCluster(t, options)
	rig.Check(t, r.Stop())
	folder, err := store.NewFolder(options.Args[1])
	rig.Check(t, err)
	const firstGeneration = 1
	lock, err := folder.Lock(firstGeneration)
	rig.Check(t, err)
	defer lock.Close()
	mentions(t, r.Launch(), "the store is in use")
}
