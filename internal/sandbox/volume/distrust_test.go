package volume

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/sandbox/volume/volumetest"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// FuzzFileCalls makes the system calls that a sentry can, with data that looks like ext4's own, and has the volume
// trimmed and cut between them.
func FuzzFileCalls(f *testing.F) {
	const (
		write = iota
		truncate
		fallocate
		unlink
		rename
		link
		xattr
		cycle
		moves
	)
	f.Add([]byte{write, 0, 200, write, 9, 3, cycle, 0, 0, truncate, 0, 1, fallocate, 8, 3, xattr, 1, 255, unlink, 1, 0, write, 2, 99})
	f.Add([]byte{fallocate, 0, 255, write, 249, 255, rename, 1, 2, link, 3, 0, cycle, 0, 0, unlink, 0, 0, fallocate, 34, 9})
	h := newHost(f)
	empty := build(f, h, minSize)
	lookalike := make([]byte, 1<<20) // the superblock, the bitmaps, the inodes and the journal
	must(f, empty.ReadAt(lookalike, 0))

	f.Fuzz(func(t *testing.T, script []byte) {
		disk := empty.Clone()
		v := attach(t, h, disk, minSize)
		contents := func() (all []byte) {
			for i := range 4 {
				if file, err := os.OpenFile(in(v, i), os.O_RDONLY|unix.O_NOFOLLOW, 0); err == nil {
					data, err := io.ReadAll(file)
					must(t, err)
					file.Close()
					all = append(fmt.Append(all, i, len(data)), data...)
				}
			}
			return all
		}
		for move := range slices.Chunk(append(slices.Clone(script[:min(len(script)/3, 30)*3]), cycle, 0, 0), 3) {
			name := in(v, move[1]%4)
			off := int64(move[1]/4) * (128<<10 + 1)
			size := int64(move[2]) * 4099
			with := func(call func(fd int)) {
				if fd, err := unix.Open(name, unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o600); err == nil {
					call(fd)
					unix.Close(fd)
				}
			}
			switch move[0] % moves {
			case write:
				with(func(fd int) { unix.Pwrite(fd, lookalike[:size], off&^(blockSize-1)) })
			case truncate:
				with(func(fd int) { unix.Ftruncate(fd, off+size) })
			case fallocate:
				modes := []uint32{0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE}
				with(func(fd int) { unix.Fallocate(fd, modes[move[2]%4], off, 16*size) })
			case unlink:
				unix.Unlink(name)
			case rename:
				unix.Renameat2(unix.AT_FDCWD, name, unix.AT_FDCWD, in(v, move[2]%4), uint(move[2]/4%8))
			case link:
				unix.Symlink(strings.Repeat("x", 16*int(move[2])+1), name)
			case xattr:
				with(func(fd int) { unix.Fsetxattr(fd, fmt.Sprint("user.", off), lookalike[1024:][:16*int(move[2])], 0) })
			case cycle:
				before := contents()
				disk = cut(t, v, disk)
				v = attach(t, h, disk, minSize)
				if !bytes.Equal(contents(), before) {
					t.Fatal("the files changed in a cut")
				}
			}
		}
		disk.Fsck(t, minSize)
	})
}

// FuzzTrimmer gives the trimmer any superblock and bitmaps. What it discards must lie in the image.
func FuzzTrimmer(f *testing.F) {
	head := make([]byte, 2*blockSize)
	must(f, build(f, newHost(f), minSize).ReadAt(head, 0))
	f.Add(head, []byte{0xff, 0x0f}, uint32(2))
	f.Add(head, bytes.Repeat([]byte{0x55}, blockSize), uint32(1<<31))
	f.Fuzz(func(t *testing.T, head, bitmap []byte, at uint32) {
		pad := func(data []byte, size int) []byte { return append(slices.Clone(data), make([]byte, size)...)[:size] }
		disk := new(volumetest.Disk)
		disk.WriteAt(pad(head, 2*blockSize), 0)
		trimmer, err := newTrimmer(newGuard(inside{disk, t}, minSize), minSize)
		if err != nil {
			return
		}
		for _, block := range [][]byte{bitmap, nil} {
			trimmer.WriteAt(pad(block, blockSize), int64(at)*blockSize)
			trimmer.ReadAt(pad(nil, blockSize), int64(at)*blockSize)
			trimmer.trim(func() error { return nil })
		}
	})
}

type inside struct {
	Device
	t *testing.T
}

func (d inside) Discard(off, n int64) error {
	if off < 0 || n < 0 || off+n > minSize {
		d.t.Errorf("%d bytes at %d were discarded", n, off)
	}
	return nil
}

// FuzzHostileTar makes entries of any kind out of the words that lead out of a folder.
func FuzzHostileTar(f *testing.F) {
	h, outside := newHost(f), f.TempDir()
	secret := filepath.Join(outside, "secret")
	must(f, os.WriteFile(secret, []byte("the host's own"), 0o600))
	words := []string{"", "a", "b", "..", strings.Repeat("../", 20) + outside, outside, "secret", "../unlinked",
		"etc", "hosts", "tmp", ".", "/proc/self/root" + outside, secret, "a/b", "../.."}
	kinds := []byte{tar.TypeReg, tar.TypeDir, tar.TypeSymlink, tar.TypeLink, tar.TypeFifo, tar.TypeBlock}
	f.Add([]byte{2, 0x10, 0x50, 0, 0x16, 0, 3, 0x20, 0x16, 2, 0x89, 0xd0})
	f.Add([]byte{1, 0x16, 0, 2, 0x10, 0x40, 2, 0xa0, 0xc0, 4, 0x71, 0, 5, 0x20, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		path := func(b byte) string { return strings.TrimRight(words[b>>4]+"/"+words[b&15], "/") }
		var entries []entry
		for e := range slices.Chunk(script[:min(len(script)/3, 20)*3], 3) {
			entries = append(entries, other(kinds[int(e[0])%len(kinds)], "./"+path(e[1])+"/x"[:2*(e[0]>>7)], path(e[2])))
		}
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.Name == "./" }) // archive/tar cannot write that
		before := [2]unix.Stat_t{lstat(t, outside), lstat(t, secret)}
		disk := new(volumetest.Disk)
		err := h.Build(t.Context(), disk, minSize, bytes.NewReader(tarOf(entries...)))
		if err != nil && actor.CodeOf(err) != actor.BadRequest {
			t.Error(err)
		}
		image := make([]byte, minSize)
		disk.ReadAt(image, 0)
		if [2]unix.Stat_t{lstat(t, outside), lstat(t, secret)} != before || bytes.Contains(image, []byte("the host's own")) {
			t.Fatal("the tar reached the host")
		}
	})
}

func wantRefusal(t *testing.T, stream io.Reader, words string) {
	t.Helper()
	err := newHost(t).Build(t.Context(), new(volumetest.Disk), minSize, stream)
	if actor.CodeOf(err) != actor.BadRequest || !strings.Contains(err.Error(), words) {
		t.Errorf("got %.300v, want a bad request that says %q", err, words)
	}
}

func TestASparseBombIsRefused(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "bomb"), nil, 0o600))
	must(t, os.Truncate(filepath.Join(dir, "bomb"), 65<<30))
	bomb, err := exec.Command("tar", "--sparse", "--format=pax", "-C", dir, "-c", "bomb").Output()
	must(t, err)
	wantRefusal(t, bytes.NewReader(bomb), "sparse")
}

// A folder's default ACL is kept in memory until the end.
func TestFoldersCannotFillTheNode(t *testing.T) {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		out := tar.NewWriter(w)
		acl := map[string]string{tarstream.XattrPrefix + "system.posix_acl_default": strings.Repeat("x", 1000<<10)}
		for i := range 400 {
			out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: fmt.Sprint(i), PAXRecords: acl})
		}
		w.CloseWithError(out.Close())
	}()
	wantRefusal(t, r, "too many names")
}

func TestAnImageIsNoRootFileSystem(t *testing.T) {
	image := make([]byte, minSize)
	must(t, build(t, newHost(t), minSize).ReadAt(image, 0))
	wantRefusal(t, bytes.NewReader(image), "not a tar")
}

// A sentry that is taken over can reach the top of its volume, and leave links for the next mount to open.
func TestAttachFollowsNoLink(t *testing.T) {
	h := newHost(t)
	for _, name := range []string{rootFolder, unlinkedFolder} {
		disk := build(t, h, minSize)
		v := attach(t, h, disk, minSize)
		must(t, unix.Renameat(int(v.mount.Fd()), name, int(v.mount.Fd()), "moved"))
		must(t, unix.Symlinkat(t.TempDir(), int(v.mount.Fd()), name))
		if v, err := h.Attach(cut(t, v, disk), minSize); err == nil {
			v.Close()
			t.Errorf("a link called %s gave the next sandbox a folder of the host", name)
		}
	}
}
