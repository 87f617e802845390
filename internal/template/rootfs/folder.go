package rootfs

import (
	"archive/tar"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// folder is a tree on this machine.
type folder string

// openFolder returns a folder's own files, or those of the image that it holds.
func openFolder(name string) (sourceTree, Image, error) {
	root, err := os.OpenRoot(name)
	if err != nil {
		return nil, Image{}, actor.Errorf(actor.BadRequest, "--rootfs needs a folder or a tar: %v", err)
	}
	defer root.Close()
	top, _ := fs.Glob(root.FS(), "*") // If the folder cannot be read, writeTo says so.
	if !isSavedImage(top) {
		return folder(name), Image{}, nil
	}
	return openSaved(name, func(file string) (blob, error) { return root.Open(file) })
}

func (f folder) Close() error { return nil }

func (f folder) writeTo(out *output) error {
	return addTree(out, string(f), "/", func(*tar.Header) error { return nil })
}

// copyRule is one --copy.
type copyRule struct {
	src, dst string
	isFolder bool
}

func parseCopies(args []string) ([]copyRule, error) {
	var rules []copyRule
	for _, arg := range args {
		colon := strings.LastIndex(arg, ":")
		if colon < 1 || !path.IsAbs(arg[colon+1:]) {
			return nil, actor.Errorf(actor.BadRequest, "--copy %q: give SRC:DST, with an absolute DST, such as ./app:/srv/app", arg)
		}
		info, err := os.Stat(arg[:colon])
		if err != nil {
			return nil, actor.Errorf(actor.BadRequest, "--copy needs a file or a folder: %v", err)
		}
		rules = append(rules, copyRule{src: arg[:colon], dst: arg[colon+1:], isFolder: info.IsDir()})
	}
	return rules, nil
}

func (c copyRule) writeTo(out *output) error {
	dst := c.dst
	if !c.isFolder && (strings.HasSuffix(dst, "/") || out.isFolder(dst)) {
		dst = path.Join(dst, filepath.Base(c.src))
	}
	return addTree(out, c.src, dst, func(h *tar.Header) error {
		h.Uid = 0
		h.Gid = 0
		if h.Typeflag == tar.TypeDir {
			// Otherwise a copy to /bin would replace that symlink.
			h.Name = tarstream.IfMissing(h.Name)
		} else if out.folders[out.placeOf(h.Name)] {
			return actor.Errorf(actor.BadRequest, "--copy %s:%s would replace the folder %.200q, and all in it, with a file: "+
				"rename that file, or choose another DST", c.src, c.dst, tarstream.Clean(h.Name))
		}
		return nil
	})
}

// addTree adds src, and all below it, as dst. It follows a symlink only at src itself.
func addTree(out *output, src, dst string, edit func(*tar.Header) error) error {
	src, err := filepath.EvalSymlinks(src)
	if err != nil {
		return err
	}
	open := func(string) (*os.File, error) { return os.Open(src) }
	// Whoever can write to the folder can swap a part of it for a symlink while we walk.
	if info, err := os.Stat(src); err == nil && info.IsDir() {
		root, err := os.OpenRoot(src)
		if err != nil {
			return err
		}
		defer root.Close()
		open = root.Open
	}
	links := hardLinks{}
	return filepath.Walk(src, func(file string, info fs.FileInfo, err error) error {
		if err != nil || info.Mode()&fs.ModeSocket != 0 {
			// A socket is left out, since a tar cannot hold one.
			return err
		}
		rel, err := filepath.Rel(src, file)
		if err != nil {
			return err
		}
		h, err := header(file, info)
		if err != nil {
			return fmt.Errorf("read %s: %w", file, err)
		}
		h.Name = path.Join(".", tarstream.Clean(dst), rel)
		links.note(h, info)
		if err := edit(h); err != nil {
			return err
		}
		if h.Typeflag != tar.TypeReg {
			return out.add(h, nil)
		}
		f, err := open(rel)
		if err != nil {
			return err
		}
		defer f.Close()
		return out.add(h, f)
	})
}

func header(file string, info fs.FileInfo) (h *tar.Header, err error) {
	var target string
	if info.Mode()&fs.ModeSymlink != 0 {
		if target, err = os.Readlink(file); err != nil {
			return nil, err
		}
	}
	if h, err = tar.FileInfoHeader(info, target); err != nil {
		return nil, err
	}
	// This machine's user and group names mean nothing in the guest.
	h.Uname = ""
	h.Gname = ""
	h.PAXRecords, err = xattrs(file)
	return h, err
}
