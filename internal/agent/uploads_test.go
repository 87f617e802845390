package agent

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/user"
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
	for _, size := range []int{10, 100 << 10, 8 << 20} {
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
				a.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/files?path="+path+query+asMe(), body))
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

// asMe names the user who runs the test, since only root can give a file to another.
func asMe() string {
	me, err := user.Current()
	if err != nil {
		panic(err)
	}
	return "&username=" + me.Username
}

// uploadTo sends one request of an upload, and reports whether it succeeded.
func uploadTo(a *Agent, path, query string, body io.Reader) bool {
	answer := httptest.NewRecorder()
	a.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/files?path="+path+query+asMe(), body))
	return answer.Code == http.StatusOK
}

func TestAnUploadToANewPathIsWholeOrAbsent(t *testing.T) {
	const half = 100 << 10
	theirs := strings.Repeat("t", 3*half)
	for name, c := range map[string]struct {
		rest io.Reader
		want string
	}{
		"whole":  {strings.NewReader(strings.Repeat("n", half)), strings.Repeat("n", 2*half)},
		"broken": {iotest.ErrReader(io.ErrUnexpectedEOF), theirs},
	} {
		t.Run(name, func(t *testing.T) {
			a := New("", "")
			a.uploads.folder = t.TempDir()
			path := filepath.Join(t.TempDir(), "file")
			meanwhile := signalingReader{func() {
				if info, err := os.Stat(path); err == nil {
					t.Errorf("%d bytes of the file can be seen before the rest has come", info.Size())
				}
				check(t, os.WriteFile(path, []byte(theirs), 0o600))
			}}
			uploadTo(a, path, "", io.MultiReader(strings.NewReader(strings.Repeat("n", half)), meanwhile, c.rest))
			if got, err := os.ReadFile(path); string(got) != c.want {
				t.Errorf("the file has %d bytes, %d of them the upload's, want %d: %v", len(got), strings.Count(string(got), "n"), len(c.want), err)
			}
		})
	}
}

func TestAnyPartOfAnUploadCanComeAgain(t *testing.T) {
	type part struct{ query, body string }
	for want, parts := range map[string][]part{
		"first, again": {{"0", "fir"}, {"3", "st,"}, {"0", "fir"}, {"6&last=true", " again"}},
		"shorter":      {{"0", "shor"}, {"4", "t and then long"}, {"4&last=true", "ter"}},
	} {
		a := New("", "")
		a.uploads.folder = t.TempDir()
		path := filepath.Join(t.TempDir(), "file")
		for _, p := range parts {
			if !uploadTo(a, path, "&upload=a&offset="+p.query, strings.NewReader(p.body)) {
				t.Errorf("the part %q was refused", p.body)
			}
		}
		if got, _ := os.ReadFile(path); string(got) != want {
			t.Errorf("the file has %q, want %q", got, want)
		}
	}
}
