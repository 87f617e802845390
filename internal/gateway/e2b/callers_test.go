package e2b

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestAProgramThatConnectsAgainIsToldOfARollback(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}}
	jobs, monitor := apiKey("jobs", -time.Hour), apiKey("monitor", -time.Hour)
	rollbacks := uint64(0)
	connect := func(key registry.Token) client { return new(Server).connectCaller(t.Context(), &ws, key, rollbacks) }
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
	call("a client after all have been told", connect(jobs), false)
	watcher := connect(jobs)

	rollbacks++
	call("the creator", creator, true)
	call("a client that stays connected", watcher, true)
	call("a client of another key", connect(monitor), true)
	call("the next client of that key", connect(monitor), false)
	job := connect(jobs)
	connect(jobs) // This one makes no call.
	call("the next job", job, true)
	call("the job after that", connect(jobs), false)
}

// apiKey returns a key that is issued so long from now.
func apiKey(id string, after time.Duration) registry.Token {
	return registry.Token{Grant: token.Grant{Lineage: []string{id}}, Created: time.Now().Add(after)}
}

func TestAProgramWithAKeyForEachJobGetsOverARollback(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}} // The creator has gone, and is never told.
	isTold := func(key registry.Token, rollbacks uint64) bool {
		c := new(Server).connectCaller(t.Context(), &ws, key, rollbacks)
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
	s := callTo(t, nil) // The creator has gone, and is never told.
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	const keys = 2*maxCallers + 1
	toldInRound := func(rollbacks uint64) (told int) {
		for key := range keys {
			var c client
			ws, err := s.change(ctx, s.ws, func(ws *registry.Workspace) error {
				c = s.connectCaller(ctx, ws, apiKey(fmt.Sprint(key), -time.Hour), rollbacks)
				return nil
			})
			must(t, err)
			if c.told(ws) < rollbacks {
				s.recordTold(ctx, &crashReport{ws: ws, to: c, rollbacks: rollbacks})
				told++
			}
		}
		return told
	}
	for rollbacks := uint64(1); rollbacks <= 2; rollbacks++ {
		if told := toldInRound(rollbacks); told != keys {
			t.Fatalf("only %d of %d keys were told", told, keys)
		}
		if told := toldInRound(rollbacks); told > 0 {
			t.Errorf("%d keys were told of the same rollback again", told)
		}
	}
	must(t, s.delete(ctx, s.ws.ID))
	if told, err := s.Registry.Workspaces().KeyTold(ctx, s.ws, "0"); told != 0 || err != nil {
		t.Errorf("a key's row has outlived its sandbox: %d, %v", told, err)
	}
}

func TestBehindAProxyAnyNumberOfClientsSinceACrashAreToldOnce(t *testing.T) {
	ws := registry.Workspace{Clients: []registry.ClientRun{{}}}
	connect := func(rollbacks uint64) client {
		return new(Server).connectCaller(t.Context(), &ws, apiKey("jobs", -time.Hour), rollbacks)
	}
	isLetThrough := func(c client, rollbacks uint64) bool {
		(&crashReport{to: c, rollbacks: rollbacks, throughProxy: true}).noteArrival(&ws)
		return c.told(ws) == rollbacks
	}
	earlier := connect(0)
	var since []client
	for range 2 * maxCallerClients {
		since = append(since, connect(1))
	}
	for _, c := range since {
		if !isLetThrough(c, 1) {
			t.Errorf("client %d keeps failing", c)
		}
	}
	if isLetThrough(creator, 1) || isLetThrough(earlier, 1) || isLetThrough(since[1], 2) {
		t.Error("a client from before a crash was let through")
	}
}
