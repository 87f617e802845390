package e2b

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestAProgramThatConnectsAgainIsToldOfARollback(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}}
	jobs, monitor := token.Grant{Lineage: []string{"jobs"}}, token.Grant{Lineage: []string{"monitor"}}
	rollbacks := uint64(0)
	call := func(who string, c client, wantNews bool) {
		t.Helper()
		news := c.told(ws) < rollbacks
		if news != wantNews {
			t.Fatalf("whether %s is told is %v", who, news)
		}
		if news {
			(&crashReport{to: c, rollbacks: rollbacks}).noteArrival(&ws)
		}
	}
	rollbacks++
	call("the only client", creator, true)
	call("a client after all have been told", connectCaller(&ws, jobs, rollbacks), false)
	watcher := connectCaller(&ws, jobs, rollbacks)

	rollbacks++
	call("the creator", creator, true)
	call("a client that stays connected", watcher, true)
	call("a client of another key", connectCaller(&ws, monitor, rollbacks), true)
	call("the next client of that key", connectCaller(&ws, monitor, rollbacks), false)
	job := connectCaller(&ws, jobs, rollbacks)
	connectCaller(&ws, jobs, rollbacks) // This one makes no call.
	call("the next job", job, true)
	call("the job after that", connectCaller(&ws, jobs, rollbacks), false)
}
