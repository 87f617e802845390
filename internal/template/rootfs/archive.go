package rootfs

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/tarstream"
)

// archive is a tar file.
type archive struct {
	*os.File
	tar *tarstream.Reader
	// first is the first entry. It is read early, so that Open refuses a file that is no tar.
	first *tar.Header
}

func openArchive(name string) (_ *archive, err error) {
	f, err := os.Open(name)
	if err != nil {
		return nil, actor.Errorf(actor.BadRequest, "--rootfs needs a folder or a tar: %v", err)
	}
	defer func() {
		if err != nil {
			f.Close()
		}
	}()
	plain, err := decompress(f)
	if err != nil {
		return nil, actor.Errorf(actor.BadRequest, "%s cannot be decompressed (%v): make or download it again", name, err)
	}
	a := &archive{File: f, tar: tarstream.NewReader(plain)}
	if a.first, err = a.tar.Next(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return a, nil
}

func (a *archive) writeTo(out *output) error {
	for h := a.first; ; {
		err := out.add(h, a.tar)
		if err == nil {
			h, err = a.tar.Next()
		}
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", a.Name(), err)
		}
	}
}

// decompress recognises a compression by its first bytes. It passes anything else on as it is.
func decompress(r io.Reader) (io.Reader, error) {
	buf := bufio.NewReaderSize(r, 256<<10)
	head, _ := buf.Peek(10) // The next read repeats any error.
	switch {
	case bytes.HasPrefix(head, []byte("\x1f\x8b")):
		return gzip.NewReader(buf)
	case bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd")):
		// With a concurrency of 1 the reader starts no goroutine, so it needs no Close.
		return zstd.NewReader(buf, zstd.WithDecoderConcurrency(1))
	case bytes.HasPrefix(head, []byte("\xfd7zXZ\x00")):
		return xz.NewReader(buf)
	case bytes.HasPrefix(head, []byte("BZh")) && bytes.HasSuffix(head, []byte("1AY&SY")):
		return bzip2.NewReader(buf), nil
	}
	return buf, nil
}
