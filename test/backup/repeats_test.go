package backup

import (
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func (s site) do(method, id, rest, body string, header ...string) *client.Response {
	s.t.Helper()
	resp, err := s.api.Do(s.t.Context(), method, "/v1/actors/"+id+rest, rig.Header(header...), strings.NewReader(body))
	rig.Check(s.t, err)
	return resp
}

func TestNoCallWithAnOldUIDReachesTheNextActor(t *testing.T) {
	t.Parallel()
	s := shared(t)
	id := s.actor("reused")
	old := s.do(http.MethodGet, id, "", "").Header.Get("Torpor-Uid")
	s.torpor("actor", "delete", id)
	rig.Check(t, s.api.CreateActor(t.Context(), id, "probe"))
	s.note(id, "a?header=Torpor-Timer:later=1h")
	calls := [][3]string{
		{"GET", ""}, {"GET", "/timers"}, {"GET", "/logs"}, {"GET", "/timeline"}, {"POST", "/prefetch"}, {"DELETE", "/timers/later"},
		{"PUT", "", `{"template": "probe"}`}, {"PATCH", "", `{"labels": {"a": "b"}}`}, {"POST", "/pause"}, {"POST", "/reboot"}, {"DELETE", ""},
	}
	for _, c := range calls {
		rig.Equal(t, c[0]+" "+c[1], client.Code(s.do(c[0], id, c[1], c[2], "Torpor-Uid: "+old).Err()), client.NotFound)
	}
	rig.Equal(t, "whether it has its timer", strings.Contains(s.torpor("actor", "timers", id), "later"), true)
	own := s.do(http.MethodGet, id, "", "").Header.Get("Torpor-Uid")
	for _, c := range calls {
		rig.Check(t, s.do(c[0], id, c[1], c[2], "Torpor-Uid: "+own).Err())
	}
}

func TestTheRepeatOfAForkMakesNothingWhateverHasBeenDeleted(t *testing.T) {
	t.Parallel()
	s := shared(t)
	for _, deleted := range [][]string{{"-two"}, {"-one", "-two"}, {""}, {"", "-two"}} {
		id := s.actor("source", "a")
		fork := func(key string) *client.Response {
			return s.do(http.MethodPost, id, "/fork", `{"ids": ["`+id+`-one", "`+id+`-two"]}`, "Idempotency-Key: "+key)
		}
		first := fork("once")
		rig.Equal(t, "the fork's status", first.Status, http.StatusCreated)
		s.note(id, "b")
		for _, suffix := range deleted {
			s.torpor("actor", "delete", id+suffix)
		}
		repeat := fork("once")
		rig.Equal(t, "the repeat's status", repeat.Status, http.StatusOK)
		// Nothing remembers the uid of a fork that has been deleted.
		withoutDeleted := func(answer []byte) string {
			for _, suffix := range deleted {
				answer = regexp.MustCompile(`"`+id+suffix+`":"\w+"`).ReplaceAll(answer, nil)
			}
			return string(answer)
		}
		rig.Equal(t, "the repeat's answer", withoutDeleted(repeat.Body), withoutDeleted(first.Body))
		for _, suffix := range deleted {
			rig.Equal(t, "a GET of "+id+suffix, s.do(http.MethodGet, id+suffix, "", "").Status, http.StatusNotFound)
		}
		if deleted[0] == "" {
			rig.Equal(t, "another call's status", fork("another").Status, http.StatusNotFound)
		}
	}
}

func TestAGetIsRightWhileTheHolderIsSilent(t *testing.T) {
	t.Parallel()
	s := start(t, "", 2, "--store", rig.TempDir(t))
	id := s.actor("silent")
	rig.Check(t, s.api.Resume(t.Context(), id, "node-2"))
	holder := s.note(id, "a?header=Torpor-Keep-Awake:1h").Header.Get("Torpor-Node")
	if holder != "node-2" {
		s.api = s.Client(1)
	}
	s.Freeze(t, holder)
	defer s.Signal(holder, syscall.SIGCONT)
	if a := s.show(id); a.Node != "" && !a.Stale {
		t.Errorf("a GET passed a guess off as the truth: %+v", a)
	}
}
