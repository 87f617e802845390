package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// worker makes a template of the probe that first runs some Python, if /tmp/enabled exists. There, get calls a server.
func (s site) worker(server *httptest.Server, start string) string {
	s.t.Helper()
	script, err := os.ReadFile(filepath.Join(rig.Root, "test", "testdata", "probe.py"))
	rig.Check(s.t, err)
	port := server.URL[strings.LastIndex(server.URL, ":"):] // A guest finds its node's loopback at 169.254.7.1.
	const head = "import os, urllib.request\ndef get(path): return urllib.request.urlopen('http://169.254.7.1%s' + path).read()\n"
	script = fmt.Appendf(nil, head+"if os.path.exists('/tmp/enabled'):\n    %s\n%s", port, start, script)
	name := rig.NewName("worker")
	rig.Check(s.t, rig.CreatePythonTemplate(s.t.Context(), s.api, name, client.Spec{AllowEgress: []string{"localhost" + port}}, script))
	return name
}

func TestARebaseLosesNothingThatItsTrialHasToldTheOutside(t *testing.T) {
	t.Parallel()
	s := shared(t)
	var mu sync.Mutex
	var handedOut int
	var acked []string
	queue := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == "/next" {
			handedOut++
			fmt.Fprint(w, handedOut)
		} else {
			acked = append(acked, path.Base(r.URL.Path))
		}
	}))
	defer queue.Close()
	const (
		takes    = "job = get('/next'); f = os.open('/tmp/jobs', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(f, job + b' ')"
		confirms = takes + "; os.fsync(f); get('/ack/' + job.decode())"
	)
	for _, c := range []struct{ start, code, jobs string }{
		{start: takes, jobs: "1 2 "},
		{start: confirms, jobs: "1 2 "},
		{start: takes + "; os._exit(1)", code: client.Conflict},
		{start: confirms + "; os._exit(1)"}, // This is last, since it takes a job at each of its starts.
	} {
		id := s.actor("worker")
		s.ask(id, "sh", "touch /tmp/enabled /tmp/jobs")
		mu.Lock()
		handedOut, acked = 0, nil
		mu.Unlock()
		resp, err := s.rebase(id, s.worker(queue, c.start), "once")
		rig.Check(t, err)
		rig.Equal(t, "the answer for "+c.start, client.Code(resp.Err()), c.code)
		rig.Equal(t, "whether a rollback is counted", s.show(id).Rollbacks > 0, true)
		if c.jobs != "" {
			rig.Equal(t, "the jobs of the trial and of the real start", s.ask(id, "sh", "cat /tmp/jobs").Output, c.jobs)
		}
		s.torpor("actor", "reboot", id, "--rescue", "--wait", "3m")
		jobs := s.torpor("actor", "exec", id, "--wait", "3m", "--", "cat", "/tmp/jobs")
		mu.Lock()
		lost := slices.DeleteFunc(slices.Clone(acked), func(job string) bool { return slices.Contains(strings.Fields(jobs), job) })
		mu.Unlock()
		rig.Equal(t, "the acknowledged jobs that are in no file", fmt.Sprint(lost), "[]")
		s.torpor("actor", "pause", id, "--wait", "3m")
	}
}
