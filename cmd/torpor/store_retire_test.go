package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestRetireAStoreServer(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := launch(t, localcluster.Options{Dir: dir, Nodes: 3})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a", "--drop")

	retire := func(name string) []string { return []string{"store", "retire", name, "--dir", dir} }
	sh.fails(t, "no store server named", retire("store-9")...)
	sh.prints(t, "is retired", retire("store-1")...)
	sh.fails(t, "add one first", retire("store-2")...)

	// Each of the other three now has everything, which the check reads. An answer needs two of them, to record its id.
	rig.Check(t, r.Signal("store-1", syscall.SIGKILL))
	sh.ok(t, "store", "check", "--dir", dir, "--copies", "3")
	rig.Check(t, r.Signal("store-2", syscall.SIGSTOP))
	sh.counts(t, 2)
	rig.Check(t, r.Signal("store-2", syscall.SIGCONT))
	sh.ok(t, "actor", "pause", "a")
}

// No server that is up has the actor's packs, so no listing shows that they are missing.
func TestAServerThatIsDownWithTheLastCopyOfAHeadIsNotRetired(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := launch(t, localcluster.Options{Dir: dir, Nodes: 3})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	sh.ok(t, "actor", "pause", "a", "--drop")

	// All the servers but one lose their packs, and keep the catalog.
	var stores []localcluster.Process
	for _, p := range r.Info().Processes {
		if p.Role == localcluster.RoleStore {
			rig.Check(t, r.Signal(p.Name, syscall.SIGKILL))
			r.Wait(t.Context(), p.Name)
			stores = append(stores, p)
		}
	}
	for _, p := range stores[1:] {
		for volume := 1; volume < seaweed.CatalogVolume; volume++ {
			for _, ext := range []string{".dat", ".idx"} {
				rig.Check(t, os.Remove(filepath.Join(p.Dir, "volumes", fmt.Sprint(volume, ext))))
			}
		}
		rig.Check(t, r.Restart(p.Name))
	}

	retire := []string{"store", "retire", stores[0].Name, "--dir", dir}
	interruptAt(t, "may have the last copy", retire...)
	sh.prints(t, "is retired", append(retire, "--accept-loss")...)
}

// interruptAt runs a command until its progress has some news.
func interruptAt(t *testing.T, news string, args ...string) {
	cmd := exec.CommandContext(rig.Context(t, patience), rig.Program, args...)
	progress, err := cmd.StderrPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	warned := false
	for lines := bufio.NewScanner(progress); !warned && lines.Scan(); {
		warned = strings.Contains(lines.Text(), news)
	}
	cmd.Process.Kill()
	err = cmd.Wait()
	if !warned {
		t.Fatalf("the command did not say %q: %v", news, err)
	}
}

func TestRetireAStoreServerThatIsGone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := launch(t, localcluster.Options{Dir: dir, Nodes: 3})
	sh := clientOf(r.Info())
	sh.newActor(t)
	sh.counts(t, 1)
	rig.Check(t, r.Signal("store-1", syscall.SIGKILL))
	// Had this one begun, nothing could be saved, and the next would be refused.
	interruptAt(t, "saves need store-2", "store", "retire", "store-2", "--dir", dir)
	sh.prints(t, "is retired", "store", "retire", "store-1", "--dir", dir)
	sh.counts(t, 2)
}
