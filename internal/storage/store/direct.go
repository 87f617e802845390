package store

import (
	"context"
	"os"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// DirectSlack is how much longer than the bytes that it asks for the buffer of a ReadInto must be.
const DirectSlack = 8 << 10

// DirectReader is a Store that can read into its caller's buffer, which is how a sweep reads.
type DirectReader interface {
	// ReadInto returns what seem to be n bytes of a pack from off, as a part of buf, which begins at a page.
	// The caller must check them, and learns nothing from an error. ReadInto does not touch buf after it has returned,
	// so it may outlast ctx.
	ReadInto(ctx context.Context, id actor.PackID, off, n int, buf []byte) ([]byte, error)
}

// ReadInto implements DirectReader.
func (f *Folder) ReadInto(_ context.Context, id actor.PackID, off, n int, buf []byte) ([]byte, error) {
	return pagecache.ReadInto(func(flags int) (*os.File, error) { return f.root.open(fileOf(id), flags) }, buf, off, n)
}
