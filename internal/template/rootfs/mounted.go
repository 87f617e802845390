package rootfs

import (
	"archive/tar"
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/agent/inode"
)

// WriteMounted writes all that is below a folder as a tar, but for sockets. It follows no symlink below the folder.
//
// Preconditions: nothing there can change, as in a read-only mount.
func WriteMounted(ctx context.Context, w io.Writer, folder string) error {
	out := tar.NewWriter(w)
	// The slash has Walk follow the folder itself, which may be the link of a descriptor.
	if err := (hardLinks{}).writeTree(ctx, out, folder, "/"); err != nil {
		return err
	}
	return out.Close()
}

// writeTree writes what has a name below a folder, and all that is below that.
func (l hardLinks) writeTree(ctx context.Context, out *tar.Writer, folder, name string) error {
	buffer := make([]byte, 1<<20)
	return filepath.Walk(folder+name, func(file string, info fs.FileInfo, err error) error {
		if err := cmp.Or(ctx.Err(), err); err != nil || info.Mode()&fs.ModeSocket != 0 {
			return err
		}
		h, err := header(file, info)
		if err != nil {
			return err
		}
		h.Name = "." + strings.TrimPrefix(file, folder)
		h.Format = tar.FormatPAX // Other formats round the times.
		h.AccessTime, h.ChangeTime = time.Time{}, time.Time{}
		l.note(h, info)
		if err := out.WriteHeader(h); err != nil || h.Typeflag != tar.TypeReg {
			return err
		}
		f, err := os.Open(file)
		if err != nil {
			return err
		}
		defer f.Close()
		_, err = io.CopyBuffer(out, io.LimitReader(f, h.Size), buffer)
		return err
	})
}

// hardLinks has the first name of each file that has several.
type hardLinks map[inode.ID]string

// note makes h a link, if its file has been seen before.
func (l hardLinks) note(h *tar.Header, info fs.FileInfo) {
	id, linked := inode.Of(info)
	if first, seen := l[id]; linked && seen {
		h.Typeflag = tar.TypeLink
		h.Linkname = first
		h.Size = 0
	} else if linked {
		l[id] = h.Name
	}
}
