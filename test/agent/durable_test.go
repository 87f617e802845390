package agent

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// It kills a node of the shared cluster, so it does not run in parallel.
func TestACrashUndoesNoCopyAndNoDurableCommand(t *testing.T) {
	copied, durable := newBox(t), newBox(t)
	plain := newBox(t)
	for _, b := range []*box{copied, durable, plain} {
		b.API = running.Client(0)
		b.insist("/resume?node=node-2")
		// An idle actor would be saved as it fell asleep.
		succeeds(t, "actor", "exec", b.Actor, "--keep-awake", "30m", "--", "true")
	}
	succeeds(t, "actor", "cp", "rig_test.go", copied.Actor+":")
	_, status := outcome(t, torpor(t, "actor", "exec", durable.Actor, "--durable", "--", "sh", "-c", "sleep 0.2; touch work; exit 3"))
	rig.Equal(t, "the status", status, 3)
	succeeds(t, "actor", "exec", plain.Actor, "--expect-rollbacks", "0", "--", "touch", "work")
	rig.Check(t, running.Restart("node-2"))
	rig.Check(t, running.Ready(plain.ctx, "node-2"))
	for _, b := range []*box{copied, durable, plain} {
		b.insist("/resume")
	}
	rig.Equal(t, "the files after a copy", copied.sh(`ls`), "rig_test.go")
	rig.Equal(t, "the files after a durable command", durable.sh(`ls`), "work")

	t.Log("a command that expects no rollback does nothing")
	for want, args := range map[int][]string{
		125: {"actor", "exec", plain.Actor, "--expect-rollbacks", "0", "--", "touch", "made"},
		5:   {"actor", "cp", "--expect-rollbacks", "0", "rig_test.go", plain.Actor + ":"},
	} {
		if out, status := outcome(t, torpor(t, args...)); status != want || !strings.Contains(out, "rollback count") {
			t.Errorf("%q: got %q and the status %d, want %d", args, out, status, want)
		}
	}
	var result struct {
		Stdout    string
		Rollbacks uint64
	}
	rig.Check(t, json.Unmarshal([]byte(succeeds(t, "actor", "exec", plain.Actor, "--json", "--expect-rollbacks", "1", "--", "ls")), &result))
	rig.Equal(t, "the files after a plain command", result.Stdout, "")
	rig.Equal(t, "the count", result.Rollbacks, 1)
}
