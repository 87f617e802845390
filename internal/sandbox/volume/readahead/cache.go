package readahead

import (
	"context"
	"encoding/binary"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// PageCache is the host's cache of one mounted image. Its files may be closed at any time.
type PageCache struct {
	Source Source
	Size   int64    // Size is the image's.
	Device *os.File // Device is the image's loop device.
	Folder *os.File // Folder is any open folder of its mount.

	Neighbours *Neighbours // Neighbours is nil unless they are read ahead.
}

// Files are the regular files of a PageCache that have some given blocks.
type Files struct {
	cache PageCache
	files []*file
}

// Files finds the files that have any of the sorted blocks, provided that their inodes are among those blocks too.
func (c PageCache) Files(ctx context.Context, blocks []uint32) (Files, error) {
	head, err := readHead(ctx, c.Source, c.Size)
	if err != nil {
		return Files{}, err
	}
	files, err := findFiles(ctx, c.Source, head, blocks)
	return Files{c, files}, err
}

// Fill starts the kernel reading the wanted blocks. Their inodes must be among them, or among the known ones. Both lists are sorted.
func (c PageCache) Fill(ctx context.Context, known, wanted []uint32) error {
	found, err := c.Files(ctx, sortedSet(slices.Concat(known, wanted)))
	if err != nil {
		return err
	}
	metadata, data := assignToFiles(wanted, wanted, found.files)
	files := slices.DeleteFunc(found.files, func(f *file) bool { return len(f.wanted) == 0 })
	return c.Read(&Plan{metadata[:min(len(metadata), maxMetadata)], data, files})
}

// Read starts the kernel reading a plan. It needs no Source.
func (c PageCache) Read(plan *Plan) error {
	if c.Neighbours != nil {
		c.Neighbours.expect(plan)
	}
	return plan.read(c.Device, c.Folder)
}

// Evict has the kernel evict the files' pages, and the image's metadata. It calls kept with each block of a file that stays.
func (fs Files) Evict(kept func(block uint32)) error {
	for _, f := range fs.files {
		if err := control(fs.cache.Folder, func(folder int) { f.evict(folder, kept) }); err != nil {
			return err
		}
	}
	return control(fs.cache.Device, func(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) })
}

func (f *file) evict(folder int, kept func(block uint32)) {
	fd, err := f.open(folder)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	for _, e := range f.extents {
		for i, state := range residence(fd, e) {
			if state&1 != 0 {
				kept(e.first + uint32(i))
			}
		}
	}
}

// drop has the kernel evict the file's pages.
func (f fileID) drop(folder int) {
	if fd, err := f.open(folder); err == nil {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
		unix.Close(fd)
	}
}

// open opens the file by its inode. It fails if the guest has deleted the file, since a new file in that inode has
// another generation.
func (f fileID) open(folder int) (fd int, err error) {
	const inodeAndGeneration = 1 // FILEID_INO32_GEN
	handle := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, f.inode), f.generation)
	return unix.OpenByHandleAt(folder, unix.NewFileHandle(inodeAndGeneration, handle), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
}
