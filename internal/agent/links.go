package agent

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/inode"
)

// linkSearch looks for the names of one file.
type linkSearch struct {
	file  *syscall.Stat_t
	names []string
}

// allNames returns every name of the file at path, which is no symlink, or nil if it cannot find them all.
// Links are mostly near one another, so it looks in the file's own folder first, and then in each above that.
func allNames(path string, file fs.FileInfo) []string {
	s := linkSearch{file: file.Sys().(*syscall.Stat_t)}
	searched, err := filepath.EvalSymlinks(path)
	for ; err == nil && searched != "/" && !s.isOver(); searched = filepath.Dir(searched) {
		s.search(filepath.Dir(searched), searched)
	}
	if len(s.names) != int(s.file.Nlink) {
		return nil
	}
	return s.names
}

func (s *linkSearch) isOver() bool { return len(s.names) >= int(s.file.Nlink) }

// search looks through a tree, but for one folder and for other file systems.
func (s *linkSearch) search(top, except string) {
	for folders := []string{top}; len(folders) > 0 && !s.isOver(); folders = folders[1:] {
		if folders[0] != except {
			folders = append(folders, s.list(folders[0])...)
		}
	}
}

// list notes the file's names in one folder, and returns the folders in that. os.ReadDir would need a call for each inode's number.
func (s *linkSearch) list(folder string) (below []string) {
	fd, err := unix.Open(folder, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	var info unix.Stat_t
	if unix.Fstat(fd, &info) != nil || info.Dev != s.file.Dev {
		return nil
	}
	buffer := bufferPool.Get().(*[32 << 10]byte)
	defer bufferPool.Put(buffer)
	const lengthAt, typeAt, nameAt = 16, 18, 19 // These are offsets in a linux_dirent64, which begins with the inode's number.
	for {
		n, err := unix.Getdents(fd, buffer[:])
		if err != nil || n == 0 {
			return below
		}
		for entry := buffer[:n]; len(entry) > 0; entry = entry[binary.NativeEndian.Uint16(entry[lengthAt:]):] {
			name, _, _ := bytes.Cut(entry[nameAt:], []byte{0})
			switch {
			case entry[typeAt] == unix.DT_REG && binary.NativeEndian.Uint64(entry) == s.file.Ino:
				s.names = append(s.names, filepath.Join(folder, string(name)))
			case entry[typeAt] == unix.DT_DIR && string(name) != "." && string(name) != "..":
				below = append(below, filepath.Join(folder, string(name)))
			}
		}
	}
}

// renameToAll makes each of names a link to the file at from, in that name's place. It makes all the links
// before it replaces any name, so that a full disk changes nothing.
func renameToAll(from string, names []string) error {
	sources := []string{from}
	for i := range len(names) - 1 {
		link := from + "." + strconv.Itoa(i)
		if err := os.Link(from, link); err != nil {
			return err
		}
		defer os.Remove(link) // It is left only after an error.
		sources = append(sources, link)
	}
	for i, name := range names {
		if err := inode.Replace(unix.AT_FDCWD, sources[i], name, time.Now()); err != nil {
			return &os.LinkError{Op: "rename", Old: sources[i], New: name, Err: err}
		}
	}
	return nil
}
