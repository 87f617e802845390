package agent

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/skip"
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

func TestAnUploadToAHardLinkIsWhole(t *testing.T) {
	a := New("", "")
	a.uploads.folder = t.TempDir()
	dir := t.TempDir()
	names := []string{dir + "/a/b/file", dir + "/a/b/beside", dir + "/a/b/c/below", dir + "/far/d/away"}
	for i, name := range names {
		check(t, os.MkdirAll(filepath.Dir(name), 0o755))
		if i == 0 {
			check(t, os.WriteFile(name, []byte("old"), 0o600))
		} else {
			check(t, os.Link(names[0], name))
		}
	}
	check(t, os.Symlink("a/b", dir+"/way"))
	reader, err := os.Open(names[3])
	check(t, err)
	defer reader.Close()

	if !uploadTo(a, dir+"/way/file", "", strings.NewReader("new")) {
		t.Fatal("the upload was refused")
	}
	if got, _ := io.ReadAll(reader); string(got) != "old" {
		t.Errorf("a program that had opened the old file read %q", got)
	}
	for _, name := range names {
		var info unix.Stat_t
		check(t, unix.Stat(name, &info))
		if got, _ := os.ReadFile(name); string(got) != "new" || int(info.Nlink) != len(names) {
			t.Errorf("%s has %q, and %d names", name, got, info.Nlink)
		}
	}
}

func TestOnlyAnUploadThroughE2BTakesAFileFromItsOwner(t *testing.T) {
	if os.Getuid() != 0 {
		skip.Loudly(t, "the guest agent needs root")
	}
	for sandbox, want := range map[string]string{"": "7:8 4755", "box": "0:0 755"} {
		a := New("", "")
		a.uploads.folder = t.TempDir()
		path := filepath.Join(t.TempDir(), "file")
		check(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Chown(path, 7, 8), unix.Chmod(path, 0o4755)))
		req := httptest.NewRequest(http.MethodPost, "/files?username=root&path="+path, strings.NewReader("new"))
		req.Header.Set(protocol.HeaderSandbox, sandbox)
		a.ServeHTTP(httptest.NewRecorder(), req)
		var info unix.Stat_t
		check(t, unix.Stat(path, &info))
		if got := fmt.Sprintf("%d:%d %o", info.Uid, info.Gid, info.Mode&0o7777); got != want || info.Size != 3 {
			t.Errorf("in the sandbox %q, the file has %d bytes and %s, want %s", sandbox, info.Size, got, want)
		}
	}
}

func TestAnUploadChangesNothingIfAHardLinkIsNotFound(t *testing.T) {
	a := New("", "")
	a.uploads.folder = t.TempDir()
	dir := t.TempDir()
	mount(t, "none", dir, "tmpfs", 0) // The search stays within one file system.
	check(t, errors.Join(os.WriteFile(dir+"/file", []byte("old"), 0o600), os.Mkdir(dir+"/hidden", 0o700)))
	check(t, os.Link(dir+"/file", dir+"/hidden/link"))
	mount(t, "none", dir+"/hidden", "tmpfs", 0)
	reader, err := os.Open(dir + "/file")
	check(t, err)
	defer reader.Close()

	answer := httptest.NewRecorder()
	a.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/files?path="+dir+"/file", strings.NewReader("new")))
	read, err := io.ReadAll(reader)
	check(t, err)
	named, err := os.ReadFile(dir + "/file")
	check(t, err)
	if answer.Code != http.StatusConflict || string(read) != "old" || string(named) != "old" {
		t.Errorf("the upload got %d, a program that had the file open read %q, and its name has %q", answer.Code, read, named)
	}
}
