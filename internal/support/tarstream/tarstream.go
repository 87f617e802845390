// Package tarstream reads a tar that a user gave us. Unlike archive/tar, it does not mistake a stream that stops between two
// entries for a whole one, and its errors tell the user what to do.
package tarstream

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
)

const blockSize = 512

// XattrPrefix begins the key of a PAX record that holds an extended attribute.
const XattrPrefix = "SCHILY.xattr."

// GNU tar escapes these two characters in an attribute's name, because a record's key ends at an equals sign.
var (
	escapeXattr   = strings.NewReplacer("%", "%25", "=", "%3D")
	unescapeXattr = strings.NewReplacer("%25", "%", "%3D", "=")
)

// XattrKey returns the key of the PAX record for an extended attribute.
func XattrKey(name string) string { return XattrPrefix + escapeXattr.Replace(name) }

// XattrName returns the extended attribute that a PAX record holds, if it holds one.
func XattrName(key string) (string, bool) {
	name, ok := strings.CutPrefix(key, XattrPrefix)
	return unescapeXattr.Replace(name), ok
}

// EssentialFolders are in every template, even if its tar lacks them.
var EssentialFolders = []string{"/dev", "/etc", "/proc", "/sys", "/tmp"}

// Simplify turns the rare kinds of regular file into the usual one, and reports whether h names a file at all.
func Simplify(h *tar.Header) bool {
	if h.Typeflag == tar.TypeGNUSparse || h.Typeflag == tar.TypeCont {
		h.Typeflag = tar.TypeReg
	}
	const volumeLabel = 'V'
	return h.Typeflag != tar.TypeXGlobalHeader && h.Typeflag != volumeLabel
}

// Clean returns an entry's name as an absolute path with no "." or "..".
func Clean(name string) string { return path.Clean("/" + name) }

// IfMissing names a folder entry that only asks for the folder to exist. It
// leaves a folder, or a symlink to one, as it is.
func IfMissing(name string) string { return path.Join(".", Clean(name)) + "/." }

// IsIfMissing reports whether name came from IfMissing.
func IsIfMissing(name string) bool { return strings.HasSuffix(name, "/.") }

// A Budget is the bytes of memory that are left for remembering a tar's entries.
// Without one, a few kilobytes of compressed names could fill a machine.
type Budget int

// Spend charges for one entry, whose names have text bytes. It fails once the budget is used up.
func (b *Budget) Spend(text int) error {
	const overhead = 192
	*b -= Budget(overhead + text)
	if *b < 0 {
		return actor.Errorf(actor.BadRequest, "the root file system has too many names, or too long ones: leave some of its folders out")
	}
	return nil
}

// Reader is like tar.Reader. Its errors, but for io.EOF, are actor.BadRequest.
type Reader struct {
	src     *zeroCounter
	tar     *tar.Reader
	entries int
}

// NewReader reads an uncompressed tar from r.
func NewReader(r io.Reader) *Reader {
	src := &zeroCounter{r: r}
	return &Reader{src: src, tar: tar.NewReader(src)}
}

// Next returns the next entry, or io.EOF after the last.
func (r *Reader) Next() (*tar.Header, error) {
	if _, err := io.Copy(io.Discard, r); err != nil {
		return nil, err
	}
	for {
		r.src.zeros = 0
		h, err := r.tar.Next()
		switch {
		case err == io.EOF:
			return nil, r.finish()
		case err != nil && !errors.Is(err, tar.ErrInsecurePath):
			return nil, r.explain(err)
		case Simplify(h):
			r.entries++
			return h, nil
		}
	}
}

// Read reads the contents of the entry that Next returned.
func (r *Reader) Read(p []byte) (int, error) {
	n, err := r.tar.Read(p)
	if err != nil && err != io.EOF {
		err = r.explain(err)
	}
	return n, err
}

// finish follows the last entry. It returns io.EOF only if the tar was whole.
func (r *Reader) finish() error {
	if r.entries == 0 || r.src.zeros < 2*blockSize {
		return r.explain(io.ErrUnexpectedEOF)
	}
	// A decompressor checks its sum only at its very end.
	if _, err := io.Copy(io.Discard, r.src.r); err != nil {
		return r.explain(err)
	}
	return io.EOF
}

func (r *Reader) explain(err error) error {
	short := errors.Is(err, io.ErrUnexpectedEOF)
	switch {
	case actor.CodeOf(err) == actor.BadRequest: // The source has explained itself.
		return err
	case r.entries == 0 && (short || errors.Is(err, tar.ErrHeader)):
		return actor.Errorf(actor.BadRequest,
			"the root file system is not a tar, or is an empty one: give a folder, or a file made by `tar -C FOLDER -cf FILE .`")
	case short:
		return actor.Errorf(actor.BadRequest, "the tar is truncated after %d entries: make or download it again", r.entries)
	}
	return actor.Errorf(actor.BadRequest, "the tar cannot be read after %d entries (%v): make or download it again", r.entries, err)
}

// zeroCounter counts the zero bytes at the end of what has been read. A whole tar ends in two blocks of them.
type zeroCounter struct {
	r     io.Reader
	zeros int
}

func (t *zeroCounter) Read(p []byte) (int, error) {
	n, err := t.r.Read(p)
	last := p[max(0, n-2*blockSize):n]
	rest := len(bytes.TrimRight(last, "\x00"))
	if rest > 0 {
		t.zeros = 0
	}
	t.zeros += len(last) - rest
	return n, err
}
