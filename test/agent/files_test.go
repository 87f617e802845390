package agent

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// raw makes a call in plain HTTP. header is names and values.
func (b *box) raw(method, path, body string, header ...string) *client.Response {
	b.t.Helper()
	h := http.Header{"Torpor-Port": {"49983"}, "Torpor-Wait": {patience.String()}, "Content-Type": {"application/json"}}
	for i := 0; i < len(header); i += 2 {
		h.Set(header[i], header[i+1])
	}
	resp, err := b.API.Call(b.ctx, b.Actor, method, path, h, []byte(body))
	rig.Check(b.t, err)
	rig.Check(b.t, resp.Err())
	return resp
}

func TestFiles(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	var form, zipped bytes.Buffer
	parts := multipart.NewWriter(&form)
	for _, name := range []string{"a/b/one", "/tmp/two é"} {
		w, _ := parts.CreateFormFile("file", name)
		io.WriteString(w, "in "+name)
	}
	parts.Close()
	uploaded := b.raw("POST", "files", form.String(), "Content-Type", parts.FormDataContentType(), "X-Metadata-Kind", "test")
	rig.Equal(t, "a form", string(uploaded.Body),
		`[{"name":"one","type":"file","path":"/home/user/a/b/one","metadata":{"kind":"test"}},`+
			`{"name":"two é","type":"file","path":"/tmp/two é","metadata":{"kind":"test"}}]`)
	z := gzip.NewWriter(&zipped)
	io.WriteString(z, "0123456789")
	z.Close()
	b.raw("POST", "files?path=/tmp/digits&username=root", zipped.String(), "Content-Encoding", "gzip")
	b.sh(`ln -s b a/link; mkfifo fifo; touch empty`)
	b.move()

	rig.Equal(t, "owners", b.sh(`stat -c %U a a/b/one /tmp/digits`), "user\nuser\nroot")
	rig.Equal(t, "a range", string(b.raw("GET", "files?path=/tmp/digits", "", "Range", "bytes=2-4").Body), "234")
	unzipped, err := gzip.NewReader(bytes.NewReader(b.raw("GET", "files?path=~/a/b/one", "", "Accept-Encoding", "gzip").Body))
	rig.Check(t, err)
	text, err := io.ReadAll(unzipped)
	rig.Equal(t, "compressed", fmt.Sprint(string(text), err), "in a/b/one<nil>")
	rig.Equal(t, "an empty file's length", b.raw("GET", "files?path=empty", "").Header.Get("Content-Length"), "0")
	for call, want := range map[string]int{
		"GET files?path=gone": 404, "GET files?path=a": 400, "GET files?path=fifo": 400, "POST files?path=fifo": 400, "POST files": 400,
		"GET files?path=empty&username=stranger": 401, "POST files?path=empty&offset=5": 400,
		"POST files?path=empty/below": 400, "GET health": 204,
	} {
		method, path, _ := strings.Cut(call, " ")
		rig.Equal(t, call, b.raw(method, path, "").Status, want)
	}

	e, err := b.Stat(b.ctx, "a/b/one")
	rig.Check(t, err)
	rig.Equal(t, "an entry", fmt.Sprintln(e.Type, e.Size, e.Permissions, e.Owner, e.Group, e.Metadata),
		"FILE_TYPE_FILE 10 -rw-r--r-- user user map[kind:test]\n")
	rig.Check(t, b.WriteFile(b.ctx, "a/b/one", strings.NewReader("new")))
	rig.Check(t, b.MakeDir(b.ctx, "a/c/d/e"))
	rig.Check(t, b.Move(b.ctx, "a/b/one", "a/f/one"))
	rig.Check(t, b.Remove(b.ctx, "a/b"))
	rig.Equal(t, "a move of nothing", codeOf(b.Move(b.ctx, "gone", "a/g/gone")), "not_found")
	rig.Equal(t, "a removal of no path", codeOf(b.Remove(b.ctx, "")), "invalid_argument")
	list, err := b.List(b.ctx, "a", 2)
	rig.Check(t, err)
	var listed []string
	for _, e := range list {
		listed = append(listed, fmt.Sprint(strings.TrimPrefix(e.Path, "/home/user/a/"), ">", e.SymlinkTarget, len(e.Metadata)))
	}
	rig.Equal(t, "the list", fmt.Sprint(listed), "[c>0 c/d>0 f>0 f/one>0 link>/home/user/a/b0]")

	rig.Equal(t, "init", b.raw("POST", "init", `{"envVars": {"A": "b"}, "defaultUser": "root", "defaultWorkdir": "/tmp"}`).Status, 204)
	rig.Equal(t, "the defaults", b.sh(`echo $A $USER $PWD`), "b root /tmp")
	b.sh(`while [ $SECONDS -lt 2 ]; do :; done`)
	var metrics map[string]float64
	rig.Check(t, json.Unmarshal(b.raw("GET", "metrics", "").Body, &metrics))
	for _, name := range []string{"cpu_count", "cpu_used_pct", "mem_used", "mem_total", "disk_used", "disk_total"} {
		rig.Equal(t, name+" is above zero", metrics[name] > 0, true)
	}
}

func TestAFileLargerThanARequestGoesBothWaysAcrossMoves(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	data := bytes.Repeat([]byte(rand.Text()), 70<<20/26)
	rig.Check(t, b.WriteFile(b.ctx, "large", io.TeeReader(bytes.NewReader(data), &mover{box: b, every: 40 << 20})))
	sum := sha256.New()
	rig.Check(t, b.ReadFile(b.ctx, "large", io.MultiWriter(sum, &mover{box: b, every: 25 << 20})))
	rig.Equal(t, "the sum", [32]byte(sum.Sum(nil)), sha256.Sum256(data))
}

func TestWatchesMissNothingAcrossMoves(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir -p w/old`)
	w, err := b.Watch(b.ctx, "w", true)
	rig.Check(t, err)
	defer w.Close()
	watcher := string(b.raw("POST", "filesystem.Filesystem/CreateWatcher", `{"path": "w", "includeEntry": true}`).Body)
	// Each step waits for its last change, but is made while the stream is cut.
	step := func(script, want string) {
		t.Helper()
		b.move()
		b.sh("cd w; " + script)
		var got []string
		for range strings.Split(want, ", ") {
			change, err := w.Next()
			rig.Check(t, err)
			got = append(got, strings.TrimPrefix(change.Type, "EVENT_TYPE_")+" "+change.Name)
		}
		rig.Equal(t, script, strings.Join(got, ", "), want)
	}
	step(`echo >>old/a; chmod 600 old/a; mkdir -p new/b/c`, "CREATE old/a, WRITE old/a, CHMOD old/a, CREATE new, CREATE new/b, CREATE new/b/c")
	step(`mkdir new/b/c/d; mv old moved`, "CREATE new/b/c/d, RENAME old, CREATE moved")
	step(`echo >>moved/a; mv moved/a moved/b; mkdir last`, "WRITE moved/a, RENAME moved/a, CREATE moved/b, CREATE last")
	step(`rm moved/b; rmdir new/b/c/d`, "REMOVE moved/b, REMOVE new/b/c/d")

	var polled []string
	poll.Until(func() bool {
		var answer struct {
			Events []struct {
				Name  string
				Entry struct{ Path string }
			}
		}
		rig.Check(t, json.Unmarshal(b.raw("POST", "filesystem.Filesystem/GetWatcherEvents", watcher).Body, &answer))
		for _, e := range answer.Events {
			polled = append(polled, e.Name+":"+e.Entry.Path)
		}
		return len(polled) >= 4
	})
	rig.Equal(t, "polled", fmt.Sprint(polled), "[new:/home/user/w/new old: moved:/home/user/w/moved last:/home/user/w/last]")
	rig.Equal(t, "a removal", b.raw("POST", "filesystem.Filesystem/RemoveWatcher", watcher).Status, 200)
	rig.Equal(t, "a poll after it", b.raw("POST", "filesystem.Filesystem/GetWatcherEvents", watcher).Status, 404)
}
