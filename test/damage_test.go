package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestADoomedIncarnationEnds(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: append([]string{"--node-memory", "1GiB"}, rarely...)})
	store := r.Info().StoreDirs()[0]
	// block puts a file in a folder's place, which fails every call and says nothing of the packs.
	block := func(t *testing.T, dir string) (unblock func()) {
		rig.Check(t, os.Rename(dir, dir+".away"))
		rig.Check(t, os.WriteFile(dir, nil, 0o600))
		return func() {
			rig.Check(t, os.Remove(dir))
			rig.Check(t, os.Rename(dir+".away", dir))
		}
	}

	t.Run("its unsaved pages rot", func(t *testing.T) {
		a := r.actor(t, probe)
		a.call("/kept").ok()
		a.pause(client.DropNothing)
		// Only the packs are blocked, since no request is answered while the catalog cannot be written.
		unblock := block(t, filepath.Join(store, "packs"))
		rig.Equal(t, "the exit status", a.shell("head -c 150M /dev/urandom >/big").Exit, 0)
		a.do(http.MethodPost, "/pause", nil, "Torpor-Wait: 1s").refused(http.StatusServiceUnavailable, "not_delivered")
		poll.Eventually(t, func() error { return rotSpills(r.Info().Role(localcluster.RoleNode)[0].PID) })
		unblock()
		a.awaitRollbacks(1)
		a.noted("kept")
		a.pause(client.DropAll)
	})

	t.Run("it is deleted while it waits for the store", func(t *testing.T) {
		a := r.actor(t, probe)
		rig.Equal(t, "the exit status", a.shell("head -c 100M /dev/urandom >/big").Exit, 0)
		a.pause(client.DropAll)
		a.shell("(sleep 1; cat /big) >/dev/null 2>&1 &")
		defer block(t, filepath.Join(store, "packs"))()
		time.Sleep(2 * time.Second) // If the guest is not yet waiting by then, this shows less.
		a.do(http.MethodPost, "/pause", nil, "Torpor-Wait: 1s")
		rig.Check(t, a.router().DeleteActor(t.Context(), a.id))
		poll.Eventually(t, func() error {
			nodes, err := a.router().Nodes(t.Context())
			if err == nil && nodes[0].FreeWorkers == 0 {
				err = errors.New("it still has its worker")
			}
			return err
		})
	})
}

// rotSpills overwrites the files, which have no names, that hold a node's unsaved pages.
func rotSpills(pid int) error {
	fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, fd := range fds {
		target, _ := os.Readlink(fd)
		if info, err := os.Stat(fd); err == nil && strings.Contains(target, "/spill/") && info.Size() > 1<<20 {
			return os.WriteFile(fd, bytes.Repeat([]byte{1}, int(info.Size())), 0)
		}
	}
	return fmt.Errorf("process %d has spilled nothing", pid)
}
