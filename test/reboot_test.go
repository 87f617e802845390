package test

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// reboot checks what every reboot promises: a higher checkpoint, and one more rollback.
func (a *actor) reboot(header ...string) reply {
	a.t.Helper()
	before := a.status()
	r := a.do(http.MethodPost, "/reboot", nil, header...).ok()
	var body struct{ Checkpoint uint64 }
	r.decode(&body)
	if body.Checkpoint <= before.Checkpoint || body.Checkpoint < before.Epoch || body.Checkpoint != r.checkpoint() {
		a.t.Errorf("the reboot answered %v, and before it the status was %+v", r, before)
	}
	rig.Equal(a.t, "rollbacks after a reboot", r.rollbacks(), before.Rollbacks+1)
	return r
}

// remembers checks which requests the probe has in its memory, and which in its file.
func (a *actor) remembers(inMemory, inFile string) (s seen) {
	a.t.Helper()
	a.call("/log").ok().decode(&s)
	rig.Equal(a.t, "the notes in memory", strings.Join(s.Notes, " "), inMemory)
	rig.Equal(a.t, "the notes in the file", strings.Join(s.Filed, " "), inFile)
	return s
}

// run is shell for a probe that has been rebooted, and so has more notes in its file than in its memory.
func (a *actor) run(command string) string {
	a.t.Helper()
	var s seen
	a.do(http.MethodPost, "/http/sh", []byte(command)).ok().decode(&s)
	if s.Exit != 0 {
		a.t.Fatalf("%s: exit status %d: %s", command, s.Exit, s.Output)
	}
	return strings.TrimSpace(s.Output)
}

func TestARebootKeepsFilesAndNoMemory(t *testing.T) {
	onEach(t, func(t *testing.T, r *testCluster) {
		a := r.actor(t, probe)
		first := a.call("/unsaved", "Idempotency-Key: spent").ok()
		a.reboot()
		rig.Equal(t, "the state", a.status().State, "running")
		if a.remembers("", "unsaved").Boot == first.seen().Boot {
			t.Error("the same process answered after a reboot")
		}
		rig.Equal(t, "ranges of lost requests", len(a.status().Lost), 0)
		rig.Equal(t, "Torpor-Replayed", a.call("/unsaved", "Idempotency-Key: spent").ok().Header.Get("Torpor-Replayed"), "true")
		a.call("/stale", "Torpor-Expect-Rollbacks: 0").refused(http.StatusPreconditionFailed, "state_lost")

		for _, drop := range []client.Drop{client.DropNothing, client.DropAll} {
			a.call("/asleep").ok()
			a.pause(drop)
			a.reboot()
		}
		a.call("/last").ok()
		a.pause(client.DropAll)
		a.remembers("last", "unsaved asleep asleep last")
	})
}

func TestARepeatedRebootHappensOnce(t *testing.T) {
	t.Parallel()
	a := four.get(t).actor(t, probe)
	first := a.reboot("Idempotency-Key: once") // This reboots an actor that never ran.
	a.call("/since").ok()
	again := a.do(http.MethodPost, "/reboot", nil, "Idempotency-Key: once", "Torpor-Expect-Rollbacks: 0").ok()
	rig.Equal(t, "rollbacks", again.rollbacks(), first.rollbacks())
	a.do(http.MethodPost, "/reboot", nil, "Torpor-Expect-Rollbacks: 0").refused(http.StatusPreconditionFailed, "state_lost")
	a.noted("since")
	a.reboot("Torpor-Expect-Rollbacks: 1")
}

func TestARebootWaitsForNoRequestStreamOrHold(t *testing.T) {
	t.Parallel()
	a := four.get(t).actor(t, probe).pinned()
	a.call("/hold?header=Torpor-Keep-Awake:1h").ok()
	stream := a.events()
	stuck := a.send("/http/stuck?until=never")
	poll.Eventually(t, func() error { // The guest gets no other request meanwhile, so only its record can tell.
		timeline, err := a.router().Timeline(t.Context(), a.id)
		rig.Check(t, err)
		if stay := timeline.Stays[len(timeline.Stays)-1]; stay.Requests.Last < 3 {
			return fmt.Errorf("the third request has not been delivered: %+v", stay)
		}
		return nil
	})
	behind := a.send("/http/behind")
	a.reboot()
	a.receive(stuck).refused(http.StatusBadGateway, "interrupted")
	if stream.readToEnd() == nil {
		t.Error("the stream looked whole")
	}
	rig.Equal(t, "the rollbacks of the request that waited", a.receive(behind).ok().rollbacks(), 1)
	a.remembers("behind", "hold events stuck behind")
	a.awaitState("asleep") // The hold has gone with its process.
}

// leaveFilesOpen changes files in each way that a kernel may put off, and keeps them open.
const leaveFilesOpen = `mkdir /work && cd /work && cat >open.py <<'END'
import mmap, os, time
held = []
def keep(name, flags):
    held.append(os.open(name, flags | os.O_CREAT, 0o644))
    return held[-1]
os.write(keep("appended", os.O_WRONLY | os.O_APPEND), b"appended")
os.read(keep("rewritten", os.O_RDONLY), 10)
os.write(keep("rewritten", os.O_WRONLY), b"before")
os.pread(held[-2], 10, 0)
os.pwrite(held[-1], b"rewritten", 0)
os.ftruncate(keep("mapped", os.O_RDWR), 6)
mapping = mmap.mmap(held[-1], 6)
mapping[:] = b"mapped"
os.write(keep("stamped", os.O_RDWR), b"stamped")
os.fchmod(held[-1], 0o604)
os.utime(held[-1], (1e9, 1e9))
os.write(keep("deleted", os.O_RDWR), os.urandom(64 << 20))
os.link("deleted", "twin")
os.unlink("deleted")
os.write(keep("gone", os.O_RDWR), os.urandom(64 << 20))
os.unlink("gone")
with open("path-of-gone", "w") as f:
    f.write(f"/proc/{os.getpid()}/fd/{held[-1]}")
os.mkdir("ready")
time.sleep(3600)
END
python3 open.py >/dev/null 2>&1 &
until test -d /work/ready; do sleep 0.1; done`

func TestARebootKeepsWhatOpenFilesHeld(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	used := func() (mib int) {
		fmt.Sscan(a.run("df -m --output=used / | tail -1"), &mib)
		return mib
	}
	a.run(leaveFilesOpen)
	before := used()
	a.reboot()
	a.pause(client.DropAll)
	rig.Equal(t, "the contents", a.run("cd /work; cat appended rewritten mapped stamped"), "appendedrewrittenmappedstamped")
	rig.Equal(t, "the mode and time", a.run("stat -c '%a %Y' /work/stamped"), "604 1000000000")
	rig.Equal(t, "the links of a file that lost a name while open", a.run("stat -c %h /work/twin"), "1")
	if after := used(); after > before-60 {
		t.Errorf("%d MiB were used before the reboot, and %d after: a deleted file of 64 MiB is still there", before, after)
	}
	rig.Equal(t, "deleting an open file again", a.run("exec 3</work/twin; rm /work/twin; wc -c <&3"), fmt.Sprint(64<<20))
}

func TestARebootKeepsFIFOsAndSockets(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.run(`mkfifo -m 640 /fifo; python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("/socket")'`)
	a.reboot()
	a.pause(client.DropAll)
	rig.Equal(t, "the files", a.run("stat -c '%F %a' /fifo; stat -c %F /socket"), "fifo 640\nsocket")
	rig.Equal(t, "what goes through the FIFO", a.run("echo word >/fifo & cat /fifo"), "word")
	rig.Equal(t, "what a connection to the socket gets", a.run(`python3 -c '
import errno, os, socket
print(errno.errorcode[socket.socket(socket.AF_UNIX).connect_ex("/socket")])
os.unlink("/socket")
server = socket.socket(socket.AF_UNIX)
server.bind("/socket")
server.listen()
print(socket.socket(socket.AF_UNIX).connect_ex("/socket"))'`), "ECONNREFUSED\n0")
}

func TestARebootLeavesForksAndTimersAlone(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.call("/one").ok()
	before := a.fork()
	a.setTimers("later=1h")
	a.reboot()
	a.awaitTimers("later")
	before.noted("one")
	before.reboot()
	before.remembers("", "one")
}

func TestARebootEndsACrashLoop(t *testing.T) {
	t.Parallel()
	a := one.get(t).actor(t, probe)
	a.run("echo 'import os; os._exit(7)' >/bad.py; cp /guest.py /good.py; cp /bad.py /guest.py")

	// Its command no longer starts on these files. The reboot says so, and the files are still to be had.
	var answer client.Rebooted
	a.reboot("Torpor-Wait: 5s").decode(&answer)
	if answer.Started || answer.Problem == "" {
		t.Errorf("the reboot answered %+v", answer)
	}
	poll.Eventually(t, func() error {
		a.call("/log", "Torpor-Wait: 1s").refused(http.StatusServiceUnavailable, "not_delivered")
		if a.status().CrashLoop == nil {
			return fmt.Errorf("its status shows no crash loop")
		}
		return nil
	})
	_, err := one.torpor(t, "actor", "reboot", a.id, "--rescue")
	rig.Check(t, err)
	_, err = one.torpor(t, "actor", "exec", a.id, "--", "cp", "/good.py", "/guest.py")
	rig.Check(t, err)
	a.reboot().decode(&answer)
	rig.Equal(t, "started", answer.Started, true)
	rig.Equal(t, "the crash loop", a.status().CrashLoop, nil)
	a.remembers("", "sh")
}

func TestANodeIsKilledAtEachStepOfAReboot(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: rarely})
	for _, step := range []string{"cut", "packs", "commit"} {
		for _, running := range []bool{true, false} {
			a := r.actor(t, probe)
			a.call("/saved").ok()
			a.pause(client.DropNothing)
			rig.Check(t, r.Restart(r.node().Name, "TORPOR_CRASH_AT="+step))
			rig.Check(t, r.Ready(t.Context(), r.node().Name))
			a.connect()
			filed := "saved"
			if running {
				a.call("/unsaved").ok()
				filed = "saved unsaved"
			}
			if _, err := a.try(t.Context(), http.MethodPost, "/reboot", nil, "Idempotency-Key: once"); err == nil {
				t.Fatalf("the node did not die at %s", step)
			}
			r.restart(t)
			a.connect()

			rollbacks := a.status().Rollbacks
			if step == "commit" {
				a.remembers("", filed)
				rig.Equal(t, "rollbacks", rollbacks, 1)
				rig.Equal(t, "rollbacks after a repeat", a.do(http.MethodPost, "/reboot", nil, "Idempotency-Key: once").ok().rollbacks(), 1)
				continue
			}
			a.noted("saved")
			rig.Equal(t, "whether a rollback was counted", rollbacks == 1, running)
			a.reboot("Idempotency-Key: once")
			a.remembers("", "saved")
		}
	}
}

func TestARebootNeedsNoDamagedMemory(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: rarely})
	a := r.actor(t, probe)
	// These bytes are in the memory of a child and in no file, and they are stored as they are, since they do not compress.
	a.run(`python3 -c '
import os, time
secret = os.urandom(1 << 20)
print(secret[500000:500064].hex(), flush=True)
while True:
    sum(secret)
    time.sleep(0.05)' >/hex 2>&1 & until test -s /hex; do sleep 0.1; done`)
	sample, err := hex.DecodeString(a.run("cat /hex"))
	rig.Check(t, err)
	a.pause(client.DropAll)
	sealed := slices.Concat(r.sealedForms(t, sample[:32]), r.sealedForms(t, sample[32:])) // One half may span two pages.
	if len(sealed) == 0 {
		t.Fatal("the bytes are not in the store")
	}
	for _, good := range sealed {
		r.replaceInStore(t, good, make([]byte, len(good)))
	}

	refusal := a.call("/log?sleep=60", "Torpor-Wait: 5s")
	mentions(t, refusal.Err(), "damaged", "reboot")
	a.reboot()
	a.pause(client.DropAll)
	a.remembers("", "sh sh")
	_, err = torpor(t, nil, "store", "check", "--dir", r.Dir())
	rig.Check(t, err)
}
