package rootfs

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"io"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxWindow bounds the history that a file may have its decoder keep in RAM. It is eight times that of `xz -9`.
const maxWindow = 512 << 20

var errWindow = actor.Errorf(actor.BadRequest, "the file was compressed with a window of more than %d MiB: "+
	"decompress it first (`zstd -d --long=31`, or `xz -d`), or compress it again with the default settings", maxWindow>>20)

// Decompress recognises a compression by its first bytes. It passes anything else on as it is.
func Decompress(r io.Reader) (io.Reader, error) {
	buf := bufio.NewReaderSize(r, 256<<10)
	head, _ := buf.Peek(10) // The next read repeats any error.
	switch {
	case isGzip(head):
		z, err := gzip.NewReader(buf)
		return &gzipMembers{from: buf, member: z}, err
	case isZstd(head):
		// With a concurrency of 1 the reader starts no goroutine, so it needs no Close.
		z, err := zstd.NewReader(buf, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
		return &replacing{&replacing{z, zstd.ErrWindowSizeExceeded, errWindow}, zstd.ErrDecoderSizeExceeded, errWindow}, err
	case bytes.HasPrefix(head, []byte("\xfd7zXZ\x00")):
		z, err := xz.NewReader(buf, maxWindow)
		return &replacing{z, xz.ErrMemlimit, errWindow}, err
	case bytes.HasPrefix(head, []byte("BZh")) && bytes.HasSuffix(head, []byte("1AY&SY")):
		// This error means that a stream was whole, and that the next two bytes begin no other. So there must be two.
		const ended = bzip2.StructuralError("bad magic value in continuation file")
		return &replacing{bzip2.NewReader(io.MultiReader(buf, strings.NewReader("\x00\x00"))), ended, io.EOF}, nil
	}
	return buf, nil
}

func isGzip(head []byte) bool { return bytes.HasPrefix(head, []byte("\x1f\x8b")) }

func isZstd(head []byte) bool {
	isSkippable := len(head) >= 4 && head[0]>>4 == 5 && string(head[1:4]) == "\x2a\x4d\x18"
	return isSkippable || bytes.HasPrefix(head, []byte("\x28\xb5\x2f\xfd"))
}

// replacing is a reader that gives one error in place of another.
type replacing struct {
	from     io.Reader // from is nil once it has given that error.
	old, new error
}

func (r *replacing) Read(p []byte) (int, error) {
	if r.from == nil {
		return 0, r.new
	}
	n, err := r.from.Read(p)
	if errors.Is(err, r.old) {
		r.from = nil
		err = r.new
	}
	return n, err
}

// gzipMembers reads each member of a file. As gzip does, it ignores what follows the last, such as a tape's padding.
type gzipMembers struct {
	from   *bufio.Reader
	member *gzip.Reader
}

func (g *gzipMembers) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		g.member.Multistream(false)
		if n, err = g.member.Read(p); err != io.EOF {
			continue
		}
		if head, unread := g.from.Peek(2); isGzip(head) {
			err = g.member.Reset(g.from)
		} else if unread != nil {
			err = unread
		}
	}
	return n, err
}
