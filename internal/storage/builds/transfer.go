package builds

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"

	"github.com/torpor-dev/torpor/internal/storage/store"
)

// Put stores the build that is in a folder. It holds one part in RAM at a time.
func (s Shelf) Put(ctx context.Context, build, dir string) error {
	l := Listing{Build: build}
	var sections []func() io.Reader
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := os.Stat(filepath.Join(dir, name))
		if err == nil {
			l.Files = append(l.Files, File{name, info.Size()})
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, f := range l.Files {
		file, err := os.Open(filepath.Join(dir, f.Name))
		if err != nil {
			return err
		}
		defer file.Close()
		sections = append(sections, func() io.Reader { return io.NewSectionReader(file, 0, f.Size) })
	}
	endToEnd := func() io.Reader {
		readers := make([]io.Reader, len(sections))
		for i, section := range sections {
			readers[i] = section()
		}
		return io.MultiReader(readers...)
	}
	if l.size() > maxParts*partSize {
		return fmt.Errorf("%s holds over %d MiB, which is too much for a sandbox build", dir, maxParts*partSize>>20)
	}
	digest := sha256.New()
	if _, err := io.Copy(digest, endToEnd()); err != nil {
		return err
	}
	l.Digest = digest.Sum(nil)

	if err := s.putParts(ctx, l, endToEnd()); err != nil {
		return err
	}
	listing, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return s.put(ctx, l.Objects()[0], listing)
}

func (s Shelf) putParts(ctx context.Context, l Listing, files io.Reader) error {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	var part bytes.Buffer
	left := l.size()
	for _, o := range l.Objects()[1:] {
		part.Reset()
		compressor.Reset(&part)
		n, err := io.CopyN(compressor, files, min(left, partSize))
		if err := errors.Join(err, compressor.Close()); err != nil {
			return err
		}
		left -= n
		if err := s.put(ctx, o, part.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

// Fetch makes dir, with the build in it. The folder appears whole and synced, or not at all.
// The error wraps ErrNotStored only if the store has said that it has no sound copy.
func (s Shelf) Fetch(ctx context.Context, build, dir string) error {
	found, err := s.Find(ctx, build)
	for _, l := range found {
		if err = s.fetch(ctx, l, dir); !isLost(err) {
			return err
		}
		err = fmt.Errorf("%w: %v", ErrNotStored, err)
	}
	return err
}

func (s Shelf) fetch(ctx context.Context, l Listing, dir string) error {
	partial := filepath.Join(filepath.Dir(dir), ".fetching-"+filepath.Base(dir))
	if err := errors.Join(os.RemoveAll(partial), os.MkdirAll(partial, 0o755)); err != nil {
		return err
	}
	defer os.RemoveAll(partial)
	root, err := os.OpenRoot(partial)
	if err != nil {
		return err
	}
	defer root.Close()

	decompressor, err := zstd.NewReader(&partReader{ctx: ctx, shelf: s, left: l.Objects()[1:]}, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	digest := sha256.New()
	for _, f := range l.Files {
		if err := writeProgram(root, f, io.TeeReader(decompressor, digest)); err != nil {
			return err
		}
	}
	if !bytes.Equal(digest.Sum(nil), l.Digest) {
		return store.Damaged(l.Objects()[0].ID(), errors.New("its parts are those of other files"))
	}
	// The folders are not synced, but the files are. A crash may lose the build, and a wake then fetches it again.
	return os.Rename(partial, dir)
}

func writeProgram(root *os.Root, f File, from io.Reader) error {
	if err := root.MkdirAll(filepath.Dir(f.Name), 0o755); err != nil {
		return err
	}
	file, err := root.OpenFile(f.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, from, f.Size)
	return errors.Join(err, file.Chmod(0o755), file.Sync(), file.Close())
}

// A partReader reads the contents of some objects, end to end.
type partReader struct {
	ctx   context.Context
	shelf Shelf
	left  []store.Object
	part  bytes.Reader
}

func (r *partReader) Read(p []byte) (int, error) {
	if r.part.Len() == 0 && len(r.left) > 0 {
		contents, err := r.shelf.read(r.ctx, r.left[0])
		if err != nil {
			return 0, err
		}
		r.part.Reset(contents)
		r.left = r.left[1:]
	}
	return r.part.Read(p)
}
