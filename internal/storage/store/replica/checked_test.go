package replica_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// A server that read the whole pack would find the damage at its end. So this test fails without our patch to SeaweedFS.
func TestAServerReadsOnlyTheRangesThatTheCallerChecks(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	c := NewCluster(t, 1)
	st := c.Store("")
	id := NewID()
	pack := Pack(id, size)
	Must(t, c.Servers[0].Put(t.Context(), id, pack))
	Rot(t, c.Servers[0].File(seaweed.PlaceOf(id).Volume, ".dat"), id, size-1)

	gather := func(ranges ...store.Range) error {
		var want []byte
		for _, r := range ranges {
			want = slices.Concat(want, pack[r.Off:][:r.N])
		}
		_, err := st.Gather(t.Context(), id, ranges, func(got []byte) error {
			if !bytes.Equal(got, want) {
				return actor.ErrDamaged
			}
			return nil
		})
		return err
	}
	first := store.Range{Off: 1000, N: 4096}
	middle := store.Range{Off: 300_000, N: 70_000}
	last := store.Range{Off: size - 4096, N: 4096}
	Must(t, gather(first))
	Must(t, gather(first, middle))
	if err := gather(first, last); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("a read of the damaged range: %v", err)
	}
	if _, err := st.Gather(t.Context(), id, []store.Range{first}, nil); !errors.Is(err, actor.ErrDamaged) {
		t.Errorf("a read that only the server checks: %v", err)
	}
}

// BenchmarkFirstRead reads parts of a pack that its server has not served before, and that is not in the page cache.
// That is what a fault or a prefetch does when its actor has left the machines that hold its packs.
func BenchmarkFirstRead(b *testing.B) {
	accept := func([]byte) error { return nil }
	fault := []store.Range{{Off: 1 << 20, N: 64 << 10}}
	var prefetch []store.Range
	for i := range 24 {
		prefetch = append(prefetch, store.Range{Off: (i + 1) * 160 << 10, N: 17 << 10})
	}
	c := NewCluster(b, 1)
	server := c.Servers[0]
	st := c.Store("")
	for _, way := range []struct {
		name   string
		ranges []store.Range
		check  func([]byte) error
	}{
		{"the server checks", fault, nil},
		{"the caller checks", fault, accept},
		{"many ranges", prefetch, accept},
	} {
		b.Run(way.name, func(b *testing.B) {
			var read uint64
			for b.Loop() {
				b.StopTimer()
				id := NewID()
				Must(b, server.Put(b.Context(), id, Pack(id, store.UsualPack)))
				dat, err := os.Open(server.File(seaweed.PlaceOf(id).Volume, ".dat"))
				Must(b, err)
				pagecache.Drop(dat)
				dat.Close()
				before := bytesRead(b, server)
				b.StartTimer()

				_, err = st.Gather(b.Context(), id, way.ranges, way.check)
				Must(b, err)
				read += bytesRead(b, server) - before
			}
			b.ReportMetric(float64(read)/1024/float64(b.N), "disk-KiB/op")
		})
	}
}

// bytesRead returns how much a server has read from its disk.
func bytesRead(t testing.TB, server *Server) uint64 {
	process, err := procfs.NewProc(server.Pid())
	Must(t, err)
	counts, err := process.IO()
	Must(t, err)
	return counts.ReadBytes
}
