package clients

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// A user has a new client in one of the languages, and a new actor.
type user struct {
	t        testing.TB
	language string
	drive    driver
	id       string
}

func newUser(t testing.TB, language string, drive driver, routers []string) *user {
	u := &user{t: t, language: language, drive: drive, id: newID(t)}
	u.connect(routers)
	u.do(step{Op: "create", Name: template})
	return u
}

func (u *user) connect(routers []string) {
	u.do(step{Op: "connect", URLs: routers, Text: cluster.Info().Token, Seconds: rig.Patience.Seconds()})
}

// try takes a step, with the user's actor unless it names another.
func (u *user) try(s step) outcome {
	if s.ID == "" {
		s.ID = u.id
	}
	return u.drive(s)
}

func (u *user) do(s step) outcome {
	u.t.Helper()
	out := u.try(s)
	if out.Error != "" {
		u.t.Fatalf("%s %s in %s: %s: %s", s.Op, s.Name, u.language, out.Error, out.Detail)
	}
	return out
}

// fails takes a step that must end in one kind of error, with a code if that is not empty.
func (u *user) fails(s step, kind, code string) outcome {
	u.t.Helper()
	out := u.try(s)
	if out.Error != kind || code != "" && out.Code != code {
		u.t.Fatalf("%s %s in %s should fail with %s %s, and gave %+.200v", s.Op, s.Name, u.language, kind, code, out)
	}
	return out
}

// note is a request that the probe notes, and that keeps it from being saved by a sleep.
func note(text string) step {
	return step{Op: "call", Name: "/" + text + "?header=Torpor-Keep-Awake:1h"}
}

func (u *user) hasNotes(id, want string) {
	u.t.Helper()
	var log struct{ Notes []string }
	rig.Check(u.t, json.Unmarshal([]byte(u.do(step{Op: "call", ID: id, Name: "/log"}).Text), &log))
	rig.Equal(u.t, "the requests that have run", strings.Join(log.Notes, " "), want)
}

func (u *user) sh(command string) string {
	u.t.Helper()
	return u.do(step{Op: "run", Text: command}).Text
}

// randomFile returns the path of a new file, and its sum.
func randomFile(t testing.TB, size int) (path, itsSum string) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	path = filepath.Join(t.TempDir(), "random")
	rig.Check(t, os.WriteFile(path, data, 0o644))
	return path, sum(data)
}
