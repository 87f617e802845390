package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

// The clients keep their sessions and their address, while the cluster behind that is replaced by a backup of it.
func TestEveryClientIsToldWhatARestoreHasUndone(t *testing.T) {
	var current atomic.Pointer[link]
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { current.Load().ServeHTTP(w, r) }))
	t.Cleanup(front.Close)
	serve := func(dir string) *rig.Cluster {
		args := []string{"--lease", "1m", "--node-memory", "2GiB"}
		c := rig.Start(t, localcluster.Options{Dir: dir, Nodes: 1, Workers: len(drivers), Args: args})
		current.Store(&link{links: new(links), router: c.Info().Routers[0]})
		return c
	}
	original := serve("")
	rig.Check(t, makeTemplate(original))
	durably := func(text string) step { return step{Op: "call", Name: "/" + text, Durable: true} }
	var users []*user
	for language, start := range drivers {
		u := &user{t: t, language: language, drive: start(t), id: language}
		u.do(step{Op: "connect", URLs: []string{front.URL}, Text: original.Info().Token, Seconds: rig.Patience.Seconds()})
		u.do(step{Op: "create", Name: template})
		u.do(durably("kept"))
		users = append(users, u)
	}

	backup, dir := rig.TempDir(t), rig.TempDir(t)
	rig.Check(t, torpor(original, "backup", "create", backup, "--dir", original.Dir()))
	for _, u := range users {
		u.do(durably("undone"))
	}
	rig.Check(t, original.Stop())
	rig.Check(t, torpor(original, "backup", "restore", backup, "--dir", dir, "--secret-file", localcluster.SecretPath(original.Dir())))
	serve(dir)

	for _, u := range users {
		told := u.fails(durably("unaware"), "rollback", client.StateLost)
		rig.Equal(t, "what was undone in "+u.language, fmt.Sprint(told.Undid), "[false true]")
		u.do(step{Op: "accept"})
		u.hasNotes("", "kept")
	}
}
