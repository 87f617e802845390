package replica_test

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

func TestReadIntoTakesAnyRangeFromFilesOrServers(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	c := NewCluster(t, 3)
	near, far := beside(t, c), c.Store("")
	id := NewID()
	want := Pack(id, size)
	Must(t, far.Put(t.Context(), id, want))
	buf, err := unix.Mmap(-1, 0, len(want)+store.DirectSlack, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	Must(t, err)
	defer unix.Munmap(buf)
	check := func(name string, st *replica.Store) {
		for _, r := range []store.Range{{Off: 0, N: len(want)}, {Off: 4095, N: 2}, {Off: len(want) - 300_001, N: 300_001}} {
			clear(buf)
			got, err := st.ReadInto(t.Context(), id, r.Off, r.N, buf)
			if err != nil || !bytes.Equal(got, want[r.Off:][:r.N]) || !bytes.Contains(buf, got) {
				t.Errorf("%s: %+v gave %d bytes, which are wrong or not in the buffer: %v", name, r, len(got), err)
			}
		}
		if _, err := st.ReadInto(t.Context(), NewID(), 0, 100, buf); err == nil {
			t.Errorf("%s: a pack that does not exist was read", name)
		}
	}
	check("servers", far)
	for _, server := range c.Servers {
		server.Kill()
	}
	check("warm files", near)
	dat, err := pagecache.Open(c.Servers[0].File(seaweed.PlaceOf(id).Volume, ".dat"), unix.O_RDONLY)
	Must(t, err)
	defer dat.Close()
	pagecache.Drop(dat)
	check("cold files", near)
}
