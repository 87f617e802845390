package backup

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func (s site) export(id string) []byte {
	s.t.Helper()
	var file bytes.Buffer
	_, err := s.api.Export(s.t.Context(), id, &file)
	rig.Check(s.t, err)
	return file.Bytes()
}

func TestAnActorMovesToAnotherClusterWithItsMemory(t *testing.T) {
	t.Parallel()
	s := shared(t)
	id := s.actor("exported", "a?keep=40", "b?header=Torpor-Timer:later=1h")
	s.torpor("actor", "label", id, "plan=pro")
	boot := s.ask(id, "log", "").Boot
	file := filepath.Join(t.TempDir(), "actor")
	s.torpor("actor", "export", id, file)
	s.note(id, "c")

	other := start(t, rig.TempDir(t), 1)
	other.torpor("actor", "import", "moved", file)
	other.holds("moved", "a b")
	rig.Equal(t, "the process", other.ask("moved", "log", "").Boot, boot)
	a := other.show("moved")
	rig.Equal(t, "its template and labels", fmt.Sprint(a.Template, a.Labels), "probemap[plan:pro]")
	rig.Equal(t, "whether its bytes count", a.Usage.Stored > 40<<20, true)
	rig.Equal(t, "whether it has its timer", strings.Contains(other.torpor("actor", "timers", "moved"), "later"), true)
	other.torpor("actor", "pause", "moved", "--drop")
	rig.Check(t, other.api.ImportWithoutMemory(t.Context(), "booted", bytes.NewReader(other.export("moved"))))
	r := other.ask("booted", "log", "")
	rig.Equal(t, "memory and files of an import without memory", fmt.Sprint(r.Notes, r.Filed), "[] [a b]")

	whole, err := os.ReadFile(file)
	rig.Check(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(flipped)-1000]++
	for what, data := range map[string][]byte{"empty": nil, "cut": whole[:len(whole)-1], "flipped": flipped, "long": append(whole, 0)} {
		rig.Equal(t, "a file that is "+what, client.Code(other.api.Import(t.Context(), "bad", bytes.NewReader(data))), client.BadRequest)
	}
	rig.Equal(t, "an id that is taken", client.Code(other.api.Import(t.Context(), "moved", bytes.NewReader(whole[:2000]))), client.Conflict)
	other.torpor("actor", "delete", "moved")
	other.torpor("actor", "delete", "booted")
	soon.Eventually(t, func() error {
		if left := packsIn(t, localcluster.LoneStore(other.Dir())); len(left) > 0 {
			return fmt.Errorf("the imports and the export have left %v", left)
		}
		return nil
	})
}

func TestAnImportKeepsSpentIDsAndAnswers(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--checkpoint-every", "1h")
	id := s.actor("spender", "a")
	s.torpor("actor", "pause", id)
	first := s.call(id, "b", "Torpor-Durable: true")
	s.note(id, "undone")
	rig.Check(t, s.Signal("node-1", os.Kill))
	rig.Check(t, s.Restart("node-1"))
	rig.Check(t, s.Ready(rig.Context(t, rig.Patience), "node-1"))
	imported := func(from string) string {
		to := rig.NewName("import")
		rig.Check(t, s.api.Import(t.Context(), to, bytes.NewReader(s.export(from))))
		return to
	}
	knowsItsIDs := func(id string) {
		t.Helper()
		again := s.call(id, "b", "Torpor-Durable: true")
		rig.Equal(t, "a repeat's answer", string(again.Body), string(first.Body))
		rig.Equal(t, "whether it is a replay", again.Header.Get("Torpor-Replayed"), "true")
		rig.Equal(t, "its seq", again.Number("Torpor-Seq"), first.Number("Torpor-Seq"))
		rig.Equal(t, "its checkpoint", again.Number("Torpor-Checkpoint"), 0)
		rig.Equal(t, "a repeat of an undone request", client.Code(s.call(id, "undone").Err()), client.RolledBack)
		s.holds(id, "a b")
	}
	once := imported(id)
	twice := imported(once) // The first import has no checkpoint of its own yet.
	s.torpor("actor", "snapshot", once, once)
	s.torpor("actor", "fork", once, once+"-fork")
	knowsItsIDs(twice)
	knowsItsIDs(once)
	s.note(once, "c")
	s.torpor("actor", "pause", once, "--drop")
	s.torpor("actor", "rewind", once, once)
	knowsItsIDs(once)
	rig.Equal(t, "a repeat of what the rewind undid", client.Code(s.call(once, "c").Err()), client.RolledBack)

	s.note(once+"-fork", "b")
	s.holds(once+"-fork", "a b b")
}

// A kept answer may show what the guest had erased before the token was made.
func TestAnActorsTokenExportsSpentIDsButNoAnswers(t *testing.T) {
	t.Parallel()
	s := shared(t)
	id := rig.NewName("keeper")
	s.torpor("template", "create", id, "--rootfs", rig.PythonRootfs, "--agent", "--port", "8080",
		"--copy", filepath.Join(rig.Root, "test", "testdata", "probe.py")+":/guest.py", "--", "python3", "/guest.py")
	rig.Check(t, s.api.CreateActor(t.Context(), id, id))
	s.note(id, "secret")
	file := s.as(client.Scope{Actor: id}).export(id)
	rig.Check(t, s.api.Import(t.Context(), id+"-copy", bytes.NewReader(file)))
	rig.Equal(t, "a repeat", client.Code(s.call(id+"-copy", "secret").Err()), client.AlreadyRan)
}

func TestATenantMovesFilesAndOnlyAnAdminImportsMemory(t *testing.T) {
	t.Parallel()
	admin := shared(t)
	admin.torpor("tenant", "create", "acme", "--actors", "2")
	admin.torpor("template", "share", "probe", "--pages")
	s := admin.as(client.Scope{Tenant: "acme"})
	id := s.actor("acme-source", "a")
	const list = `cd /tmp/d && stat -c '%n %F %a %u %h %y' a b fifo && readlink out && cat b`
	s.ask(id, "sh", `mkdir /tmp/d && cd /tmp/d && echo hi >a && ln a b && ln -s /etc/shadow out && mkfifo fifo && chown 7 a && chmod 4750 a`)
	want := s.ask(id, "sh", list).Output
	file := filepath.Join(t.TempDir(), "files.tar")
	s.torpor("actor", "export", id, file, "--files")

	rig.Equal(t, "a tenant's import of memory", client.Code(s.api.Import(t.Context(), "acme-copy", http.NoBody)), client.Forbidden)
	rig.Equal(t, "an import for another", client.Code(s.api.ImportFiles(t.Context(), "copy", "probe", http.NoBody)), client.Forbidden)
	s.torpor("actor", "import", "acme-copy", file, "--template", "probe")
	rig.Equal(t, "the files", s.ask("acme-copy", "sh", list).Output, want)
	rig.Equal(t, "whether those were made", strings.HasSuffix(want, "/etc/shadow\nhi\n"), true)
	rig.Equal(t, "a third actor", client.Code(s.api.ImportFiles(t.Context(), "acme-third", "probe", http.NoBody)), client.OverQuota)

	admin.as(client.Scope{Actor: id}).refuses("no guest agent", "actor", "export", id, file)
	s.refuses("this token", "actor", "export", admin.actor("others"), file)
}

func TestStreamsWhoseRouterDiesDoNotLookWholeOverHTTP10(t *testing.T) {
	t.Parallel()
	s := start(t, "", 2, "--store", rig.TempDir(t))
	id := s.actor("cut", "a")
	s.ask(id, "sh", "echo some output >/proc/1/fd/1; head -c 30000000 /dev/urandom >/large")
	s.torpor("actor", "pause", id, "--wait=3m")
	open := func(method, rest string) io.Reader {
		conn, err := net.Dial("tcp", strings.TrimPrefix(s.api.URL, "http://"))
		rig.Check(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "%s /v1/actors/%s/%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nTorpor-Wait: 5m\r\n\r\n", method, id, rest, s.api.Token)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		rig.Check(t, err)
		rig.Equal(t, "the status of "+rest, resp.StatusCode, http.StatusOK)
		return resp.Body
	}
	for method, rest := range map[string]string{"POST": "export", "GET": "logs"} {
		_, err := io.Copy(io.Discard, open(method, rest))
		rig.Check(t, err)
	}
	streams := map[string]io.Reader{"an export": open("POST", "export"), "a log": open("GET", "logs?follow=true")}
	rig.Check(t, s.Signal("node-1", os.Kill))
	for what, body := range streams {
		if n, err := io.Copy(io.Discard, body); err == nil {
			t.Errorf("%s ended with no error after %d bytes", what, n)
		}
	}
}
