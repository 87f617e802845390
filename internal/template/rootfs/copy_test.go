package rootfs

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACopyLosesNothing(t *testing.T) {
	root, src := t.TempDir(), t.TempDir()
	file := filepath.Join(src, "data")
	for _, err := range []error{os.MkdirAll(root+"/srv/data", 0o755), os.Symlink("srv", root+"/link"), os.WriteFile(file, nil, 0o644)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	var out bytes.Buffer
	if err := write(&out, folder(root), nil, []copyRule{{src: file, dst: "/tmp"}}); err != nil {
		t.Fatal(err)
	}
	var last string
	for r := tar.NewReader(&out); ; {
		h, err := r.Next()
		if err != nil {
			break
		}
		last = h.Name
	}
	if last != "tmp/data" {
		t.Errorf("a file that was copied to /tmp became %q", last)
	}
	err := write(&out, folder(root), nil, []copyRule{{src: src, dst: "/link", isFolder: true}})
	if err == nil || !strings.Contains(err.Error(), "would replace the folder") {
		t.Errorf("a copy of a file over a folder gave %v", err)
	}
}
