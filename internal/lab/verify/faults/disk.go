package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

var (
	wipe = withDisk("wipe", empty)
	// copyDisk takes the copy that oldDisk later puts back.
	copyDisk = withDisk("copy-disk", func(p localcluster.Process) error {
		return run(exec.Command("cp", "--archive", "--sparse=always", p.Dir, p.Dir+".old"))
	})
	oldDisk = withDisk("old-disk", func(p localcluster.Process) error {
		return errors.Join(empty(p), eachFile(p.Dir+".old", p, func(path string) error {
			return os.Rename(path, filepath.Join(p.Dir, filepath.Base(path)))
		}), os.RemoveAll(p.Dir+".old"))
	})
)

// withDisk changes a process's folder while its machine is off.
func withDisk(kind string, change func(localcluster.Process) error) faultType {
	return faultType{kind: kind, stopsRouter: true, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := stop(syscall.SIGKILL)(ctx, in, p); err != nil {
			return err
		}
		if p.Role == localcluster.RoleNode {
			if err := daemon.Clean(p.Dir); err != nil { // as losing power would
				return err
			}
		}
		return change(p)
	}, undo: restart}
}

// empty deletes everything in a process's folder, except its log.
func empty(p localcluster.Process) error { return eachFile(p.Dir, p, os.RemoveAll) }

// eachFile calls do for all that is at the top of dir, but for p's log.
func eachFile(dir string, p localcluster.Process, do func(path string) error) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != filepath.Base(p.Log()) {
			err = errors.Join(err, do(filepath.Join(dir, e.Name())))
		}
	}
	return err
}

// rot flips bits, under the running process, in a store server's packs or a node's cache.
var rot = faultType{kind: "rot", do: func(_ context.Context, in *Injector, p localcluster.Process) error {
	root, suffix := filepath.Join(p.Dir, "cache"), ""
	if p.Role == localcluster.RoleStore {
		root, suffix = p.Dir, ".dat"
	}
	flips := 0
	filepath.WalkDir(root, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() && strings.HasSuffix(path, suffix) {
			flips += in.flipBits(path)
		}
		return nil // files come and go
	})
	in.Log.Info("flipped bits", "target", p.Name, "count", flips)
	if flips == 0 {
		return fmt.Errorf("%s holds nothing to damage", root)
	}
	return nil
}}

// flipBits flips one bit in about each 128 KiB that a file has written, and one in a smaller file too. It returns how many.
func (in *Injector) flipBits(path string) (flips int) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0
	}
	defer f.Close()
	var b [1]byte
	size, _ := f.Seek(0, io.SeekEnd)
	for at := int64(-1); ; flips++ {
		if at, err = f.Seek(at+1+in.Rand.Int64N(min(max(size, 1), 256<<10)), unix.SEEK_DATA); err != nil {
			return flips
		}
		if _, err := f.ReadAt(b[:], at); err != nil {
			return flips
		}
		b[0] ^= 1 << in.Rand.IntN(8)
		if _, err := f.WriteAt(b[:], at); err != nil {
			return flips
		}
	}
}

// normalDiskSize is the mount option of a disk from MountDisks while no fault fills it.
const normalDiskSize = "size=4g"

// MountDisks gives the processes that s will run out of space a disk of their own, in the cluster's folder dir.
func (s Scenario) MountDisks(dir string) (unmount func() error, err error) {
	var mounted []string
	unmount = func() (err error) {
		for _, path := range mounted {
			err = errors.Join(err, unix.Unmount(path, unix.MNT_DETACH))
		}
		return err
	}
	for _, name := range s.smallDisks {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(path, 0o700); err != nil {
			return nil, errors.Join(err, unmount())
		}
		if err := unix.Mount("torpor-verify", path, "tmpfs", 0, normalDiskSize+",mode=0700"); err != nil {
			return nil, errors.Join(fmt.Errorf("mount a tmpfs on %s: %w", path, err), unmount())
		}
		mounted = append(mounted, path)
	}
	return unmount, nil
}

// fill shrinks a disk from MountDisks to what it holds. A node's cache gives way, so fill
// goes on until it has taken all of that room too. Space that is then freed can be used again.
var fill = faultType{kind: "fill", do: func(ctx context.Context, _ *Injector, p localcluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for ctx.Err() == nil {
		cached, _ := os.ReadDir(filepath.Join(p.Dir, "cache", "packs")) // a store server has none
		var stat unix.Statfs_t
		if err := unix.Statfs(p.Dir, &stat); err != nil || stat.Type != unix.TMPFS_MAGIC {
			return errors.Join(errors.New("it has no disk of its own"), err)
		}
		err := resize(p.Dir, fmt.Sprint("nr_blocks=", stat.Blocks-stat.Bfree))
		if grown := errors.Is(err, unix.EINVAL); !grown && (err != nil || len(cached) == 0) {
			return err
		}
		wait.Sleep(ctx, 5*time.Millisecond)
	}
	return fmt.Errorf("its disk did not stay full: %w", ctx.Err())
}, undo: func(_ context.Context, _ *Injector, p localcluster.Process) error {
	return resize(p.Dir, normalDiskSize)
}}

func resize(dir, size string) error { return unix.Mount("", dir, "", unix.MS_REMOUNT, size) }
