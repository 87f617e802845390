package rootfs

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// WriteKept writes some paths below a guest's root folder as a tar, in which each takes the place of whatever has its name.
// It is Conflict if one cannot be kept, unless that is among the optional ones and is missing.
//
// Preconditions: nothing there can change. The paths are absolute and clean, and none is within another.
func WriteKept(ctx context.Context, w io.Writer, folder string, paths, optional []string) error {
	out := tar.NewWriter(w)
	links := hardLinks{}
	for i, name := range slices.Concat(paths, optional) {
		err := checkWayTo(folder, name)
		if err == nil {
			err = checkLink(folder, name, paths)
		}
		if err != nil && i >= len(paths) {
			continue
		}
		if err != nil {
			return actor.Errorf(actor.Conflict, "%.200q cannot be kept, since %.300v", name, err)
		}
		err = writeFolderIfMissing(out, folder, path.Dir(name))
		if err == nil {
			err = out.WriteHeader(tarstream.RemoveName.Of(name))
		}
		if err == nil {
			err = links.writeTree(ctx, out, folder, name)
		}
		if errors.Is(err, syscall.ENAMETOOLONG) {
			return actor.Errorf(actor.Conflict, "%.200q cannot be kept, since a path below it has over 4,000 bytes", name)
		}
		if err != nil {
			return err
		}
	}
	return out.Close()
}

// writeFolderIfMissing writes a folder and those above it, so that any which the other side lacks gets its owner and mode.
func writeFolderIfMissing(out *tar.Writer, folder, name string) error {
	if name == "/" {
		return nil
	}
	if err := writeFolderIfMissing(out, folder, path.Dir(name)); err != nil {
		return err
	}
	info, err := os.Lstat(folder + name)
	if err != nil {
		return err
	}
	h, err := header(folder+name, info)
	if err != nil {
		return err
	}
	h.Name = tarstream.IfMissing(name)
	return out.WriteHeader(h)
}

// checkLink refuses a name that is a symlink, unless what it leads to is kept too. Whoever names such a path means its contents.
func checkLink(folder, name string, kept []string) error {
	target, err := os.Readlink(folder + name)
	if err != nil {
		return nil
	}
	if !path.IsAbs(target) {
		target = path.Join(path.Dir(name), target)
	}
	if actor.IsWithinAny(path.Clean(target), kept) {
		return nil
	}
	return fmt.Errorf("it is only a link: keep %.200q too", target)
}

// checkWayTo returns an error unless a name exists, and only folders lead to it. A guest's symlink could lead to the host's files.
func checkWayTo(folder, name string) error {
	if parent := path.Dir(name); parent != "/" {
		if err := checkWayTo(folder, parent); err != nil {
			return err
		}
		if info, err := os.Lstat(folder + parent); err != nil || !info.IsDir() {
			return fmt.Errorf("%q is no folder: if it is a link, keep what it leads to", parent)
		}
	}
	_, err := os.Lstat(folder + name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the actor has no %q", name)
	}
	return errors.Unwrap(err)
}
