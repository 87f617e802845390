// Package unpack fills a guest's root folder from a tar that it distrusts.
package unpack

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

const (
	defaultACL = "system.posix_acl_default"
	// maxHoles is by how much a tar's files may be longer than the disk. Holes take no room, but time.
	maxHoles = 64 << 30
)

// Tar unpacks r into root, and adds what every guest needs. Later entries
// replace earlier ones. Device nodes are left out: the sandbox has its own /dev.
// A fault of the tar is an actor.BadRequest; a full disk wraps ENOSPC.
// It is actor.Overloaded if other tars hold the memory that this one needs.
func Tar(ctx context.Context, root *os.File, r io.Reader) error {
	return tarWithin(ctx, root, r, folderPool)
}

func tarWithin(ctx context.Context, root *os.File, r io.Reader, pool *memoryPool) error {
	u := &unpacker{
		ctx:     ctx,
		tree:    tree{int(root.Fd())},
		folders: map[string]folderState{},
		memory:  pool.open(),
		buf:     make([]byte, 256<<10),
	}
	defer u.memory.release()
	var disk unix.Statfs_t
	if err := unix.Fstatfs(u.root, &disk); err != nil {
		return err
	}
	room := int64(disk.Blocks)*disk.Bsize + maxHoles
	stream := tarstream.NewReader(bufio.NewReaderSize(r, len(u.buf)))
	for {
		h, err := stream.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		room -= max(h.Size, 0)
		if room < 0 {
			return actor.Errorf(actor.BadRequest, "with %.200q, the files are over %d GiB longer than the disk: "+
				"leave out such sparse files, or give a larger --disk", h.Name, maxHoles>>30)
		}
		if err := u.add(h, stream); err != nil {
			return err
		}
	}
	if err := u.addEssentials(); err != nil {
		return err
	}
	return u.finishFolders()
}

// Program copies one of the host's programs to name in root, in place of whatever is there. It distrusts the tree as Tar does.
// A folder of that name is kept, under another.
func Program(ctx context.Context, root *os.File, name, hostPath string) error {
	program, err := os.Open(hostPath)
	if err != nil {
		return err
	}
	defer program.Close()
	info, err := program.Stat()
	if err != nil {
		return err
	}
	u := &unpacker{ctx: ctx, tree: tree{int(root.Fd())}, buf: make([]byte, 256<<10)}
	if err := u.moveFolderAside(name); err != nil {
		return err
	}
	return u.add(&tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o755, Size: info.Size(), ModTime: info.ModTime()}, program)
}

// An unpacker adds the entries of one tar to a tree.
type unpacker struct {
	ctx context.Context
	tree
	folders map[string]folderState
	memory  *memoryShare // memory bounds what folders holds.
	buf     []byte
}

// folderState is set last, because adding to a folder changes its times, and passes on its ACL.
type folderState struct {
	times []unix.Timespec
	acl   string
}

func (u *unpacker) add(h *tar.Header, data io.Reader) error {
	if err := u.ctx.Err(); err != nil {
		return err
	}
	if err := tarstream.CheckACLs(h); err != nil {
		return err
	}
	return explain(h.Name, u.create(h, data))
}

// explain wraps the error of an entry. One that is the tar's fault becomes an actor.BadRequest.
func explain(name string, err error) error {
	if err == nil {
		return nil
	}
	errno, _ := errors.AsType[unix.Errno](err)
	if slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.EISDIR, unix.ELOOP, unix.ENAMETOOLONG,
		unix.EINVAL, unix.EMLINK, unix.EFBIG, unix.E2BIG, unix.ERANGE, unix.EPERM}, errno) {
		return actor.Errorf(actor.BadRequest, "cannot unpack %.200q (%v): mend or remove that entry of the tar", name, err)
	}
	return fmt.Errorf("unpack %.200q: %w", name, err)
}

// create makes one entry, in place of whatever has its name. A folder that exists is kept.
func (u *unpacker) create(h *tar.Header, data io.Reader) error {
	name := tarstream.Clean(h.Name)
	if removal := tarstream.RemovalOf(h); removal != "" {
		return u.remove(name, removal)
	}
	if name == "/" && h.Typeflag != tar.TypeDir {
		return unix.EISDIR
	}
	if h.Typeflag == tar.TypeDir && tarstream.IsIfMissing(h.Name) {
		if fd, err := u.open(name, unix.O_PATH|unix.O_DIRECTORY); err == nil {
			return unix.Close(fd)
		}
	}
	p, err := u.prepare(name)
	if err != nil {
		return err
	}
	defer p.close()

	switch h.Typeflag {
	case tar.TypeReg:
		err = p.replace(func() error { return u.writeFile(p, h.Size, data) })
	case tar.TypeDir:
		acl := strings.Clone(h.PAXRecords[tarstream.XattrPrefix+defaultACL]) // Without a copy, it would keep the whole header.
		u.folders[name] = folderState{times(h), acl}
		if err = u.memory.spend(len(h.Name) + len(acl)); err == nil && !p.isFolder() {
			err = p.replace(func() error { return unix.Mkdirat(p.dir, p.name, 0o700) })
		}
	case tar.TypeSymlink:
		err = p.replace(func() error { return unix.Symlinkat(h.Linkname, p.dir, p.name) })
	case tar.TypeFifo:
		err = p.replace(func() error { return unix.Mknodat(p.dir, p.name, unix.S_IFIFO, 0) })
	case tar.TypeLink:
		return u.link(p, h.Linkname)
	case tar.TypeChar, tar.TypeBlock:
		if h.Typeflag == tar.TypeBlock || h.Devmajor != 0 || h.Devminor != 0 {
			return nil
		}
		// This is an overlay's whiteout. Without it, the file that it hides would come back.
		err = p.replace(func() error { return unix.Mknodat(p.dir, p.name, unix.S_IFCHR, 0) })
	default:
		return fmt.Errorf("unknown type %q: %w", h.Typeflag, unix.EINVAL)
	}
	if err != nil {
		return err
	}
	return setMetadata(p, h)
}

// writeFile leaves long runs of zeros as holes, so a sparse file stays sparse.
func (u *unpacker) writeFile(p dirEntry, size int64, data io.Reader) error {
	fd, err := unix.Openat(p.dir, p.name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	f := os.NewFile(uintptr(fd), p.name)
	defer f.Close()
	if size > int64(len(u.buf)) {
		if err := f.Truncate(size); err != nil {
			return err
		}
	}
	for off := int64(0); off < size; off += int64(len(u.buf)) {
		chunk := u.buf[:min(size-off, int64(len(u.buf)))]
		if _, err := io.ReadFull(data, chunk); err != nil {
			return err
		}
		if err := u.ctx.Err(); err != nil {
			return err
		}
		if size > int64(len(u.buf)) && bytes.Count(chunk, []byte{0}) == len(chunk) {
			continue
		}
		if _, err := f.WriteAt(chunk, off); err != nil {
			return err
		}
	}
	return nil
}

// link makes p a hard link to target, unless it is one already.
func (u *unpacker) link(p dirEntry, target string) error {
	old, err := u.find(tarstream.Clean(target))
	if err == nil {
		defer old.close()
		if ino := old.stat().Ino; ino != 0 && ino == p.stat().Ino {
			return nil
		}
		err = p.replace(func() error { return unix.Linkat(old.dir, old.name, p.dir, p.name, 0) })
	}
	if err != nil {
		return fmt.Errorf("hard link to %.200q: %w", target, err)
	}
	return nil
}

// setMetadata sets the owner first, because that clears setuid bits and capabilities.
func setMetadata(p dirEntry, h *tar.Header) error {
	if uint64(h.Uid) >= 1<<32-1 || uint64(h.Gid) >= 1<<32-1 {
		return fmt.Errorf("owner %d:%d: %w", h.Uid, h.Gid, unix.ERANGE)
	}
	if err := unix.Fchownat(p.dir, p.name, h.Uid, h.Gid, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	if h.Typeflag != tar.TypeSymlink { // chmod would follow it.
		if err := unix.Fchmodat(p.dir, p.name, uint32(h.Mode&0o7777), 0); err != nil {
			return err
		}
	}
	for key, value := range h.PAXRecords {
		if attr, ok := tarstream.XattrName(key); ok && attr != defaultACL {
			if err := setXattr(p, attr, value); err != nil {
				return err
			}
		}
	}
	return unix.UtimesNanoAt(p.dir, p.name, times(h), unix.AT_SYMLINK_NOFOLLOW)
}

// setXattr passes over what Linux has no place for, such as com.apple.quarantine, or a user's attribute on a symlink.
func setXattr(p dirEntry, attr, value string) error {
	err := unix.Lsetxattr(p.path(), attr, []byte(value), 0)
	if err == unix.ENOSPC && len(value) > 2048 {
		err = unix.E2BIG // All of a file's attributes share one block, and a larger disk would not help.
	}
	if err != nil && err != unix.ENOTSUP && err != unix.EPERM {
		return fmt.Errorf("set attribute %.200q: %w", attr, err)
	}
	return nil
}

func times(h *tar.Header) []unix.Timespec {
	spec := func(t time.Time) unix.Timespec { return unix.Timespec{Sec: t.Unix(), Nsec: int64(t.Nanosecond())} }
	if h.AccessTime.IsZero() {
		return []unix.Timespec{spec(h.ModTime), spec(h.ModTime)}
	}
	return []unix.Timespec{spec(h.AccessTime), spec(h.ModTime)}
}

// finishFolders sets the times and default ACLs that were put off until all entries had been added.
func (u *unpacker) finishFolders() error {
	for name, state := range u.folders {
		p, err := u.find(name)
		if err != nil {
			continue // A later entry has replaced its parent.
		}
		if p.isFolder() {
			err = unix.UtimesNanoAt(p.dir, p.name, state.times, unix.AT_SYMLINK_NOFOLLOW)
			if err == nil && state.acl != "" {
				err = setXattr(p, defaultACL, state.acl)
			}
		}
		p.close()
		if err != nil {
			return explain(name, err)
		}
	}
	return nil
}
