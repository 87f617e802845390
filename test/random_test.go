package test

import (
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// drawer is warm, and its Python and its Node have drawn numbers before the template is saved.
var drawer = guest{
	name:   "drawer",
	script: func() ([]byte, error) { return os.ReadFile("../internal/sandbox/gvisor/testdata/programs/draws.py") },
	spec:   client.Spec{Warm: true},
}

func TestOnlyCopiesAndRollbacksSeedTheGeneratorsAgain(t *testing.T) {
	t.Parallel()
	r := four.get(t)
	seen := map[string]bool{}
	// check wants new numbers, and a guest that has been told of a copy only if it is one.
	check := func(a *actor, event string, isCopy bool) {
		t.Helper()
		var drawn map[string]string
		a.call("/draw").decode(&drawn)
		for name, value := range drawn {
			if seen[value] {
				t.Errorf("after %s, %s gave %s again", event, name, value)
			}
			seen[value] = true
		}
		var state struct {
			Marks     string
			Changed   bool
			BootMoved float64
		}
		a.call("/state").decode(&state)
		rig.Equal(t, "a new generation after "+event, state.Changed, isCopy)
		rig.Equal(t, "the boot clock keeps up with the wall clock after "+event, state.BootMoved < 0.5, true)
		rig.Equal(t, "the pages after "+event, state.Marks, map[bool]string{true: "a-c", false: "abc"}[isCopy])
	}

	a := r.actor(t, drawer)
	check(a, "a warm start", true)
	a.move()
	check(a, "a move", false)
	check(r.actor(t, drawer), "a later warm start", true)

	fork := a.fork()
	snapshot := rig.NewName("snapshot")
	a.do(http.MethodPost, "/snapshot", marshal(map[string]string{"name": snapshot})).ok()
	a.pause(client.DropAll)
	check(a, "being forked", false)
	check(fork, "a fork", true)
	check(r.actorOf(t, snapshot), "a start from a snapshot", true)
	fork.pause(client.DropAll)
	check(fork, "a fork's first sleep", false)

	// The first node keeps the actor in RAM, and must not thaw that after the actor has been rolled back on another.
	home := a.do(http.MethodPost, "/pause", nil).ok().Header.Get("Torpor-Node")
	other := map[bool]string{true: "node-2", false: "node-1"}[home == "node-1"]
	a.do(http.MethodPost, "/resume?node="+other, nil).ok()
	check(a, "a wake on another node", false)
	for rollbacks := uint64(1); rollbacks <= 2; rollbacks++ {
		a.call("/exit").refused(http.StatusBadGateway, "interrupted")
		a.awaitRollbacks(rollbacks)
		a.do(http.MethodPost, "/resume?node="+home, nil).ok()
		check(a, fmt.Sprint("rollback ", rollbacks), true)
	}
}
