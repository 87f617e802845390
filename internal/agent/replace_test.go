package agent

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProgramNeverReadsAPartOfAnUpload(t *testing.T) {
	otherFileSystem, err := os.MkdirTemp("/dev/shm", "upload-test-")
	check(t, err)
	defer os.RemoveAll(otherFileSystem)
	for _, dir := range []string{t.TempDir(), otherFileSystem} {
		for _, size := range []int{2, 20_000, 1 << 20} {
			a := New("", "")
			a.uploads.folder = t.TempDir()
			path := filepath.Join(dir, "file")
			old := strings.Repeat("o", size)
			check(t, os.WriteFile(path, []byte(old), 0o600))
			check(t, os.Chmod(path, 0o751))
			hasAttribute := unix.Setxattr(path, "user.mine", []byte("kept"), 0) == nil
			reader, err := os.Open(path)
			check(t, err)
			defer reader.Close()

			if !uploadTo(a, path, "", strings.NewReader(strings.Repeat("n", size))) {
				t.Fatalf("an upload of %d bytes to %s was refused", size, dir)
			}
			if got, _ := io.ReadAll(reader); string(got) != old {
				t.Errorf("a program that had opened the old file read %d bytes of the new", strings.Count(string(got), "n"))
			}
			got, _ := os.ReadFile(path)
			info, err := os.Stat(path)
			check(t, err)
			if _, lost := unix.Getxattr(path, "user.mine", nil); hasAttribute && lost != nil || info.Mode() != 0o751 {
				t.Errorf("the mode is %v, and the attribute gives %v", info.Mode(), lost)
			}
			if files, _ := os.ReadDir(dir); len(files) != 1 || string(got) != strings.Repeat("n", size) {
				t.Errorf("the folder has %v, and the file %.9q", files, got)
			}
		}
	}
}

func TestAnUploadToALinkThatLeadsNowhereMakesItsTarget(t *testing.T) {
	a := New("", "")
	a.uploads.folder = t.TempDir()
	dir := t.TempDir()
	check(t, os.Symlink("target", dir+"/link"))
	uploadTo(a, dir+"/link", "", strings.NewReader("new"))
	if got, err := os.ReadFile(dir + "/target"); string(got) != "new" {
		t.Errorf("the target has %q: %v", got, err)
	}
}
