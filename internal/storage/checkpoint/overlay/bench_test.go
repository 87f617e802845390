package overlay

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

// BenchmarkSpill spills 256 MiB from four writers, as the kernel does when it writes out a guest's files.
func BenchmarkSpill(b *testing.B) {
	const writers, each, write = 4, 64 << 20, 1 << 20
	pool := &Pool{Dir: b.TempDir(), Warm: &pagecache.Budget{Limit: 1 << 30}, Log: slog.Default()}
	data := bytes.Repeat([]byte{1}, write)
	b.SetBytes(writers * each)
	for b.Loop() {
		h := pool.NewHolder()
		var wg sync.WaitGroup
		for range writers {
			wg.Go(func() {
				for range each / write {
					h.Hold(b.Context(), data)
				}
			})
		}
		wg.Wait()
		h.Close()
	}
}
