package tree

import (
	"archive/tar"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/torpor-dev/torpor/internal/agent/inode"
)

const (
	// maxUnsized bounds a file that does not know its size, and so is read into memory.
	maxUnsized = 64 << 20
	// mostNamed is how many omissions an error names.
	mostNamed = 20
)

// Format says which kinds of entry a stream may have.
type Format int

const (
	// Whole has files, folders, symlinks, hard links and FIFOs.
	Whole Format = iota
	// ForOldAgent has no hard links or FIFOs, which the guest agent of an old actor refuses.
	ForOldAgent
)

// Omissions is the error of a copy that is whole but for the files that it names.
type Omissions struct {
	lines []string
	count int
}

// Add notes a file.
func (o *Omissions) Add(path, why string) {
	o.count++
	if o.count <= mostNamed {
		o.lines = append(o.lines, fmt.Sprintf("%.200q: %s", path, why))
	}
}

// Err returns nil if no file was noted.
func (o *Omissions) Err() error {
	if o.count == 0 {
		return nil
	}
	return o
}

func (o *Omissions) Error() string {
	text := "all was copied but for this:\n" + strings.Join(o.lines, "\n")
	if o.count > mostNamed {
		text += fmt.Sprintf("\nand %d more", o.count-mostNamed)
	}
	return text
}

// packer writes one stream.
type packer struct {
	out    *tar.Writer
	format Format
	// firstNames has the entry that holds the contents of each file with several names.
	firstNames map[inode.ID]firstName
	omitted    Omissions
}

// firstName is the name under which a file with several names was written, and what the file was like then.
type firstName struct {
	entry, path string
	info        fs.FileInfo
}

// stillNames reports whether info is of the file that was written, unchanged. A new file may have got a deleted one's inode.
func (first firstName) stillNames(info fs.FileInfo) bool {
	now, err := os.Lstat(first.path)
	return err == nil && os.SameFile(now, info) &&
		info.Size() == first.info.Size() && info.Mode() == first.info.Mode() && info.ModTime().Equal(first.info.ModTime())
}

// Pack writes src as an entry called ".", and then what it holds. It follows src itself if that is a symlink, and no other.
// It leaves out sockets, devices and what it cannot open. The stream is then still whole, and the error is *Omissions.
func Pack(w io.Writer, src string, format Format) error {
	info, err := os.Stat(src)
	if err != nil {
		return err
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a file nor a folder", src)
	}
	p := packer{out: tar.NewWriter(w), format: format, firstNames: map[inode.ID]firstName{}}
	if err := p.pack(src, ".", info); err != nil {
		return err
	}
	if err := p.out.Close(); err != nil {
		return err
	}
	return p.omitted.Err()
}

// pack writes the file at path as the entry name, and then anything that it holds.
func (p *packer) pack(path, name string, info fs.FileInfo) (err error) {
	h := headerOf(name, info)
	id, _ := inode.Of(info)
	first, seen := p.firstNames[id]
	if linked := seen && first.stillNames(info); linked && p.format == Whole {
		h.Typeflag = tar.TypeLink
		h.Linkname = first.entry
		return p.out.WriteHeader(h)
	} else if linked {
		p.omitted.Add(path, "it is a separate file in the copy, since the actor's guest agent is too old to make a hard link")
	}
	switch kind := info.Mode().Type(); {
	case kind == 0: // A regular file has no type bits.
		return p.packFile(path, name)
	case kind == fs.ModeDir:
		return p.packFolder(path, h)
	case kind == fs.ModeSymlink:
		h.Typeflag = tar.TypeSymlink
		if h.Linkname, err = os.Readlink(path); err != nil {
			return p.omit(path, name, err)
		}
		h.Linkname = filepath.ToSlash(h.Linkname)
	case kind == fs.ModeNamedPipe && p.format == Whole:
		h.Typeflag = tar.TypeFifo
	case kind == fs.ModeNamedPipe:
		p.omitted.Add(path, "the actor's guest agent is too old to make a FIFO")
		return nil
	default:
		p.omitted.Add(path, "it is a socket or a device")
		return nil
	}
	return p.writeFirst(path, h, info)
}

func headerOf(name string, info fs.FileInfo) *tar.Header {
	mode := int64(info.Mode().Perm())
	if info.Mode()&fs.ModeSticky != 0 {
		mode |= stickyBit
	}
	if runtime.GOOS == "windows" {
		mode &^= 0o022 // Windows has no modes, and Go calls all its files writable by everybody.
	}
	// Only PAX holds the fractions of a second.
	return &tar.Header{Format: tar.FormatPAX, Name: name, Mode: mode, ModTime: info.ModTime()}
}

// writeFirst writes the header of an entry to which later ones may be hard links.
func (p *packer) writeFirst(path string, h *tar.Header, info fs.FileInfo) error {
	if id, linked := inode.Of(info); linked {
		p.firstNames[id] = firstName{h.Name, path, info}
	}
	return p.out.WriteHeader(h)
}

// omit goes on without a file that cannot be read, unless that is the whole copy.
func (p *packer) omit(path, name string, err error) error {
	if name == "." {
		return err
	}
	if failed, ok := err.(*fs.PathError); ok {
		err = failed.Err
	}
	p.omitted.Add(path, err.Error())
	return nil
}

// packFile takes all that it writes from the open file, since a rename may have given the path to another since it was listed.
func (p *packer) packFile(path, name string) error {
	f, err := os.Open(path)
	if err != nil {
		return p.omit(path, name, err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return p.omit(path, name, err)
	}
	h := headerOf(name, info)
	h.Typeflag = tar.TypeReg
	h.Size = info.Size()
	var unsized []byte
	if h.Size == 0 {
		// The files of /proc claim to be empty.
		if unsized, err = io.ReadAll(io.LimitReader(f, maxUnsized+1)); err != nil {
			return p.omit(path, h.Name, err)
		}
		if len(unsized) > maxUnsized {
			return fmt.Errorf("%s claims to be empty, and has over %d MiB", path, maxUnsized>>20)
		}
		h.Size = int64(len(unsized))
	}
	if err := p.writeFirst(path, h, info); err != nil {
		return err
	}
	if info.Size() == 0 {
		_, err = p.out.Write(unsized)
		return err
	}
	return p.copyOneVersion(f, info)
}

// copyOneVersion writes the last bytes of a file only if no program has changed the others since they were read.
func (p *packer) copyOneVersion(f *os.File, info fs.FileInfo) error {
	read := &ReadLog{From: f}
	last := make([]byte, min(info.Size(), 4<<10))
	head := info.Size() - int64(len(last))
	_, err := io.Copy(p.out, io.NewSectionReader(read, 0, head))
	if err == nil {
		_, err = read.ReadAt(last, head)
	}
	switch {
	case err == io.EOF:
		return fmt.Errorf("%s shrank while it was being copied", f.Name())
	case err != nil:
		return err
	case !read.IsStillIn(f, info):
		return fmt.Errorf("%s changed while it was being copied", f.Name())
	}
	_, err = p.out.Write(last)
	return err
}

func (p *packer) packFolder(path string, h *tar.Header) error {
	files, err := os.ReadDir(path)
	if err != nil {
		return p.omit(path, h.Name, err)
	}
	h.Typeflag = tar.TypeDir
	if err := p.out.WriteHeader(h); err != nil {
		return err
	}
	for _, file := range files {
		path, name := path+"/"+file.Name(), filepath.ToSlash(filepath.Join(h.Name, file.Name()))
		info, err := file.Info()
		if err == nil {
			err = p.pack(path, name, info)
		} else {
			err = p.omit(path, name, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
