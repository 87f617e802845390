package pagecache

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestReadPastTakesAnyRange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if _, err := ReadPast(path, 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
	for _, size := range []int{0, 1, 2 * sector, 2*sector + 512, 3*sector - 1} {
		content := make([]byte, size)
		rand.Read(content)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		edges := []int{0, 1, sector - 1, sector, sector + 1, size, size + 1, 4 * sector}
		for _, off := range edges {
			for _, end := range edges {
				if end <= off {
					continue
				}
				got, err := ReadPast(path, off, end-off)
				if end > size && err != io.EOF || end <= size && (err != nil || !bytes.Equal(got, content[off:end])) {
					t.Errorf("bytes %d to %d of %d: got %d, and %v", off, end, size, len(got), err)
				}
			}
		}
	}
}
