package agent

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFileIsReplacedOnlyByAWholeOne(t *testing.T) {
	for _, size := range []int{10, 100 << 10, maxCopied} {
		for _, link := range []func(string, string) error{os.Symlink, os.Link} {
			dir := t.TempDir()
			a := New("", "")
			a.uploads.folder = filepath.Join(dir, "uploads")
			file, path := filepath.Join(dir, "file"), filepath.Join(dir, "link")
			check(t, os.WriteFile(file, []byte("saved"), 0o700))
			check(t, link(file, path))
			half := strings.Repeat("n", size)
			post := func(query string, body io.Reader, succeeds bool, want string) {
				t.Helper()
				answer := httptest.NewRecorder()
				a.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/files?path="+path+query, body))
				got, _ := os.ReadFile(file)
				if (answer.Code == http.StatusOK) != succeeds || string(got) != want {
					t.Errorf("%s of %d bytes got %s, and the file has %d bytes: %.9s", query, size, answer.Body, len(got), got)
				}
			}
			post("", io.MultiReader(strings.NewReader(half), iotest.ErrReader(io.ErrUnexpectedEOF)), false, "saved")
			post("&upload=a&offset=0", strings.NewReader(half), true, "saved")
			post("&upload=b&offset=0", strings.NewReader("other"), true, "saved")
			last := fmt.Sprint("&upload=a&last=true&offset=", size)
			post(last, strings.NewReader(half), true, half+half)
			post("&upload=b&last=true&offset=5", strings.NewReader("!"), true, "other!")
			post(last, strings.NewReader(half), true, "other!")
			post("&upload=c&last=true&offset=5", strings.NewReader("!"), false, "other!")
			info, err := os.Stat(file)
			check(t, err)
			if left, _ := os.ReadDir(a.uploads.folder); len(left) > 0 || info.Mode() != 0o700 {
				t.Errorf("%v are left, and the mode is %v", left, info.Mode())
			}
		}
	}
}
