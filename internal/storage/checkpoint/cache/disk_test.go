package cache

import (
	"log/slog"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

func TestAClosedCacheWritesNothing(t *testing.T) {
	dir := t.TempDir()
	d := OpenDisk(dir, 1<<20, new(pagecache.Budget), slog.New(slog.DiscardHandler))
	file := d.File(actor.PackID{N: 1})
	d.Close()
	file.Write(0, []byte("what a late fetch has brought"))
	if files, err := os.ReadDir(dir); len(files) > 0 || err != nil {
		t.Errorf("the folder has %v: %v", files, err)
	}
}
