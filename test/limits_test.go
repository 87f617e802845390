package test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

var (
	cramped = guest{"cramped", probe.script, client.Spec{Memory: 256 << 20, Disk: 640 << 20, Processes: 50}}
	hurried = guest{"hurried", probe.script, client.Spec{MaxBusy: 5 * time.Second}}
)

func TestGuestRunsOutOfMemory(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, cramped)
	bystander := one.actor(t, probe)
	bystander.call("/unsaved").ok()
	a.call("/saved", "Torpor-Durable: true").ok()
	mentions(t, a.call("/hog?crash=memory").refused(http.StatusBadGateway, "interrupted").Err(), "memory")
	a.noted("saved")
	rig.Equal(t, "rollbacks", a.status().Rollbacks, 1)
	bystander.noted("unsaved")
}

func TestGuestFillsItsDisk(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, cramped)
	// The file goes at once, because the guest needs room for its notes.
	out := a.shell("head -c 700M /dev/zero >/big; rm /big").Output
	if !strings.Contains(out, "No space left") {
		t.Fatalf("700 MiB fitted on a disk of 640: %s", out)
	}
	a.pause(client.DropAll)
	rig.Equal(t, "writing afterwards", a.shell("head -c 20M /dev/zero >/small && sync /small").Exit, 0)
}

func TestGuestForksWithoutEnd(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, cramped)
	out := a.shell(`python3 -c '
import subprocess
children = []
try:
    while len(children) < 200: children.append(subprocess.Popen(["sleep", "600"]))
except BlockingIOError: pass
for c in children: c.kill(); c.wait()
print(len(children), end="")'`).Output
	if n, err := strconv.Atoi(out); err != nil || n < 30 || n > 50 {
		t.Errorf("with a limit of 50 processes it started %s", out)
	}
}

func TestNothingStaysBusyForEver(t *testing.T) {
	t.Parallel()
	t.Run("request", func(t *testing.T) {
		t.Parallel()
		a := one.get(t).actor(t, hurried)
		a.call("/stuck?until=never").refused(http.StatusBadGateway, "interrupted")
		a.call("/log").ok()
	})
	t.Run("stream", func(t *testing.T) {
		t.Parallel()
		a := one.get(t).actor(t, hurried)
		start := time.Now()
		if _, err := io.Copy(io.Discard, a.events().body); err == nil || time.Since(start) > patience {
			t.Errorf("the stream ended with %v after %v, want it cut", err, time.Since(start))
		}
		a.noted("events")
	})
	t.Run("hold", func(t *testing.T) {
		t.Parallel()
		a := one.get(t).actor(t, hurried)
		a.call("/hold?header=Torpor-Keep-Awake:1h").ok()
		a.awaitState("asleep")
		a.noted("hold")
	})
}
