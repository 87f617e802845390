package upgrade

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// state is what testdata/guest.py says of itself.
type state struct{ Files, Ran, Child, Memory, Deleted, Shared string }

// A written is a request that has changed a guest.
type written struct{ key, body, answer string }

// stored is what an old build has stored, and what the test knows of it.
type stored struct {
	*cluster
	states   map[string]state   // states has each actor that has run, as it should be now.
	latest   map[string]written // latest has each actor's latest change.
	earliest written            // earliest is the first change of "dropped", whose answer is no longer kept.
	snapshot state

	token, revoked client.Token
	secret         string
	job            string // job is the pid of a process that the guest agent of "dropped" has started.
}

const farTimer = "2031-05-01T08:00:00Z"

func (s *stored) write(id string, size int) written {
	s.t.Helper()
	w := written{key: rand.Text(), body: strconv.Itoa(size)}
	w.answer = string(s.ok("POST", guest(id, "/write"), w.body, nil, "Idempotency-Key: "+w.key).Body)
	s.latest[id] = w
	return w
}

func (s *stored) stateOf(id string) (now state) {
	s.t.Helper()
	s.ok("GET", guest(id, "/"), "", &now)
	return now
}

// change writes to an actor, and notes how it is then.
func (s *stored) change(id string, size int) {
	s.t.Helper()
	s.write(id, size)
	s.states[id] = s.stateOf(id)
}

func (s *stored) createTemplate() {
	s.torpor("template", "create", "warm", "--rootfs", rig.Rootfs, "--agent", "--warm", "--copy", "testdata/guest.py:/guest.py",
		"--", "python3", "/guest.py")
}

// populate stores something of every kind.
func populate(c *cluster) *stored {
	s := &stored{cluster: c, states: map[string]state{}, latest: map[string]written{}, secret: rand.Text()}
	s.createTemplate()
	for _, id := range []string{"dropped", "cached", "doomed", "clock", "team-a", "awake", "unborn"} {
		s.torpor("actor", "create", id, "--template", "warm")
	}
	s.earliest = s.write("dropped", 100)
	for range 64 {
		s.write("dropped", 100)
	}
	s.job = s.torpor("actor", "exec", "dropped", "--", "sh", "-c", "sleep 999999 >/dev/null 2>&1 & echo $!")
	for _, id := range []string{"dropped", "cached", "doomed", "team-a"} {
		s.change(id, 3<<20)
	}
	for fork, source := range map[string]string{"twin": "dropped", "sibling": "cached", "orphan": "doomed"} {
		s.torpor("actor", "fork", source, fork)
		s.states[fork] = s.states[source]
	}
	s.change("sibling", 1<<20)
	s.torpor("actor", "snapshot", "doomed", "snapshot")
	s.snapshot = s.states["doomed"]
	s.torpor("actor", "delete", "doomed")
	delete(s.states, "doomed")
	delete(s.latest, "doomed")
	s.torpor("actor", "create", "of-snapshot", "--template", "snapshot")
	s.states["of-snapshot"] = s.snapshot

	s.ok("POST", "/v1/tokens", `{"prefix": "team-"}`, &s.token)
	s.ok("POST", "/v1/tokens", `{"prefix": "team-"}`, &s.revoked)
	s.ok("DELETE", "/v1/tokens/"+s.revoked.ID, "", nil)
	_, err := s.try(s.Options.Program, s.secret, "secret", "set", "key")
	rig.Check(s.t, err)
	s.torpor("actor", "limit", "team-a", "--memory", "768MiB", "--allow-egress", server,
		"--egress-header", server+"=X-Api-Key: ${secrets.key}")
	s.checkSecret()
	s.torpor("actor", "pause", "dropped", "--drop")
	s.torpor("actor", "pause", "cached")

	// The old build is stopped while one timer is about to fire, and one actor is awake with unsaved work.
	s.states["clock"] = s.stateOf("clock")
	s.ok("POST", guest("awake", "/hold"), "10m", nil)
	s.change("awake", 1<<20)
	s.ok("POST", guest("clock", "/arm"), "far="+farTimer+", tick=2s, once=5s", nil)
	return s
}

// check checks all that populate has stored. A rebuild raises every count of rollbacks.
func (s *stored) check(when string, rebuilt bool) {
	s.t.Log("checking", when)
	for id, want := range s.states {
		if w, ok := s.latest[id]; ok {
			again := s.ok("POST", guest(id, "/write"), w.body, nil, "Idempotency-Key: "+w.key)
			rig.Equal(s.t, id+"'s answer to a repeat", string(again.Body), w.answer)
		}
		var got state
		rollbacks := s.ok("GET", guest(id, "/"), "", &got).Number("Torpor-Rollbacks")
		rig.Equal(s.t, id+"'s state", got, want)
		rig.Equal(s.t, "whether "+id+" was rolled back", rollbacks > 0 && !rebuilt, false)
	}
	spent := s.call("POST", guest("dropped", "/write"), s.earliest.body, "Idempotency-Key: "+s.earliest.key)
	rig.Equal(s.t, "the answer to an old id", client.Code(spent.Err()), client.AlreadyRan)
	rig.Equal(s.t, "the deleted actor's status", s.call("GET", "/v1/actors/doomed", "").Status, http.StatusNotFound)
	s.mentions(s.torpor("actor", "logs", "dropped"), "the guest has written "+s.earliest.key)
	s.mentions(s.torpor("actor", "exec", "dropped", "--", "cat", "/proc/"+s.job+"/cmdline"), "999999")

	var limits struct{ Memory int }
	s.ok("GET", "/v1/actors/team-a", "", &limits)
	rig.Equal(s.t, "an actor's own limit", limits.Memory, 768<<20)
	s.checkTokens()
	s.checkSecret()
	s.checkTimers()
	if s.t.Failed() {
		s.t.FailNow()
	}
}

func (s *stored) mentions(text, want string) {
	s.t.Helper()
	if !strings.Contains(text, want) {
		s.t.Errorf("%q is not in: %s", want, text)
	}
}

func (s *stored) checkTokens() {
	status := func(token client.Token, id string) int {
		resp, err := client.New(s.Client(0).URL, token.Token).Do(s.t.Context(), "GET", "/v1/actors/"+id, nil, nil)
		rig.Check(s.t, err)
		return resp.Status
	}
	rig.Equal(s.t, "a token's status", status(s.token, "team-a"), http.StatusOK)
	rig.Equal(s.t, "its status beyond its prefix", status(s.token, "cached"), http.StatusForbidden)
	rig.Equal(s.t, "a revoked token's status", status(s.revoked, "team-a"), http.StatusUnauthorized)
}

func (s *stored) checkSecret() {
	var got string
	s.ok("POST", guest("team-a", "/fetch"), "https://"+server+"/", &got)
	rig.Equal(s.t, "the digest of the key that the server got", got, digest([]byte(s.secret)))
}

func (s *stored) checkTimers() {
	s.mentions(string(s.ok("GET", "/v1/actors/clock/timers", "", nil).Body), farTimer)
	var before, fired struct{ Tick, Once, Far int }
	s.ok("GET", guest("clock", "/fired"), "", &before)
	poll.Eventually(s.t, func() error {
		s.ok("GET", guest("clock", "/fired"), "", &fired)
		if fired.Tick == before.Tick || fired.Once == 0 {
			return fmt.Errorf("the timers have gone only from %+v to %+v", before, fired)
		}
		return nil
	})
	rig.Equal(s.t, "the calls of the near timer", fired.Once, 1)
	rig.Equal(s.t, "the calls of the far timer", fired.Far, 0)
}
