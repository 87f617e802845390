package release

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// runImage has umoci unpack an image, and runc run it twice on one volume. An actor must sleep through the gap.
// The container has this test's network, which has no route out.
func runImage(t *testing.T, archive string) {
	dir, name := rig.TempDir(t), "torpor-"+rand.Text()
	must(t, dir, `mkdir layout data; tar -C layout -xf `+archive+`
		umoci unpack --image "layout:$(umoci ls --layout layout)" bundle; rm -r layout`)
	data := filepath.Join(dir, "data")
	makePrivileged(t, filepath.Join(dir, "bundle", "config.json"), data, name)
	runc := "runc --root " + filepath.Join(dir, "runc")
	t.Cleanup(func() { _, _ = shell(t, "/", runc+" delete --force "+name) })

	inContainer := func(script string) string {
		container := exec.Command("sh", "-c", "exec "+runc+" run --bundle bundle "+name+" >log 2>&1")
		container.Dir = dir
		rig.Check(t, container.Start())
		ended := make(chan error, 1)
		go func() { ended <- container.Wait() }()
		rig.Poller{Every: 100 * time.Millisecond, Limit: rig.Patience}.Eventually(t, func() error {
			if len(ended) > 0 {
				t.Fatalf("the container has ended: %v: %s", <-ended, must(t, dir, "cat log"))
			}
			_, err := localcluster.Read(filepath.Join(data, name))
			return err
		})
		out := must(t, dir, fmt.Sprintf(`%s exec %s sh -ec 'eval "$(torpor env --dir /var/lib/torpor/%s)"; eval "$0"' '%s'`,
			runc, name, name, strings.ReplaceAll(script, "'", `'\''`)))
		must(t, dir, runc+" kill "+name+" TERM")
		if err := <-ended; err != nil {
			t.Fatalf("the container did not stop cleanly: %v: %s", err, must(t, dir, "cat log"))
		}
		return out
	}
	server := inContainer(example + "\ntorpor actor exec work -- pgrep -a python3")
	woken := inContainer("torpor actor exec work -- pgrep -a python3")
	if !strings.Contains(woken, "python3 -m http.server") || !strings.HasSuffix(server, woken) {
		t.Errorf("the actor's server was %q, and is now %q", server, woken)
	}
}

// makePrivileged gives a bundle what docs/deploy.md asks for: --privileged, the host's /dev and network, and a volume.
// The cluster gets a folder of its own in that, since another run of this test may share the machine.
func makePrivileged(t *testing.T, path, volume, folder string) {
	type object = map[string]any
	var spec object
	text, err := os.ReadFile(path)
	rig.Check(t, errors.Join(err, json.Unmarshal(text, &spec)))

	// An engine can give only the capabilities that it has.
	all := strings.Fields(must(t, "/", `setpriv --dump | sed -n 's/^Capability bounding set: //p' | tr a-z, 'A-Z\n' | sed s/^/CAP_/`))
	process := spec["process"].(object)
	process["terminal"], process["noNewPrivileges"] = false, false
	process["capabilities"] = object{"bounding": all, "effective": all, "permitted": all}
	delete(process, "rlimits")
	command := process["args"].([]any)
	rig.Equal(t, "the end of the image's command", fmt.Sprint(command[len(command)-3:]), "[up --dir /var/lib/torpor]")
	command[len(command)-1] = "/var/lib/torpor/" + folder
	process["args"] = append(command, "--port", "0", "--lease", "1m", "--node-memory", "2GiB", rig.DenyEgress)
	spec["linux"] = object{
		"namespaces": []object{{"type": "pid"}, {"type": "mount"}, {"type": "ipc"}, {"type": "uts"}},
		"resources":  object{"devices": []object{{"allow": true, "access": "rwm"}}},
	}
	mount := func(kind, from, to string, options ...string) object {
		return object{"type": kind, "source": from, "destination": to, "options": options}
	}
	spec["mounts"] = []object{
		mount("proc", "proc", "/proc"),
		mount("sysfs", "sysfs", "/sys"),
		mount("cgroup", "cgroup", "/sys/fs/cgroup", "rw"),
		mount("bind", "/dev", "/dev", "rbind"),
		mount("bind", volume, "/var/lib/torpor", "bind"),
	}
	text, err = json.Marshal(spec)
	rig.Check(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}
