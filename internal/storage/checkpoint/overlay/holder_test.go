package overlay

import (
	"bytes"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

func TestSpilledPagesLeaveRoomForTheStore(t *testing.T) {
	const size = 32 << 20
	dir := storetest.SmallDisk(t, size)
	pool := &Pool{Dir: dir, Limit: size / 2, Warm: &pagecache.Budget{Limit: size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()

	// This is more than the RAM and the disk together are meant to hold.
	data := bytes.Repeat([]byte{1}, 1<<20)
	var pages []*Page
	for range (size + pool.Limit) >> 20 {
		pages = append(pages, holder.Hold(t.Context(), data)...)
	}
	disk, err := diskroom.Of(dir)
	storetest.Must(t, err)
	if _, spilled := holder.Bytes(); spilled == 0 || disk.ForPacks() <= 0 {
		t.Errorf("%d bytes have spilled, and the store has room for %d", spilled, disk.ForPacks())
	}
	for _, page := range pages {
		got, err := holder.Read(page)
		if !bytes.Equal(got, data[:pageSize]) {
			t.Fatalf("a page is wrong: %v", err)
		}
	}
}
