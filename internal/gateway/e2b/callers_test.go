package e2b

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestAProgramThatConnectsAgainIsToldOfARollback(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}}
	jobs, monitor := apiKey("jobs", -time.Hour), apiKey("monitor", -time.Hour)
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

// apiKey returns a key that is issued so long from now.
func apiKey(id string, after time.Duration) registry.Token {
	return registry.Token{Grant: token.Grant{Lineage: []string{id}}, Created: time.Now().Add(after)}
}

func TestAProgramWithAKeyForEachJobGetsOverARollback(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}} // The creator has gone, and is never told.
	isTold := func(key registry.Token, rollbacks uint64) bool {
		c := connectCaller(&ws, key, rollbacks)
		news := c.told(ws) < rollbacks
		if news {
			(&crashReport{to: c, rollbacks: rollbacks}).noteArrival(&ws)
		}
		return news
	}
	if !isTold(apiKey("monitor", -time.Hour), 1) {
		t.Error("the monitor was not told")
	}
	for job := range 2 * maxCallers {
		if told := isTold(apiKey(fmt.Sprint(job), time.Hour), 1); told != (job == 0) {
			t.Fatalf("whether job %d is told is %v", job, told)
		}
	}
	if !isTold(apiKey("writer", -time.Hour), 1) {
		t.Error("a key from before the rollback was not told")
	}
	if !isTold(apiKey("0", time.Hour), 2) {
		t.Error("a job's key was not told of the next rollback")
	}
}

func TestManyKeysThatTakeTurnsAreEachToldOnce(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}} // The creator has gone, and is never told.
	const keys = maxCallers + 1
	toldInRound := func() (told int) {
		for key := range keys {
			if c := connectCaller(&ws, apiKey(fmt.Sprint(key), -time.Hour), 1); c.told(ws) == 0 {
				(&crashReport{to: c, rollbacks: 1}).noteArrival(&ws)
				told++
			}
		}
		return told
	}
	if told := toldInRound(); told != keys {
		t.Fatalf("only %d of %d keys were told", told, keys)
	}
	var err error
	if told := toldInRound(); told > 0 {
		err = fmt.Errorf("%d keys were told of the same rollback again", told)
	}
	knownbug.Expect(t, "GAT-5", err)
}
