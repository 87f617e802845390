package agent

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestNoFileTakesTheNameOfAFolder(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh("echo jan >jan; echo feb >feb; mkdir old")
	for _, folder := range []string{"archive/", "feb/", "feb/."} {
		rig.Equal(t, "a move to "+folder, codeOf(b.Move(b.ctx, "jan", folder)), "invalid_argument")
		rig.Equal(t, "a write to "+folder, codeOf(b.WriteFile(b.ctx, folder, strings.NewReader("x"))), "invalid_argument")
	}
	rig.Check(t, b.Move(b.ctx, "old/", "new/"))
	rig.Equal(t, "the files", b.sh("echo * $(cat jan feb)"), "feb jan new jan feb")
}

func TestARemovalOfAGarbledNameDoesNotSucceed(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir d; touch d/$'caf\xe9' $'real\xef\xbf\xbd'`)
	list, err := b.List(b.ctx, "d", 1)
	rig.Check(t, err)
	rig.Equal(t, "the removal", codeOf(b.Remove(b.ctx, list[0].Path)), "invalid_argument")
	rig.Check(t, b.Remove(b.ctx, "real\uFFFD"))
	rig.Check(t, b.Remove(b.ctx, "d"))
	rig.Equal(t, "what is left", b.sh("ls"), "")
}

// A watch that has lost its file gets an event with "rename" in Node.
func TestAWatchOfOneFileOutlastsAnUpload(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	local := filepath.Join(t.TempDir(), "app")
	rig.Check(t, os.WriteFile(local, []byte("copied"), 0o644))
	b.sh(`touch app linked /dev/shm/app ask; ln linked other; mkfifo ready seen
# One queue has all the files' events, in their order. So when "ask" changes, the watcher has had all the earlier ones.
node -e 'let events = new Set()
for (const name of ["app", "other", "/dev/shm/app"]) fs.watch(name, (kind) => events.add(name + ":" + kind))
fs.watch("ask", () => { fs.writeFileSync("seen", [...events].join(" ")); events.clear() })
fs.writeFileSync("ready", "")' >/dev/null 2>&1 &
cat ready`)
	for round := range 3 {
		for _, name := range []string{"app", "linked", "/dev/shm/app"} {
			rig.Check(t, b.WriteFile(b.ctx, name, strings.NewReader("uploaded")))
		}
		const all = "app:change other:change /dev/shm/app:change"
		rig.Equal(t, "the events of uploads", b.sh("echo >>ask; cat seen"), all)
		rig.Check(t, b.CopyIn(b.ctx, local, "app", io.Discard))
		rig.Equal(t, "the events of a copy", b.sh("echo >>ask; cat seen"), "app:change")
		if round == 1 {
			_, err := b.API.Pause(b.ctx, b.Actor, client.DropAll)
			rig.Check(t, err)
		}
	}
	// As on Linux, the old file first loses its link, which Node calls a change.
	rig.Equal(t, "the events of a program's own rename", b.sh("touch new; mv new app; echo >>ask; cat seen"), "app:change app:rename")
}

func TestACopyLeavesTheWatchOfAnotherHardLink(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	local := filepath.Join(t.TempDir(), "copied")
	rig.Check(t, os.WriteFile(local, []byte("copied"), 0o644))
	b.sh(`touch /dev/shm/copied between ask; ln /dev/shm/copied /dev/shm/other; mkfifo ready seen
node -e 'let events = []
fs.watch("/dev/shm/other", (kind) => events.push(kind))
fs.watch("between", () => { events = [] })
fs.watch("ask", () => { fs.writeFileSync("seen", events.join()); process.exit() })
fs.writeFileSync("ready", "")' >/dev/null 2>&1 &
cat ready`)
	rig.Check(t, b.CopyIn(b.ctx, local, "/dev/shm/copied", io.Discard))
	var err error
	if seen := b.sh("echo >>between; echo >>/dev/shm/other; echo >>ask; cat seen"); seen != "change" {
		err = fmt.Errorf("a write to the watched name gave the events %q", seen)
	}
	knownbug.Expect(t, "RZN-2", err)
}
