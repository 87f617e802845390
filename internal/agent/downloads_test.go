package agent

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/skip"
)

func TestADownloadGoesOnOnlyWhileItsBytesAreThere(t *testing.T) {
	const size = 2 * protocol.KeptAbove
	old := strings.Repeat("o", size)
	for change, content := range map[string]string{
		"appended to":           old + "more",
		"cut short":             old[:size/2],
		"rewritten":             strings.Repeat("n", size),
		"rewritten, and longer": strings.Repeat("n", size+1),
		"changed in its middle": old[:size/2] + "n" + old[size/2+1:],
	} {
		a := New("", "")
		path := filepath.Join(t.TempDir(), "file")
		check(t, os.WriteFile(path, []byte(old), 0o600))
		check(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		req := httptest.NewRequest(http.MethodGet, "/files?path="+path, nil)
		req.Header.Set(protocol.HeaderDownload, "name")
		first, rest := httptest.NewRecorder(), httptest.NewRecorder()
		a.ServeHTTP(first, req)

		check(t, os.WriteFile(path, []byte(content), 0o600))
		req.Header.Set("Range", "bytes=10-")
		req.Header.Set("If-Range", first.Header().Get("ETag"))
		a.ServeHTTP(rest, req)
		goesOn := rest.Code == http.StatusPartialContent
		if goesOn != (change == "appended to") || goesOn && rest.Body.String() != old[10:] {
			t.Errorf("the rest of a file that was %s got %d, with %d bytes", change, rest.Code, rest.Body.Len())
		}
		a.downloads.forget("name")
	}
}

// interruptedClient calls interrupt when it gets the first bytes of an answer.
type interruptedClient struct {
	*httptest.ResponseRecorder
	interrupt func()
}

func (c interruptedClient) Write(p []byte) (int, error) {
	if c.Body.Len() == 0 {
		c.interrupt()
	}
	return c.ResponseRecorder.Write(p)
}

func TestADownloadEndsWellOnlyIfNoProgramHasChangedWhatItRead(t *testing.T) {
	const size = 2 * protocol.KeptAbove
	old := strings.Repeat("o", size)
	twoPlaces := old[:5000] + "n" + old[5001:size-5001] + "n" + old[size-5000:]
	for change, content := range map[string]string{
		"appended to":         old + "more",
		"saved as it was":     old,
		"rewritten":           strings.Repeat("n", size),
		"changed, and longer": twoPlaces + "more",
	} {
		for _, ranges := range []string{"", fmt.Sprint("bytes=10-", size-10), "bytes=0-9,20-"} {
			a := New("", "")
			path := filepath.Join(t.TempDir(), "file")
			check(t, os.WriteFile(path, []byte(old), 0o600))
			check(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
			req := httptest.NewRequest(http.MethodGet, "/files?path="+path, nil)
			req.Header.Set(protocol.HeaderDownload, "name")
			req.Header.Set("Range", ranges)
			first := lateClient{httptest.NewRecorder(), sync.OnceFunc(func() {
				// The file is not emptied first, since several ranges are read by a goroutine, which could find it so.
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				check(t, err)
				defer f.Close()
				_, err = f.WriteString(content)
				check(t, err)
			})}
			a.ServeHTTP(first, req)
			whole := fmt.Sprint(first.Body.Len()) == first.Header().Get("Content-Length")

			req.Header.Set("Range", "bytes=-1")
			req.Header.Set("If-Range", first.Header().Get("ETag"))
			rest := httptest.NewRecorder()
			a.ServeHTTP(rest, req)
			if whole != strings.HasPrefix(content, old) || !whole && rest.Code == http.StatusPartialContent {
				t.Errorf("of a file that was %s, the download of %q was whole: %v, and its rest got %d", change, ranges, whole, rest.Code)
			}
			a.downloads.forget("name")
		}
	}
}

// lateClient calls interrupt whenever it gets more, once it has 10,000 bytes.
type lateClient interruptedClient

func (c lateClient) Write(p []byte) (int, error) {
	if c.Body.Len() >= 10_000 {
		c.interrupt()
	}
	return c.ResponseRecorder.Write(p)
}

// mountedFile makes an empty file that is a mount point, so that an upload overwrites it.
func mountedFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, nil, 0o600))
	mount(t, path, path, "", unix.MS_BIND)
	return path
}

func mount(t *testing.T, source, target, kind string, flags uintptr) {
	if os.Getuid() != 0 {
		skip.Loudly(t, "a mount needs root")
	}
	check(t, unix.Mount(source, target, kind, flags, ""))
	t.Cleanup(func() { _ = unix.Unmount(target, unix.MNT_DETACH) })
}

func TestADownloadNeverMixesTwoUploads(t *testing.T) {
	t.Run("of a file that is replaced", func(t *testing.T) { downloadDuringUpload(t, filepath.Join(t.TempDir(), "file")) })
	t.Run("of a file that is overwritten", func(t *testing.T) { downloadDuringUpload(t, mountedFile(t)) })
}

func downloadDuringUpload(t *testing.T, path string) {
	const size = 1 << 20
	a := New("", "")
	a.uploads.folder = t.TempDir()
	target := "/files?path=" + path + asMe()
	upload := func(letter string) {
		answer := httptest.NewRecorder()
		a.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, target, strings.NewReader(strings.Repeat(letter, size))))
		if answer.Code != http.StatusOK {
			t.Fatalf("an upload got %d: %s", answer.Code, answer.Body)
		}
	}
	upload("a")
	first := interruptedClient{httptest.NewRecorder(), func() { upload("b") }}
	a.ServeHTTP(first, httptest.NewRequest(http.MethodGet, target, nil))
	if got := first.Body.String(); strings.Contains(got, "b") {
		t.Errorf("a download has %d bytes of the old file, and %d of the new", strings.Count(got, "a"), strings.Count(got, "b"))
	}
	second := httptest.NewRecorder()
	a.ServeHTTP(second, httptest.NewRequest(http.MethodGet, target, nil))
	if second.Body.String() != strings.Repeat("b", size) {
		t.Errorf("the next download has %d bytes, and is not the new file", second.Body.Len())
	}
}

// signalingReader calls signal, and has no bytes.
type signalingReader struct{ signal func() }

func (r signalingReader) Read([]byte) (int, error) {
	r.signal()
	return 0, io.EOF
}

// copyIntoPlace takes the last step of an upload of two halves to a new path, and calls between once the file has the first.
func copyIntoPlace(t *testing.T, a *Agent, path, half string, between func()) {
	file, info, err := openFile(path, os.O_WRONLY|os.O_CREATE)
	check(t, err)
	defer file.Close()
	content := io.MultiReader(strings.NewReader(half), signalingReader{between}, strings.NewReader(half))
	check(t, a.transfers.overwrite(info, func() error { return copyAt(file, 0, content) }))
}

// awaitTransfers returns once so many transfers are using a file, or waiting for it.
func awaitTransfers(a *Agent, want int) {
	users := func() (n int) {
		a.transfers.mu.Lock()
		defer a.transfers.mu.Unlock()
		for _, file := range a.transfers.files {
			n += file.users
		}
		return n
	}
	for users() < want {
		time.Sleep(time.Millisecond)
	}
}

func TestADownloadThatBeginsDuringAnUploadGetsAllOfIt(t *testing.T) {
	half := strings.Repeat("a", 2*protocol.KeptAbove+64<<10)
	a := New("", "")
	a.uploads.folder = t.TempDir()
	path := filepath.Join(t.TempDir(), "file")
	target := "/files?path=" + path + asMe()
	answer := httptest.NewRecorder()
	var downloading sync.WaitGroup
	beginDownload := func() {
		req := httptest.NewRequest(http.MethodGet, target, nil)
		req.Header.Set(protocol.HeaderDownload, "name")
		downloading.Go(func() { a.ServeHTTP(answer, req) })
		awaitTransfers(a, 2)
	}
	copyIntoPlace(t, a, path, half, beginDownload)
	downloading.Wait()
	a.downloads.forget("name")
	if answer.Body.Len() != 2*len(half) {
		t.Errorf("the download has the status %d, and %d of %d bytes", answer.Code, answer.Body.Len(), 2*len(half))
	}
}

// The second upload opens the file when the first has written half of it, and waits for the rest.
func TestAnUploadThatWaitsForAnotherKeepsNoneOfItsBytes(t *testing.T) {
	half := strings.Repeat("a", 64<<10)
	want := strings.Repeat("b", len(half)+1)
	a := New("", "")
	a.uploads.folder = t.TempDir()
	path := mountedFile(t)
	upload := func(body io.Reader) {
		a.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/files?username=root&path="+path, body))
	}
	var second sync.WaitGroup
	beginSecond := func() {
		second.Go(func() { upload(strings.NewReader(want)) })
		awaitTransfers(a, 2)
	}
	copyIntoPlace(t, a, path, half, beginSecond)
	second.Wait()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("the file has %d bytes, and the last upload had %d (%v)", len(got), len(want), err)
	}
}

// A store through a mapping changes neither a file's size nor its times.
func TestADownloadSeesAChangeThatNoTimeShows(t *testing.T) {
	for _, size := range []int{protocol.KeptAbove / 2, 2 * protocol.KeptAbove} {
		for _, isResumed := range []bool{false, true} {
			a := New("", "")
			path := filepath.Join(t.TempDir(), "file")
			old := strings.Repeat("o", size)
			write := func(content string) {
				f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
				check(t, err)
				defer f.Close()
				_, err = f.WriteString(content)
				check(t, err)
				check(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
			}
			write(old)
			change := sync.OnceFunc(func() { write(old[:5000] + strings.Repeat("n", size-10_000) + old[:5000]) })

			// This client resumes after each cut, until it has the file or is told of another version.
			var got, version string
			for len(got) < size {
				req := httptest.NewRequest(http.MethodGet, "/files?path="+path, nil)
				req.Header.Set(protocol.HeaderDownload, "name")
				req.Header.Set("Range", fmt.Sprintf("bytes=%d-", len(got)))
				if isResumed && got == "" {
					req.Header.Set("Range", "bytes=0-7999")
				}
				answer := lateClient{httptest.NewRecorder(), change}
				a.ServeHTTP(answer, req)
				change()
				if got != "" && answer.Header().Get("ETag") != version {
					break
				}
				version = answer.Header().Get("ETag")
				got += answer.Body.String()
			}
			if len(got) == size && got != old {
				t.Errorf("a download of %d bytes, of which it is %v that it was resumed, has ended well with a mixture", size, isResumed)
			}
			a.downloads.forget("name")
		}
	}
}
