package agent

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAWatchMissesNoChangeInAFolderThatWasJustRenamed(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir -p w/old/{1..300} w/leaves/inner && touch w/old/99/kept w/old/99/removed w/leaves/inner/file`)
	watch, err := b.Watch(b.ctx, "w", true)
	rig.Check(t, err)
	defer watch.Close()
	b.sh(`python3 -c '
import os
os.rename("w/old", "w/new")
os.remove("w/new/99/removed")
os.chmod("w/new/99/kept", 0o600)
os.rename("w/leaves", "outside")
os.remove("outside/inner/file")
os.mkdir("w/end")'`)

	var got []string
	for {
		change, err := watch.Next()
		rig.Check(t, err)
		if change.Name == "end" {
			break
		}
		got = append(got, change.Type+" "+change.Name)
	}
	want := []string{
		protocol.Renamed + " old",
		protocol.Created + " new",
		protocol.Removed + " new/99/removed",
		protocol.Chmodded + " new/99/kept",
		protocol.Renamed + " leaves",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the watch reported %q, want %q", got, want)
	}
}

// The rename of big keeps the guest agent busy. So when it hears of the new folder a, it finds x under that name. Then x leaves the tree.
func TestAWatchLetsGoOfAFolderThatLeftAmidRenames(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir -p w/big/{1..1000} w/x/{1..1000}`)
	watch, err := b.Watch(b.ctx, "w", true)
	rig.Check(t, err)
	defer watch.Close()
	b.sh(`python3 -c '
import ctypes, os, signal, time
signal.alarm(30)
libc, IN_OPEN = ctypes.CDLL(None), 0x20
opens = libc.inotify_init()
libc.inotify_add_watch(opens, b"w/x", IN_OPEN)
os.rename("w/big", "w/big2")
os.mkdir("w/a")
os.rename("w/a", "w/b")
os.rename("w/x", "w/a")
os.read(opens, 4096)
os.rename("w/a", "outside")
time.sleep(1)
os.mkdir("outside/stranger")
os.mkdir("w/end")'`)

	for {
		change, err := watch.Next()
		rig.Check(t, err)
		if change.Name == "end" {
			return
		}
		if strings.HasSuffix(change.Name, "stranger") {
			t.Errorf("a change outside the tree was reported as %s %s", change.Type, change.Name)
		}
	}
}

func TestAWatchReportsAnUploadOverAFileAsAWrite(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, folder := range []string{"/home/user/w", "/dev/shm/w"} { // An upload is gathered on the first one's file system.
		b.sh("mkdir " + folder + " && cd " + folder + " && touch old linked moved && ln linked other")
		watch, err := b.Watch(b.ctx, folder, false)
		rig.Check(t, err)
		defer watch.Close()
		for _, name := range []string{"old", "linked", "new", "new"} {
			b.raw("POST", "/files?path="+folder+"/"+name, "text", "Content-Type", "application/octet-stream")
		}
		b.sh("cd " + folder + " && mv new moved && mkdir end")

		got := map[string]string{}
		for got["end"] == "" {
			change, err := watch.Next()
			rig.Check(t, err)
			if change.Type != protocol.Chmodded && !strings.HasPrefix(change.Name, ".upload-") {
				got[change.Name] += strings.TrimPrefix(change.Type, "EVENT_TYPE_")[:1]
			}
		}
		want := map[string]string{"old": "W", "linked": "W", "other": "W", "new": "CWWR", "moved": "C", "end": "C"}
		if !maps.Equal(got, want) {
			t.Errorf("in %s the watch reported %v, want %v", folder, got, want)
		}
	}
}

func TestAWatchReportsANewFileOfE2BsAsE2BDoes(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, folder := range []string{"/home/user/w", "/dev/shm/w"} {
		b.sh("mkdir " + folder)
		watch, err := b.Watch(b.ctx, folder, false)
		rig.Check(t, err)
		defer watch.Close()
		b.raw("POST", "/files?path="+folder+"/new", "text", "Content-Type", "application/octet-stream", protocol.HeaderSandbox, "box")
		rig.Equal(t, "the file", b.sh("cd "+folder+" && stat -c '%U:%G %a %s' new && mkdir end"), "user:user 644 4")

		var got []string
		for name := ""; name != "end"; {
			change, err := watch.Next()
			rig.Check(t, err)
			name = change.Name
			if name == "new" {
				got = append(got, change.Type)
			}
		}
		if want := []string{protocol.Created, protocol.Chmodded, protocol.Written}; !slices.Equal(got, want) {
			t.Errorf("in %s the watch reported %v, want %v", folder, got, want)
		}
	}
}
