package seaweed

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// longIndex is one volume's share of a million packs. Key 7 has been deleted, and a row is half written.
func longIndex(t testing.TB) (idx file, size int64) {
	var rows []row
	for i := range 8192 {
		rows = append(rows, row{Key(i + 1), int64(i+1) * 8, 100})
	}
	data := append(encodeRows(append(rows, row{7, 8, -1})), 1, 2, 3)
	path := filepath.Join(t.TempDir(), "1.idx")
	err := os.WriteFile(path, data, 0o600)
	idx, openErr := openFile(path, true)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(idx.close)
	return idx, int64(len(data))
}

func TestLastRow(t *testing.T) {
	idx, size := longIndex(t)
	for key := Key(1); key <= 8193; key++ {
		r, err := lastRow(idx, size, key)
		if gone := key == 7 || key == 8193; err != nil || r.deleted() != gone || !gone && r.offset != int64(key)*8 {
			t.Fatalf("key %d: %+v, %v", key, r, err)
		}
	}
}

func BenchmarkLastRow(b *testing.B) {
	idx, size := longIndex(b)
	for b.Loop() {
		lastRow(idx, size, 1)
	}
}
