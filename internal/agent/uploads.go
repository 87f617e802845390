package agent

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

// An upload is gathered apart from its target, which it replaces only when it is whole. The figures are judgements.
const (
	// maxCopied is the size of the largest file that is copied into its target, which so stays the same file to those who
	// watch it or have it open. A larger one is renamed over it, since a copy would hold up the mailbox.
	maxCopied = 8 << 20
	// abandonedAfter is how long the parts of an upload are kept with no new one.
	abandonedAfter = time.Hour
	// rememberedUploads is how many finished uploads are remembered, so that their last parts can be sent again.
	rememberedUploads = 256
)

// part says which part of a file a request has. It is zero for a whole file.
type part struct {
	upload string
	offset int64
	last   bool
}

var uploadName = regexp.MustCompile(`^[A-Za-z0-9]{1,64}$`)

func partOf(query url.Values) (p part, err error) {
	p = part{upload: query.Get("upload"), last: query.Get("last") == "true"}
	if p.offset, err = strconv.ParseInt(cmp.Or(query.Get("offset"), "0"), 10, 64); err != nil {
		return p, malformed(err)
	}
	if (p.upload != "" || p.offset != 0) && !uploadName.MatchString(p.upload) {
		return p, protocol.Errorf(protocol.InvalidArgument, "a part needs upload=NAME, of at most 64 letters and digits")
	}
	return p, nil
}

// uploads has the files in which uploads are gathered.
type uploads struct {
	// folder is on the guest's disk, so that a file can be renamed from there.
	folder string

	mu       sync.Mutex
	finished []string
}

// begin makes the file of an upload, or of a single request if name is empty. It deletes those that were abandoned.
// It keeps what an upload has already, since its first part may come again after later ones.
func (t *uploads) begin(name string) (*os.File, error) {
	if err := os.MkdirAll(t.folder, 0o700); err != nil {
		return nil, err
	}
	others, _ := os.ReadDir(t.folder)
	for _, other := range others {
		if info, err := other.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			t.discard(other.Name())
		}
	}
	if name == "" {
		return os.CreateTemp(t.folder, "whole-")
	}
	return os.OpenFile(filepath.Join(t.folder, name), os.O_RDWR|os.O_CREATE, 0o600)
}

// discard deletes an upload's file, if it has one.
func (t *uploads) discard(name string) { _ = os.Remove(filepath.Join(t.folder, name)) }

func (t *uploads) isFinished(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.finished, name)
}

func (t *uploads) noteFinished(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finished = append(t.finished[max(0, len(t.finished)+1-rememberedUploads):], strings.Clone(name))
}

// saveWhole takes a file that is all in one request.
func (u *upload) saveWhole(path string, body io.Reader) error {
	chunk := bufferPool.Get().(*[32 << 10]byte)
	defer bufferPool.Put(chunk)
	head := bytes.NewBuffer(chunk[:0])
	if _, err := head.ReadFrom(io.LimitReader(body, int64(len(chunk)-bytes.MinRead))); err != nil {
		return err
	}
	if head.Len() < len(chunk)-bytes.MinRead {
		return u.replace(path, func(target *os.File, info fs.FileInfo) error {
			return u.transfers.overwrite(info, func() error {
				return overwrite(target, bytes.NewReader(head.Bytes()), int64(head.Len()))
			})
		})
	}
	gathered, err := u.uploads.begin("")
	if err != nil {
		return err
	}
	defer gathered.Close()
	defer u.uploads.discard(filepath.Base(gathered.Name()))
	if err := copyAt(gathered, 0, io.MultiReader(head, body)); err != nil {
		return err
	}
	return u.putInPlace(path, gathered)
}

// savePart adds a part to its upload's file, and puts that in place with the last part. Any part may come twice.
func (u *upload) savePart(path string, body io.Reader) (err error) {
	name := u.part.upload
	if u.uploads.isFinished(name) {
		_, err := io.Copy(io.Discard, body)
		return err
	}
	var gathered *os.File
	if u.part.offset == 0 {
		gathered, err = u.uploads.begin(name)
	} else if gathered, err = os.OpenFile(filepath.Join(u.uploads.folder, name), os.O_RDWR, 0); isNotFound(err) {
		err = protocol.Errorf(protocol.FailedPrecondition, "the earlier parts of %s are gone: send it again", path)
	}
	if err != nil {
		return err
	}
	defer gathered.Close()
	if size, _ := gathered.Seek(0, io.SeekEnd); u.part.offset > size {
		return protocol.Errorf(protocol.FailedPrecondition, "%d bytes of %s have come, so a part cannot begin at %d", size, path, u.part.offset)
	}
	counted := &io.LimitedReader{R: body, N: math.MaxInt64}
	if err = copyAt(gathered, u.part.offset, counted); err != nil || !u.part.last {
		return err
	}
	defer u.uploads.discard(name)
	// The file ends where its last part does, though an earlier try may have gone further.
	if err = gathered.Truncate(u.part.offset + (math.MaxInt64 - counted.N)); err != nil {
		return err
	}
	if err = u.putInPlace(path, gathered); err == nil {
		u.uploads.noteFinished(name)
	}
	return err
}

// replace opens or makes the file at path, has fill write it, and gives it the upload's metadata.
func (u *upload) replace(path string, fill func(target *os.File, info fs.FileInfo) error) error {
	target, info, err := openFile(path, os.O_WRONLY)
	isNew := isNotFound(err)
	if isNew {
		target, info, err = u.create(path)
	}
	if err != nil {
		return err
	}
	if err = cmp.Or(fill(target, info), target.Close()); err == nil {
		return setMetadata(path, u.metadata)
	}
	if made, missing := filepath.EvalSymlinks(path); isNew && missing == nil {
		_ = os.Remove(made)
	}
	return err
}

// putInPlace gives the file at path the contents of gathered. It keeps its owner, its mode, its attributes and its links.
func (u *upload) putInPlace(path string, gathered *os.File) error {
	size, err := gathered.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	return u.replace(path, func(target *os.File, info fs.FileInfo) error {
		if size > maxCopied && info.Sys().(*syscall.Stat_t).Nlink == 1 {
			err := renameOver(gathered, path, info)
			if !errors.Is(err, syscall.EXDEV) && !errors.Is(err, syscall.EBUSY) {
				return err
			}
		}
		return u.transfers.overwrite(info, func() error { return overwrite(target, gathered, size) })
	})
}

// renameOver puts a file in the place of the one that path leads to, and that info describes.
func renameOver(f *os.File, path string, info fs.FileInfo) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	if err := cmp.Or(f.Chown(int(owner.Uid), int(owner.Gid)), f.Chmod(info.Mode())); err != nil {
		return err
	}
	buffer := make([]byte, 64<<10) // No attribute is larger, and no list of them.
	size, _ := unix.Listxattr(path, buffer)
	for name := range strings.SplitSeq(string(buffer[:max(size, 0)]), "\x00") {
		if size, err := unix.Getxattr(path, name, buffer); err == nil {
			if err := unix.Setxattr(f.Name(), name, buffer[:size], 0); err != nil {
				return &fs.PathError{Op: "keep the attributes of", Path: path, Err: err}
			}
		}
	}
	return os.Rename(f.Name(), path)
}

// overwrite replaces the contents of a file. What needs new room is written first, so a full disk leaves the file as it was.
func overwrite(target *os.File, content io.ReaderAt, size int64) error {
	// The length is taken only now, since this upload may have waited for another.
	info, err := target.Stat()
	if err != nil {
		return err
	}
	oldSize := info.Size()
	if size > oldSize {
		if err := copyAt(target, oldSize, io.NewSectionReader(content, oldSize, size-oldSize)); err != nil {
			_ = target.Truncate(oldSize)
			return err
		}
	}
	if err := copyAt(target, 0, io.NewSectionReader(content, 0, min(size, oldSize))); err != nil || size >= oldSize {
		return err
	}
	return target.Truncate(size)
}

func copyAt(f *os.File, offset int64, r io.Reader) error {
	chunk := bufferPool.Get().(*[32 << 10]byte)
	defer bufferPool.Put(chunk)
	_, err := io.CopyBuffer(io.NewOffsetWriter(f, offset), struct{ io.Reader }{r}, chunk[:])
	return err
}
