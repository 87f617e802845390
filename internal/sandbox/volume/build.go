package volume

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/unpack"
)

const (
	minSize = 16 << 20
	maxSize = 8 << 40 // Up to this size, block and inode numbers fit in 32 bits.
)

// Build makes a file system of size bytes on an empty device, and unpacks a tar stream, which it
// distrusts, into it. What is wrong with the tar or the size is an actor.BadRequest.
// Each of the edits may then change the files, under the guest's root folder.
func (h *Host) Build(ctx context.Context, dev Device, size int64, tar io.Reader, edits ...func(root *os.File) error) error {
	if size < minSize || size > maxSize {
		return actor.Errorf(actor.BadRequest, "a disk of %d bytes is not possible: give --disk between 16MiB and 8TiB", size)
	}
	if err := h.format(ctx, dev, size); err != nil {
		return fmt.Errorf("make a file system: %w", err)
	}
	v := h.newVolume(dev, size)
	defer v.Close()
	return v.explainFill(ctx, size, v.fill(ctx, tar, edits))
}

// Extend is Build for a device that has a file system already, which it first grows to size. The tar may have no bytes at all.
func (h *Host) Extend(ctx context.Context, dev Device, size int64, tar io.Reader, edits ...func(root *os.File) error) error {
	buffered := bufio.NewReader(tar)
	if _, err := buffered.Peek(1); err == nil {
		edits = slices.Insert(edits, 0, unpacking(ctx, buffered))
	} else if err != io.EOF {
		return err
	}
	if err := h.Grow(ctx, dev, size); err != nil {
		return err
	}
	v, err := h.Attach(dev, size)
	if err != nil {
		return err
	}
	defer v.Close()
	if err = v.ClearUnlinked(); err == nil {
		err = v.edit(edits)
	}
	return v.explainFill(ctx, size, err)
}

// explainFill turns the outcome of unpacking a tar into the error for whoever sent it.
func (v *Volume) explainFill(ctx context.Context, size int64, err error) error {
	err = v.rootCause(err)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, unix.ENOSPC) && v.Err() == nil {
		return actor.Errorf(actor.BadRequest, "the files do not fit in a disk of %d MiB (%v): give a larger --disk", size>>20, err)
	}
	return err
}

// fill mounts a new file system, makes its two top folders, and unpacks the tar into the guest's root.
func (v *Volume) fill(ctx context.Context, tar io.Reader, edits []func(root *os.File) error) error {
	if err := v.mountImage(isReady); err != nil {
		return err
	}
	mount := int(v.mount.Fd())
	err := errors.Join(
		unix.Mkdirat(mount, rootFolder, 0o700),
		unix.Fchmodat(mount, rootFolder, 0o755, 0), // Unlike mkdir, chmod ignores our umask.
		unix.Mkdirat(mount, unlinkedFolder, 0o700),
	)
	if err == nil {
		err = v.openFolders()
	}
	if err != nil {
		return err
	}
	return v.edit(slices.Insert(edits, 0, unpacking(ctx, tar)))
}

func unpacking(ctx context.Context, tar io.Reader) func(root *os.File) error {
	return func(root *os.File) error { return unpack.Tar(ctx, root, tar) }
}

// edit makes the edits under the guest's root, and writes all to the device.
func (v *Volume) edit(edits []func(root *os.File) error) error {
	for _, edit := range edits {
		if err := edit(v.Root); err != nil {
			return err
		}
	}
	return v.SyncAndTrim()
}

// format runs mke2fs on an empty device.
func (h *Host) format(ctx context.Context, dev Device, size int64) error {
	mke2fs, err := findTool("mke2fs")
	if err != nil {
		return err
	}
	v := h.newVolume(dev, size)
	defer v.Close()
	if err := v.bind(v.guard); err != nil {
		return v.rootCause(err)
	}
	journalMiB := 16
	if size < 512<<20 {
		journalMiB = 4
	}
	// There is an inode for each block, so that small files run out of space first. mke2fs
	// may drop a last, short group, and would then shrink the others to fit its inodes.
	inodes := size / blockSize
	if inodes > blocksPerGroup {
		inodes -= inodes % blocksPerGroup
	}
	// Every choice is spelt out, so that a machine's mke2fs.conf cannot make an image that another cannot mount.
	cmd := exec.CommandContext(ctx, mke2fs, "-q", "-F", "-b", strconv.Itoa(blockSize), "-m", "0",
		"-I", "256", "-N", fmt.Sprint(inodes), "-J", fmt.Sprint("size=", journalMiB), "-G", "64",
		"-O", "none,has_journal,ext_attr,dir_index,filetype,extent,64bit,flex_bg,sparse_super,sparse_super2,"+
			"large_file,huge_file,dir_nlink,extra_isize,metadata_csum",
		// An empty Device reads as zeros, and is stored three times over.
		"-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1,num_backup_sb=0,packed_meta_blocks=1,root_owner=0:0",
		"/dev/fd/3")
	cmd.Env = []string{"MKE2FS_CONFIG=/dev/null"}
	// The device goes as a descriptor. Its name could belong to another volume if this process were killed.
	cmd.ExtraFiles = append(cmd.ExtraFiles, v.loop)
	if out, err := cmd.CombinedOutput(); err != nil {
		return v.rootCause(fmt.Errorf("mke2fs: %w: %s", err, bytes.TrimSpace(out)))
	}
	return v.rootCause(v.loop.Sync())
}

// findTool finds one of ext4's tools. It also looks in /sbin, which a service's PATH may lack.
func findTool(name string) (string, error) {
	for _, place := range []string{name, "/sbin/" + name} {
		if path, err := exec.LookPath(place); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is missing: run `apt-get install e2fsprogs`", name)
}
