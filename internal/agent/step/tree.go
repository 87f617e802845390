package step

import (
	"archive/tar"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/moby/patternmatcher"
	"golang.org/x/sys/unix"
)

// The files of a copy are a tar whose names start from the destination. A source that is a folder is the entry "." and what it holds.
// A source that is a file has its base name, and is marked, since it becomes the destination itself unless that is a folder.
const (
	markOfSource = "TORPOR.source"
	xattrPrefix  = "SCHILY.xattr."
)

// MarkAsSource says of an entry that it is a file which was named as a source.
func MarkAsSource(h *tar.Header) { setRecord(h, markOfSource, "file") }

// IsSource reports whether an entry has been given to MarkAsSource.
func IsSource(h *tar.Header) bool { return h.PAXRecords[markOfSource] != "" }

func setRecord(h *tar.Header, key, value string) {
	if h.PAXRecords == nil {
		h.PAXRecords = map[string]string{}
	}
	h.PAXRecords[key] = value
}

// A Visitor is shown each entry of a copy. data has the contents of a regular file.
type Visitor func(h *tar.Header, data io.Reader) error

// Into returns the Visitor that writes the entries as a tar.
func Into(w *tar.Writer) Visitor {
	return func(h *tar.Header, data io.Reader) error {
		h.Format = tar.FormatPAX
		err := w.WriteHeader(h)
		if err == nil && h.Typeflag == tar.TypeReg && h.Size > 0 {
			_, err = io.CopyN(w, data, h.Size)
		}
		if err != nil {
			return fmt.Errorf("copy %s: %w", h.Name, err)
		}
		return nil
	}
}

// Tree is a folder that a copy takes files from: a build's context, or the root of another stage.
type Tree struct {
	Root string
	// Whole keeps owners and extended attributes. Without it, the files are root's.
	Whole bool
	// Omit says whether a name under Root is left out, and whether a folder that is left out may still hold something that is not.
	Omit func(name string, isFolder bool) (omit, lookInside bool, _ error)
}

// Walk shows visit the selected files.
// A source's own symlinks are followed, but never out of Root. Sockets and devices are left out.
func (t Tree) Walk(selected Selection, visit Visitor) error {
	excluded, err := patternmatcher.New(selected.Exclude)
	if err != nil {
		return fmt.Errorf("--exclude: %w", err)
	}
	top, err := filepath.Abs(t.Root)
	if err == nil {
		top, err = filepath.EvalSymlinks(top)
	}
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(top)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, source := range selected.Sources {
		if selected.Parents {
			if err := t.walkWithParents(source, selected.Exclude, visit); err != nil {
				return err
			}
			continue
		}
		pattern := fromRoot(source)
		isPattern := strings.ContainsAny(pattern, wildcards)
		matches := []string{pattern}
		if isPattern {
			if matches, err = fs.Glob(os.DirFS(top), pattern); err != nil {
				return fmt.Errorf("%q: %w", source, err)
			}
		}
		for _, match := range matches {
			w := walker{Tree: t, root: root, top: top, excluded: excluded, visit: visit, firstName: map[[2]uint64]string{}}
			if err := w.source(match); err != nil {
				return err
			}
			if !w.found && !isPattern {
				return missing(source)
			}
		}
	}
	return nil
}

// walker walks one source.
type walker struct {
	Tree
	root     *os.Root
	top      string // top is Root, with no symlinks in it.
	excluded *patternmatcher.PatternMatcher
	visit    Visitor
	found    bool
	// firstName has the first entry of each file that has several names, by its device and inode.
	firstName map[[2]uint64]string
}

func (w *walker) source(name string) error {
	target, err := filepath.EvalSymlinks(filepath.Join(w.top, name))
	if os.IsNotExist(err) {
		return nil
	}
	if err != nil {
		return err
	}
	start, err := filepath.Rel(w.top, target)
	if err != nil || !filepath.IsLocal(start) {
		return fmt.Errorf("%q is a symlink that leads out of the folder to copy from", name)
	}
	if start != name {
		if omit, lookInside, err := w.Omit(name, true); err != nil || omit && !lookInside {
			return err
		}
	}
	return filepath.WalkDir(target, func(file string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		inTree, _ := filepath.Rel(w.top, file) // Both paths are absolute, so this cannot fail.
		inCopy, _ := filepath.Rel(target, file)
		if inTree != "." {
			switch omit, lookInside, err := w.Omit(inTree, entry.IsDir()); {
			case err != nil:
				return err
			case omit && entry.IsDir() && !lookInside:
				return filepath.SkipDir
			case omit:
				return nil
			}
		}
		isSource := file == target && !entry.IsDir()
		if isSource {
			inCopy = path.Base(name)
		}
		w.found = true
		if isExcluded, err := w.excluded.MatchesOrParentMatches(inCopy); err != nil || isExcluded && inCopy != "." {
			return err
		}
		return w.entry(inTree, inCopy, isSource)
	})
}

func (w *walker) entry(inTree, inCopy string, isSource bool) error {
	info, err := w.root.Lstat(inTree)
	if err != nil || info.Mode()&(fs.ModeSocket|fs.ModeDevice) != 0 {
		return err
	}
	var link string
	if info.Mode().Type() == fs.ModeSymlink {
		if link, err = w.root.Readlink(inTree); err != nil {
			return err
		}
	}
	all, err := tar.FileInfoHeader(info, link)
	if err != nil {
		return err
	}
	h := &tar.Header{Typeflag: all.Typeflag, Name: inCopy, Linkname: link, Size: all.Size, Mode: all.Mode & 0o7777, ModTime: all.ModTime}
	if isSource {
		MarkAsSource(h)
	}
	if w.Whole {
		h.Uid, h.Gid = all.Uid, all.Gid
		if err := addXattrs(h, filepath.Join(w.top, inTree)); err != nil {
			return err
		}
	}
	if h.Typeflag != tar.TypeReg {
		return w.visit(h, nil)
	}
	if stat := info.Sys().(*syscall.Stat_t); stat.Nlink > 1 {
		inode := [2]uint64{uint64(stat.Dev), stat.Ino}
		if first, seen := w.firstName[inode]; seen {
			return w.visit(&tar.Header{Typeflag: tar.TypeLink, Name: inCopy, Linkname: first}, nil)
		}
		w.firstName[inode] = inCopy
	}
	f, err := w.root.Open(inTree)
	if err != nil {
		return err
	}
	defer f.Close()
	return w.visit(h, f)
}

func addXattrs(h *tar.Header, file string) error {
	size, err := unix.Llistxattr(file, nil)
	if err == unix.ENOTSUP || err == nil && size == 0 {
		return nil
	}
	buf := make([]byte, 64<<10) // This is the kernel's limit, for the list and for a value.
	if size, err = unix.Llistxattr(file, buf); err != nil {
		return fmt.Errorf("list the attributes of %s: %w", file, err)
	}
	for name := range strings.SplitSeq(strings.TrimSuffix(string(buf[:size]), "\x00"), "\x00") {
		n, err := unix.Lgetxattr(file, name, buf)
		if err != nil {
			return fmt.Errorf("read the attribute %s of %s: %w", name, file, err)
		}
		setRecord(h, xattrPrefix+name, string(buf[:n]))
	}
	return nil
}
