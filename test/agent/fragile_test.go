package agent

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
	"github.com/torpor-dev/torpor/test/strict"
)

// fragileTemplate has a command of its own, whose end is a crash.
func fragileTemplate(t *testing.T) string {
	name := rig.NewName("fragile")
	// With no periodic saves, only a request's own save can keep its work.
	flags := []string{"--checkpoint-every", "1h"}
	if strict.On() { // A periodic save may then hold the order to exit, and only a rewind helps such a guest.
		flags = nil
	}
	create := []string{"template", "create", name, "--rootfs", rig.Rootfs, "--agent", "--port", "49983"}
	succeeds(t, slices.Concat(create, flags, []string{"--", "sleep", "infinity"})...)
	return name
}

// crash rolls an actor of fragileTemplate back to its last checkpoint.
func (b *box) crash() {
	b.t.Helper()
	b.t.Cleanup(func() {
		if b.t.Failed() {
			b.t.Log(succeeds(b.t, "actor", "timeline", b.Actor))
		}
	})
	_, err := b.Run(b.ctx, bash(`until pkill -f '^sleep infinity'; do :; done; sleep 1000`), nil, io.Discard, io.Discard)
	rig.Equal(b.t, "the error of a crash", err, agent.ErrRolledBack)
}

func TestAGuestsExitUndoesNoCopyAndNoDurableCommand(t *testing.T) {
	t.Parallel()
	b := boxOf(t, fragileTemplate(t))
	file := filepath.Join(t.TempDir(), "copied")
	rig.Check(t, os.WriteFile(file, nil, 0o644))
	succeeds(t, "actor", "cp", file, b.Actor+":/srv")
	b.crash()
	rig.Equal(t, "the files after a copy", b.sh(`ls /srv`), "copied")

	_, status := outcome(t, torpor(t, "actor", "exec", b.Actor, "--durable", "--", "sh", "-c", "sleep 0.2; touch /srv/durable; exit 3"))
	rig.Equal(t, "the status", status, 3)
	b.crash()
	rig.Equal(t, "the files after a durable command", b.sh(`echo $(ls /srv)`), "copied durable")
}

func TestACommandThatExpectsOtherRollbacksDoesNothing(t *testing.T) {
	t.Parallel()
	b := boxOf(t, fragileTemplate(t))
	b.insist("/resume")
	b.insist("/pause")
	b.crash()
	for want, args := range map[int][]string{
		125: {"actor", "exec", b.Actor, "--expect-rollbacks", "0", "--", "touch", "/srv/made"},
		5:   {"actor", "cp", "--expect-rollbacks", "0", "rig_test.go", b.Actor + ":/srv"},
	} {
		if out, status := outcome(t, torpor(t, args...)); status != want || !strings.Contains(out, "rollback count") {
			t.Errorf("%q: got %q and the status %d, want %d", args, out, status, want)
		}
	}
	count := b.status().Rollbacks
	var result struct {
		Stdout    string
		Rollbacks uint64
	}
	out := succeeds(t, "actor", "exec", b.Actor, "--json", "--expect-rollbacks", fmt.Sprint(count), "--", "ls", "/srv")
	rig.Check(t, json.Unmarshal([]byte(out), &result))
	rig.Equal(t, "the files", result.Stdout, "")
	rig.Equal(t, "the count", result.Rollbacks, count)
}
