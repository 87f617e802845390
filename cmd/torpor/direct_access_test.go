package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// The copy has the original's addresses and secret.
func TestCommandsForACopyOfAFolderLeaveTheOriginalAlone(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			dir, copied := t.TempDir(), t.TempDir()
			r := launch(t, localcluster.Options{Dir: dir, Nodes: nodes})
			// The commands read only these files, and the others change under a copy.
			for _, name := range []string{"secret", "layout.json", "cluster.json", "node-1/registry/addr", "registry-1/lock"} {
				if data, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
					rig.Check(t, os.MkdirAll(filepath.Dir(filepath.Join(copied, name)), 0o700))
					rig.Check(t, os.WriteFile(filepath.Join(copied, name), data, 0o600))
				}
			}

			sh := clientOf(r.Info())
			sh.fails(t, "is a copy", "env", "--dir", copied)
			sh.fails(t, "is a copy", "store", "check", "--dir", copied)
			sh.fails(t, "is a copy", "store", "retire", "store-1", "--dir", copied)
			if nodes > 1 { // A lone node's rebuild starts a member of its own.
				sh.fails(t, "is a copy", "registry", "rebuild", "--force", "--dir", copied)
			}

			// A member that starts in the copy has its folder for a moment before it has an address of its own.
			member := filepath.Join(copied, map[int]string{1: "node-1/registry", 2: "registry-1"}[nodes])
			rig.Check(t, os.MkdirAll(member, 0o700))
			folder, err := os.Open(member)
			rig.Check(t, err)
			rig.Check(t, unix.Flock(int(folder.Fd()), unix.LOCK_EX))
			time.AfterFunc(time.Second, func() { folder.Close() })
			sh.fails(t, "is a copy", "store", "check", "--dir", copied)

			if nodes > 1 { // One of the copy's members listens, and the original's others still have their addresses.
				listening, err := os.Open(member)
				rig.Check(t, err)
				defer listening.Close()
				rig.Check(t, unix.Flock(int(listening.Fd()), unix.LOCK_EX))
				rig.Check(t, unix.FcntlFlock(listening.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
				sh.fails(t, "is a copy", "store", "check", "--dir", copied)
			}

			sh.prints(t, r.Info().Routers[0], "env", "--dir", dir)
			sh.ok(t, "store", "check", "--dir", dir)
			sh.ok(t, "actor", "list")
		})
	}
}
