package agent

import (
	"fmt"
	"strings"
	"testing"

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

func TestAWatchOfOneFileOutlastsAnUpload(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	// The watcher prints its events once the file "last" has changed. One queue has both files' events, in their order.
	b.sh(`touch app last; mkfifo ready seen
node -e 'let events = []
fs.watch("app", () => events.push("app"))
fs.watch(".", (_, name) => { if (name == "between") events = [] })
fs.watch("last", () => { fs.writeFileSync("seen", events.join()); process.exit() })
fs.writeFileSync("ready", "")' >/dev/null 2>&1 &
cat ready`)
	rig.Check(t, b.WriteFile(b.ctx, "app", strings.NewReader("1")))
	b.sh("mkdir between")
	rig.Check(t, b.WriteFile(b.ctx, "app", strings.NewReader("2")))
	var err error
	if seen := b.sh("echo >>last; cat seen"); !strings.Contains(seen, "app") {
		err = fmt.Errorf("the second upload gave the events %q", seen)
	}
	knownbug.Expect(t, "CNX-9", err)
}
