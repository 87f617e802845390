// Package volumetest has a Device in RAM, for tests that mount volumes.
package volumetest

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// Disk is a volume.Device. The zero Disk is empty.
type Disk struct {
	mu     sync.Mutex
	pages  map[int64][]byte // pages is guarded by mu. A page is replaced, never changed.
	counts Counts           // counts is guarded by mu.
}

// Counts says how a Disk has been used.
type Counts struct{ Reads, BytesRead, BytesWritten, Discards int64 }

// ReadAt implements volume.Device.
func (d *Disk) ReadAt(p []byte, off int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts.Reads++
	d.counts.BytesRead += int64(len(p))
	clear(p)
	for i := 0; i < len(p); i += actor.PageSize {
		copy(p[i:], d.pages[off+int64(i)])
	}
	return nil
}

// WriteAt implements volume.Device.
func (d *Disk) WriteAt(p []byte, off int64) error {
	p = bytes.Clone(p)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts.BytesWritten += int64(len(p))
	if d.pages == nil {
		d.pages = map[int64][]byte{}
	}
	for i := 0; i < len(p); i += actor.PageSize {
		d.pages[off+int64(i)] = p[i : i+actor.PageSize]
	}
	return nil
}

// Discard implements volume.Device.
func (d *Disk) Discard(off, n int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts.Discards++
	for at := off; at < off+n; at += actor.PageSize {
		delete(d.pages, at)
	}
	return nil
}

// Clone returns a copy, with its counts at zero.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{pages: maps.Clone(d.pages)}
}

// Counts returns the use so far.
func (d *Disk) Counts() Counts {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.counts
}

// Stored returns the bytes that have been written and not discarded.
func (d *Disk) Stored() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(len(d.pages)) * actor.PageSize
}

// Blocks lists, in no order, the blocks that have been written and not discarded.
func (d *Disk) Blocks() (blocks []uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for off := range d.pages {
		blocks = append(blocks, uint32(off/actor.PageSize))
	}
	return blocks
}

// Fsck fails the test unless e2fsck finds nothing wrong with the image.
func (d *Disk) Fsck(t testing.TB, size int64) {
	t.Helper()
	f, err := os.Create(filepath.Join(t.TempDir(), "image"))
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(f.Name())
	defer f.Close()
	for off, page := range d.Clone().pages {
		if _, err := f.WriteAt(page, off); err != nil {
			t.Fatal(err)
		}
	}
	if err := f.Truncate(size); err != nil {
		t.Fatal(err)
	}
	// The first run does what a mount would: it replays the journal, and frees orphans.
	for _, mode := range []string{"-pEjournal_only", "-fn"} {
		if out, err := exec.Command("/sbin/e2fsck", mode, f.Name()).CombinedOutput(); err != nil {
			t.Fatalf("e2fsck %s: %v\n%s", mode, err, out)
		}
	}
}
