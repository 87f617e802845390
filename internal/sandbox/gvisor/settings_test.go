package gvisor

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

// The guest is moved again and again meanwhile, so its reads must keep their bytes and their deadlines.
func TestSettingsDoWhatTheyDoOnLinux(t *testing.T) { compareWithLinux(t, "settings.py") }

func TestListenersShareAPortOnlyAsOnLinux(t *testing.T) { compareWithLinux(t, "listeners.py") }

// compareWithLinux runs a file of testdata/programs on the host and in a guest that keeps moving, and compares what they write.
func compareWithLinux(t *testing.T, program string) {
	r := newRig(t)
	onLinux := filepath.Join(r.dir, "on-linux")
	// A network namespace keeps the program from the host's ports.
	python := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-c", `ip link set lo up && exec python3 "$0"`,
		"testdata/programs/"+program)
	python.Env = append(os.Environ(), "RESULT="+onLinux)
	python.Stderr = os.Stderr
	check(t, python.Run())
	want, err := os.ReadFile(onLinux)
	check(t, err)

	g := r.startProgram("python3", program, noServer)
	defer func() { g.Close() }()
	var got []byte
	eventually(t, "the guest has written its result", func() bool {
		time.Sleep(50 * time.Millisecond)
		g.wantAlive()
		g = g.cycle()
		got, err = os.ReadFile(filepath.Join(r.dir, "root/result"))
		return !errors.Is(err, os.ErrNotExist)
	})
	gotLines, wantLines := strings.Split(string(got), "\n"), strings.Split(string(want), "\n")
	if len(gotLines) != len(wantLines) {
		t.Fatalf("the guest wrote\n%s\nand Linux\n%s", got, want)
	}
	for i := range wantLines {
		if gotLines[i] != wantLines[i] {
			t.Errorf("\n got %s\nwant %s", gotLines[i], wantLines[i])
		}
	}
}

// uptime returns what /proc/uptime says.
func (g *guest) uptime() time.Duration {
	seconds, err := strconv.ParseFloat(strings.Fields(g.do("cat", "proc", "uptime"))[0], 64)
	check(g.rig.t, err)
	return time.Duration(seconds * float64(time.Second))
}

func TestUptimeCountsFromANewActorsStart(t *testing.T) {
	r := newRig(t)
	// This is far more than the rounding of /proc/uptime, so a guest that counted it would be found out.
	const idle = time.Second
	const rounding = 20 * time.Millisecond
	r.boot().Close() // The pool now makes a spare.
	time.Sleep(2 * idle)

	began := time.Now()
	template := r.boot()
	if got := template.uptime(); got > time.Since(began)+rounding {
		t.Errorf("a guest that booted %v ago has an uptime of %v", time.Since(began), got)
	}
	saved := template.sleep()
	warming := time.Since(began)
	time.Sleep(idle)

	r.lineage = "an actor"
	began = time.Now()
	g := r.restore(saved)
	first := g.uptime()
	if first > warming+time.Since(began)+rounding {
		t.Errorf("a template ran for %v and its actor for %v, which has an uptime of %v", warming, time.Since(began), first)
	}
	saved = g.sleep()
	time.Sleep(idle)
	g = r.restore(saved)
	defer g.Close()
	if got := g.uptime(); got < first+idle-rounding {
		t.Errorf("an uptime of %v became %v in a sleep of %v", first, got, idle)
	}
}
