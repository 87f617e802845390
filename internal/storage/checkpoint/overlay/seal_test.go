package overlay

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/internal/support/pagecache"
)

func TestSpilledPagesAreNotInTheClear(t *testing.T) {
	const size = 1 << 20
	pool := &Pool{Dir: t.TempDir(), Warm: &pagecache.Budget{Limit: 2 * size}, Yield: func(int64) {}, Log: storetest.Log(t)}
	holder := pool.NewHolder()
	defer holder.Close()
	secret := make([]byte, size)
	rand.Read(secret)
	holder.Hold(t.Context(), bytes.Clone(secret))

	spilled, err := io.ReadAll(io.NewSectionReader(holder.file, 0, 4*size))
	storetest.Must(t, err)
	if len(spilled) < size {
		t.Fatalf("only %d bytes have spilled", len(spilled))
	}
	for at := 100; at < size; at += pageSize {
		if bytes.Contains(spilled, secret[at:at+16]) {
			t.Fatalf("the file shows page %d", at/pageSize)
		}
	}
}
