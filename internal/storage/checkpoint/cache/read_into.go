package cache

import (
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// ReadInto is Read for a sweep, with the rules of store.DirectReader.
// It adds nothing to the page cache, and waits for as long as the disk takes.
func (d *Disk) ReadInto(id actor.PackID, off, n int, buf []byte) ([]byte, error) {
	d.mu.Lock()
	d.files.Get(id) // This counts as a use.
	d.mu.Unlock()
	return pagecache.ReadWarmInto(d.path(id), buf, off, n)
}
