// Package lifecycle has cases from the life of E2B sandboxes, snapshots and templates. It needs root, and `make build rootfs`.
package lifecycle

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// guest keeps a note in a file. /count goes on writing rising numbers there, and streams each once it is written.
const guest = `
import http.server, os, subprocess, time, urllib.parse
def put(text):
    with open('/tmp/new', 'w') as f: f.write(text)
    os.rename('/tmp/new', '/tmp/note')
class H(http.server.BaseHTTPRequestHandler):
    def do_GET(s):
        _, op, arg = (s.path + '/').split('/')[:3]
        if op == 'crash': os._exit(1)
        if op == 'put': put(arg)
        s.send_response(200); s.end_headers()
        if op == 'sh':
            return s.wfile.write(subprocess.run(urllib.parse.unquote(arg) + ' 2>&1', shell=True, stdout=-1).stdout)
        if op == 'count':
            for i in range(1, 3000):
                put(str(i)); s.wfile.write(b'%d\n' % i); time.sleep(.02)
        if os.path.exists('/tmp/note'): s.wfile.write(open('/tmp/note', 'rb').read())
http.server.ThreadingHTTPServer(('127.0.0.1', 8080), H).serve_forever()
`

type cluster struct {
	*rig.Cluster
	t      *testing.T
	router int
}

func start(t *testing.T, nodes int) cluster {
	options := localcluster.Options{Nodes: nodes, Workers: 2, Args: []string{"--node-memory", "2GiB", "--node-cache", "1GiB"}}
	return cluster{rig.Start(t, options), t, 0}
}

func (c cluster) torpor(args ...string) string {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), rig.Program, args...)
	cmd.Env = append(os.Environ(), rig.ClientEnv(c.Info())...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.t.Fatalf("torpor %q: %v\n%s", args, err, out)
	}
	return string(out)
}

func write(t *testing.T, path, text string) string {
	rig.Check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	rig.Check(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// template makes the template "notes", which runs guest.
func (c cluster) template(flags ...string) {
	script := write(c.t, filepath.Join(c.t.TempDir(), "guest.py"), guest)
	args := append([]string{"template", "create", "notes", "--disk", "1GiB", "--copy", script + ":/guest.py"}, flags...)
	c.torpor(append(args, "--", "python3", "/guest.py")...)
}

func (c cluster) open(method, path, body string, header ...string) (*http.Response, error) {
	req, _ := http.NewRequestWithContext(c.t.Context(), method, c.Info().Routers[c.router]+path, strings.NewReader(body))
	req.Header = rig.Header(append(header, "Torpor-Wait: 60s")...)
	if strings.HasPrefix(path, "/v1/") {
		req.Header.Set("Authorization", "Bearer "+c.Info().Token)
	} else {
		req.Header.Set("X-API-Key", c.Info().Token)
	}
	return http.DefaultClient.Do(req)
}

func (c cluster) call(method, path, body string, header ...string) (int, string) {
	resp, err := c.open(method, path, body, header...)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func (c cluster) must(method, path, body string, header ...string) string {
	c.t.Helper()
	status, text := c.call(method, path, body, header...)
	if status/100 != 2 {
		c.t.Fatalf("%s %s: %d %s", method, path, status, text)
	}
	return text
}

func (c cluster) sandbox(template string) string {
	var made struct{ SandboxID string }
	rig.Check(c.t, json.Unmarshal([]byte(c.must("POST", "/sandboxes", `{"timeout":3600,"templateID":"`+template+`"}`)), &made))
	return made.SandboxID
}

func portOf(id string) []string { return []string{"E2b-Sandbox-Id: " + id, "E2b-Sandbox-Port: 8080"} }

func (c cluster) port(id, path string) string { return c.must("GET", path, "", portOf(id)...) }

func (c cluster) sh(id, command string) string {
	return strings.TrimSpace(c.port(id, "/sh/"+url.PathEscape(command)))
}

func TestEveryPauseThatKeepsNoMemorySavesTheFiles(t *testing.T) {
	c := start(t, 1)
	c.template("--rootfs", rig.Rootfs, "--agent")
	control, crashed := c.sandbox("notes"), c.sandbox("notes")
	c.call("GET", "/crash", "", portOf(crashed)...)
	for _, id := range []string{control, crashed} {
		c.port(id, "/put/first")
		c.must("POST", "/sandboxes/"+id+"/pause", `{"memory":false}`)
		c.must("POST", "/sandboxes/"+id+"/connect", `{"timeout":3600}`)
		c.port(id, "/put/second")
		c.must("POST", "/sandboxes/"+id+"/pause", `{"memory":false}`)
		t.Log("after the second pause:", c.must("GET", "/v1/actors/"+id, ""))
	}
	rig.Check(t, c.Restart("node-1")) // This is kill -9.
	rig.Check(t, c.Ready(rig.Context(t, rig.Patience), "node-1"))
	for what, id := range map[string]string{"the control": control, "the sandbox that had crashed once": crashed} {
		c.must("POST", "/sandboxes/"+id+"/connect", `{"timeout":3600}`)
		if got := c.port(id, "/"); got != "second" {
			t.Errorf("%s has %q, though a pause was confirmed after it wrote %q", what, got, "second")
		}
	}
}

func TestASnapshotThatIsAnswered201HoldsWhatCameBeforeTheCall(t *testing.T) {
	c := start(t, 3)
	c.template("--rootfs", rig.Rootfs, "--agent")
	id := c.sandbox("notes")
	stream, err := c.open("GET", "/count", "", portOf(id)...)
	rig.Check(t, err)
	defer stream.Body.Close()
	var seen atomic.Int64
	go func() {
		for n := int64(0); ; seen.Store(n) {
			if _, err := fmt.Fscanln(stream.Body, &n); err != nil {
				return
			}
		}
	}()
	rig.Poller{Every: 10 * time.Millisecond, Limit: rig.Patience}.Until(func() bool { return seen.Load() > 0 })

	// The store is slow for two seconds, so the first call's save is still under way when the second comes, through another router.
	signalStore := func(sig syscall.Signal) {
		for _, p := range c.Info().Role(localcluster.RoleStore) {
			rig.Check(t, p.Signal(sig))
		}
	}
	var before [2]int64
	var status [2]int
	var calls sync.WaitGroup
	signalStore(syscall.SIGSTOP)
	for i := range before {
		before[i] = seen.Load()
		through := cluster{c.Cluster, t, i}
		calls.Go(func() { status[i], _ = through.call("POST", "/sandboxes/"+id+"/snapshots", `{"name":"latest"}`) })
		time.Sleep(time.Second)
	}
	signalStore(syscall.SIGCONT)
	calls.Wait()
	held, err := strconv.ParseInt(c.port(c.sandbox("latest"), "/"), 10, 64)
	rig.Check(t, err)
	t.Logf("writes reported before each call: %v; statuses: %v; the snapshot ends at write %d", before, status, held)
	for i := range before {
		if status[i] == http.StatusCreated && before[i] > held {
			t.Errorf("call %d came after write %d was reported, and got 201, but the snapshot ends at write %d", i+1, before[i], held)
		}
	}
}

func TestASnapshotOfARescuedActorKeepsTheTemplatesCommand(t *testing.T) {
	c := start(t, 1)
	c.template("--rootfs", rig.Rootfs)
	c.torpor("actor", "create", "source", "--template", "notes")
	c.torpor("actor", "reboot", "source", "--rescue")
	c.torpor("actor", "fork", "source", "fork")
	c.torpor("actor", "snapshot", "source", "mended")
	c.torpor("actor", "create", "clone", "--template", "mended")
	for _, id := range []string{"source", "fork", "clone"} {
		if answer := c.must("POST", "/v1/actors/"+id+"/reboot", ""); !strings.Contains(strings.ReplaceAll(answer, " ", ""), `"started":true`) {
			t.Errorf("a plain reboot of %s did not start the template's command: %s", id, answer)
		}
	}
}

func TestAFileIsCopiedIntoAFolderThatLiesBehindASymlink(t *testing.T) {
	c := start(t, 1)
	dir := t.TempDir()
	app := filepath.Dir(write(t, dir+"/app/main.py", "code"))
	conf := write(t, dir+"/app.conf", "settings")
	// In the root file system, as in every Debian, /lib is a symlink to usr/lib. /opt/app is the control.
	c.template("--rootfs", rig.Rootfs, "--copy", app+":/opt/app", "--copy", conf+":/opt/app",
		"--copy", app+":/lib/app", "--copy", conf+":/lib/app")
	id := c.sandbox("notes")
	for _, folder := range []string{"/opt/app", "/lib/app"} {
		rig.Equal(t, "the names in "+folder, c.sh(id, "ls "+folder), "app.conf\nmain.py")
	}
}

func TestAnImagesUserKeepsItsOtherGroups(t *testing.T) {
	c := start(t, 1)
	var top bytes.Buffer
	w := tar.NewWriter(&top)
	for file, text := range map[string]string{
		"etc/passwd": "root:x:0:0::/root:/bin/sh\napp:x:1000:1000::/tmp:/bin/sh\n",
		"etc/group":  "root:x:0:\napp:x:1000:\ndata:x:2000:app\n",
	} {
		rig.Check(t, w.WriteHeader(&tar.Header{Name: file, Mode: 0o644, Size: int64(len(text))}))
		io.WriteString(w, text)
	}
	rig.Check(t, w.WriteHeader(&tar.Header{Name: "data", Mode: 0o640, Gid: 2000, Size: 2}))
	io.WriteString(w, "ok")
	rig.Check(t, w.Close())
	lower, err := tarball.LayerFromFile(rig.Rootfs)
	rig.Check(t, err)
	upper, err := tarball.LayerFromFile(write(t, filepath.Join(t.TempDir(), "top.tar"), top.String()))
	rig.Check(t, err)
	image, err := mutate.Config(empty.Image, v1.Config{User: "app"})
	rig.Check(t, err)
	image, err = mutate.AppendLayers(image, lower, upper)
	rig.Check(t, err)
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	ref, err := name.ParseReference(server.Listener.Addr().String() + "/app:1")
	rig.Check(t, err)
	rig.Check(t, remote.Write(ref, image))

	for _, flags := range [][]string{{"--agent"}, nil} { // The first is the control.
		c.template(append(flags, "--image", ref.String())...)
		id := c.sandbox("notes")
		rig.Equal(t, fmt.Sprintf("with %q, the file of the group data", flags), c.sh(id, "cat /data"), "ok")
		c.torpor("actor", "delete", id)
		c.torpor("template", "delete", "notes")
	}
}

func TestAnAttributeFromGNUTarKeepsItsName(t *testing.T) {
	c := start(t, 1)
	dir := t.TempDir()
	write(t, dir+"/file", "")
	const names = "import os; print(sorted(os.listxattr('%s')))"
	script := fmt.Sprintf(`cp %q all.tar && python3 -c "import os; [os.setxattr('file', n, b'v') for n in ('user.100%%', 'user.a=b')]" &&
		tar --xattrs --format=pax -cf more.tar file && tar -Af all.tar more.tar && python3 -c %q`, rig.Rootfs, fmt.Sprintf(names, "file"))
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = dir
	want, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, want)
	}
	c.template("--rootfs", dir+"/all.tar")
	got := c.sh(c.sandbox("notes"), `python3 -c "`+fmt.Sprintf(names, "/file")+`"`)
	rig.Equal(t, "the attributes", got, strings.TrimSpace(string(want)))
}
