package unpack

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"strconv"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// onRead is an empty reader that calls a function.
type onRead func()

func (f onRead) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestTarsThatAreUnpackedAtOnceShareTheirMemory(t *testing.T) {
	pool := &memoryPool{size: 42_000} // One tar alone has room for just over 100 folders.
	isRefused := func(folders int, beforeEnd onRead) bool {
		var entries bytes.Buffer
		w := tar.NewWriter(&entries)
		for i := range folders {
			h := &tar.Header{Typeflag: tar.TypeDir, Name: strconv.Itoa(i), Mode: 0o755, Uid: os.Getuid(), Gid: os.Getgid()}
			if err := w.WriteHeader(h); err != nil {
				t.Fatal(err)
			}
		}
		root, err := os.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer root.Close()
		err = tarWithin(t.Context(), root, io.MultiReader(&entries, beforeEnd, bytes.NewReader(make([]byte, 1024))), pool)
		return actor.CodeOf(err) == actor.Overloaded
	}
	var large, small bool
	first := isRefused(100, func() {
		large = isRefused(100, func() {})
		small = isRefused(40, func() {})
	})
	if first || !large || small {
		t.Errorf("refused: the first tar %v, a large one beside it %v, a small one beside it %v", first, large, small)
	}
	if used := pool.used.Load(); used != 0 {
		t.Errorf("%d bytes were never given back", used)
	}
}
