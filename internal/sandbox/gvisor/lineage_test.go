package gvisor

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/skip"
)

var extraBuilds = flag.String("extra-builds", "", "folders with a bin/node or a lib/libcrypto.so to draw from too, with spaces between")

// drawer is a guest that runs testdata/programs/draws.py.
type drawer struct{ *guest }

// drawerState is the answer to /state.
type drawerState struct {
	Marks, ChildMarks string // These are the first bytes of three pages. Only the second has MADV_WIPEONFORK.
	Changed           bool   // Changed is set if poll and epoll have reported a new generation.
	Generation        int
	Kept              string // Kept has the pids, a seeded generator's next number, and the options that Node sees.
}

func (d drawer) state() (s drawerState) {
	check(d.rig.t, json.Unmarshal([]byte(d.do("state")), &s))
	return s
}

func (d drawer) draw() (drawn map[string]string) {
	check(d.rig.t, json.Unmarshal([]byte(d.do("draw")), &drawn))
	return drawn
}

func (r *rig) restoreAs(lineage string, from image) drawer {
	r.lineage = lineage
	g := r.restore(from)
	r.t.Cleanup(func() { g.Close() })
	return drawer{g}
}

// copyExtraBuilds gives the guest the builds that the flag names, and this machine's Node if that has an OpenSSL of its own.
func (r *rig) copyExtraBuilds(t *testing.T) {
	copyTo := func(source, target string) {
		target = filepath.Join(r.dir, "root/extra", target)
		check(r.t, os.MkdirAll(filepath.Dir(target), 0o755))
		if output, err := exec.Command("cp", "-a", source, target).CombinedOutput(); err != nil {
			r.t.Fatalf("copy %s: %v: %s", source, err, output)
		}
	}
	for i, folder := range strings.Fields(*extraBuilds) {
		copyTo(folder, fmt.Sprint(i))
	}
	t.Run("a Node with its own OpenSSL is found", func(t *testing.T) {
		path, _ := exec.Command("node", "-p", "process.config.variables.node_shared_openssl ? '' : process.execPath").Output()
		if len(bytes.TrimSpace(path)) == 0 {
			skip.Loudly(t, "this machine has no official build of Node")
		}
		copyTo(string(bytes.TrimSpace(path)), "official/bin/node")
	})
}

func TestACopyDrawsOtherRandomNumbers(t *testing.T) {
	r := newRig(t)
	r.lineage = "source"
	r.copyExtraBuilds(t)
	source := drawer{r.startProgram("python3", "draws.py", noServer)}
	eventually(t, "the guest listens", func() bool {
		source.wantAlive()
		_, err := source.try("state")
		return err == nil
	})
	before := source.state()
	saved := source.sleep()

	woken := r.restoreAs("source", saved)
	intact := woken.state()
	if want := (drawerState{"abc", "a-c", false, before.Generation, intact.Kept}); intact != want {
		t.Errorf("after a plain wake the state is %+v, want %+v", intact, want)
	}
	if !strings.Contains(intact.Kept, `"options": "--no-warnings"`) || strings.Contains(intact.Kept, "torpor") {
		t.Errorf("Node does not see its options as they were given: %s", intact.Kept)
	}

	seen := map[string]bool{}
	wantNew := func(d drawer) {
		t.Helper()
		for name, value := range d.draw() {
			if seen[value] {
				t.Errorf("%s gave %s again", name, value)
			}
			seen[value] = true
		}
	}
	wantNew(woken)
	wantNew(r.restoreAs("source", saved)) // A cluster whose disks have been put back does this, and cannot know.
	for _, frozen := range []bool{false, true} {
		r.restoreFrozen = frozen
		fork := r.restoreAs(fmt.Sprint("fork ", frozen), saved)
		check(t, fork.Thaw())
		wantNew(fork)
		if got, want := fork.state(), (drawerState{"a-c", "a-c", true, before.Generation + 1, intact.Kept}); got != want {
			t.Errorf("a copy's state is %+v, want %+v", got, want)
		}

		// A copy of a copy must differ from that too.
		again := fork.save()
		wantNew(fork)
		r.restoreFrozen = false
		wantNew(r.restoreAs("rolled back", again))
	}
}
