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

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// WriteKept writes some paths below a guest's root folder as a tar, in which each takes the place of whatever has its name.
// It is Conflict if one is missing, unless that is among the optional ones.
//
// Preconditions: nothing there can change. The paths are absolute and clean, and none is within another.
func WriteKept(ctx context.Context, w io.Writer, folder string, paths, optional []string) error {
	out := tar.NewWriter(w)
	links := hardLinks{}
	for i, name := range append(paths[:len(paths):len(paths)], optional...) {
		err := checkWayTo(folder, name)
		if err != nil && i >= len(paths) {
			continue
		}
		if err != nil {
			return actor.Errorf(actor.Conflict, "%.200q cannot be kept, since %.300v", name, err)
		}
		if err := out.WriteHeader(tarstream.RemoveName.Of(name)); err != nil {
			return err
		}
		if err := links.writeTree(ctx, out, folder, name); err != nil {
			return err
		}
	}
	return out.Close()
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
