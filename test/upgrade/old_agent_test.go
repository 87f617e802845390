package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestWhatAnOldGuestAgentCannotDoIsNeverSilent(t *testing.T) {
	t.Parallel()
	for _, from := range releases(t) {
		if from.format > 4 {
			continue // Its agent can do all of this.
		}
		t.Run(from.commit[:8], func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, from, 1)
			for _, args := range []string{"template create old --agent --rootfs " + rig.Rootfs, "actor create a --template old"} {
				_, err := c.try(c.Options.Program, "", strings.Fields(args)...)
				rig.Check(t, err)
			}
			rig.Check(t, c.Stop())
			c.startNew()
			fails := func(args string, saying ...string) {
				t.Helper()
				_, err := c.try(rig.Program, "", strings.Fields(args)...)
				for _, words := range saying {
					if !strings.Contains(fmt.Sprint(err), words) {
						t.Errorf("%s gave %v, and should say %q", args, err, words)
					}
				}
			}
			dir := t.TempDir()
			rig.Check(t, os.WriteFile(filepath.Join(dir, "first"), []byte("kept"), 0o600))
			rig.Check(t, os.Link(filepath.Join(dir, "first"), filepath.Join(dir, "second")))
			rig.Check(t, syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600))
			fails("actor cp "+dir+" a:/copy", `second": it is a separate file`, `pipe": the actor's guest agent is too old`)
			out, err := c.try(rig.Program, "", "actor", "exec", "a", "--durable", "--", "sh", "-c", "cd /copy; cat *; mkfifo theirs")
			rig.Check(t, err)
			rig.Equal(t, "the files that were copied", out, "keptkept")
			fails("actor cp a:/copy "+dir+"/back", `/copy/theirs": the actor's guest agent is too old`)
			fails("actor exec a --wait-output -- true", "guest agent is too old")
			fails("actor output a 2", "guest agent is too old")
		})
	}
}
