package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// e2b makes a call to E2B's API, and returns its status and its body.
func (s site) e2b(method, path, body string) (int, string) {
	s.t.Helper()
	resp, err := s.api.Do(s.t.Context(), method, path, rig.Header("X-API-Key: "+s.api.Token), strings.NewReader(body))
	rig.Check(s.t, err)
	return resp.Status, string(resp.Body)
}

func TestARebasedE2BSandboxHasItsNewTemplatesHostsAndFolder(t *testing.T) {
	t.Parallel()
	s := shared(t)
	old, next := rig.NewName("agent"), rig.NewName("agent")
	s.torpor("template", "create", old, "--agent", "--rootfs", rig.PythonRootfs, "--workdir", "/usr", "--allow-egress", "192.0.2.1")
	s.torpor("template", "create", next, "--agent", "--rootfs", rig.PythonRootfs, "--workdir", "/etc", "--allow-egress", "192.0.2.2")
	_, created := s.e2b("POST", "/sandboxes",
		`{"templateID": "`+old+`", "timeout": 3600, "envVars": {"OWN": "own"}, "network": {"denyOut": ["192.0.2.9"]}}`)
	var box struct{ SandboxID string }
	rig.Check(t, json.Unmarshal([]byte(created), &box))
	id := box.SandboxID
	hosts := func() string { return fmt.Sprint(s.show(id).AllowEgress) }

	rebased, err := s.api.Rebase(t.Context(), id, next, "/tmp")
	rig.Check(t, err)
	rig.Equal(t, "its hosts", hosts(), "[192.0.2.2 e2b-deny=192.0.2.9]")
	run := func(script string) string {
		return s.torpor("actor", "exec", id, "--wait", "3m", "--", "sh", "-c", script)
	}
	run("true") // This one is told of the reboot.
	rig.Equal(t, "its variable and its folder", run("echo $OWN $PWD"), "own /etc\n")

	status, _ := s.e2b("PUT", "/sandboxes/"+id+"/network", `{"denyOut": ["192.0.2.8"]}`)
	rig.Equal(t, "the status of an update", status, http.StatusNoContent)
	s.torpor("actor", "rewind", id, rebased.Snapshot, "--wait", "3m")
	rig.Equal(t, "its hosts after the way back", hosts(), "[192.0.2.1 e2b-deny=192.0.2.8]")
	s.e2b("DELETE", "/sandboxes/"+id, "")
}

func TestARebasesSnapshotIsOnlyForTokensThatAllowItsActor(t *testing.T) {
	t.Parallel()
	s, ctx := shared(t), t.Context()
	id, secret := rig.NewName("bob"), rig.NewName("secret")
	s.torpor("template", "create", secret, "--agent", "--rootfs", rig.PythonRootfs, "--egress-header", "example.com=Key: ${secrets.key}")
	rig.Check(t, s.api.CreateActor(ctx, id, secret))
	next := s.edition(rig.NewName("next"))
	withSecret, err := s.api.Rebase(ctx, id, next, "/tmp")
	rig.Check(t, err)
	plain, err := s.api.Rebase(ctx, id, "probe", "/tmp")
	rig.Check(t, err)

	stranger := s.as(client.Scope{Prefix: id + "-"})
	rig.Equal(t, "a stranger's actor", client.Code(stranger.api.CreateActor(ctx, id+"-1", plain.Snapshot)), client.Forbidden)
	rig.Equal(t, "a stranger's deletion", client.Code(stranger.api.DeleteTemplate(ctx, plain.Snapshot)), client.Forbidden)
	made, _ := stranger.e2b("POST", "/sandboxes", `{"templateID": "`+plain.Snapshot+`"}`)
	deleted, _ := stranger.e2b("DELETE", "/templates/"+plain.Snapshot, "")
	_, listed := stranger.e2b("GET", "/snapshots", "")
	rig.Equal(t, "a stranger's calls to E2B's API", fmt.Sprint(made, deleted, strings.Contains(listed, id)), "403 403 false")

	owner := s.as(client.Scope{Prefix: id})
	rig.Check(t, owner.api.CreateActor(ctx, id+"-1", plain.Snapshot))
	rig.Equal(t, "an actor with the secret", client.Code(owner.api.CreateActor(ctx, id+"-2", withSecret.Snapshot)), client.Forbidden)
	rig.Check(t, owner.api.DeleteTemplate(ctx, withSecret.Snapshot))
}

func (s site) packsOfOwner(uid string) []string {
	isOthers := func(file string) bool { return !strings.Contains(file, uid) }
	return slices.DeleteFunc(packsIn(s.t, s.Info().StoreDirs()[0]), isOthers)
}

// ownerOfPacks returns the uid of an actor that has been saved.
func (s site) ownerOfPacks(id string) string {
	s.t.Helper()
	uid := s.show(id).UID
	rig.Equal(s.t, "whether "+id+" has a uid and packs", uid != "" && len(s.packsOfOwner(uid)) > 0, true)
	return uid
}

func TestARebasedForkComesBackWholeAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1, "--hurry")
	old := s.edition("old")
	// awaitGone waits until the store has no pack of an owner's.
	awaitGone := func(uid string) {
		soon.Eventually(t, func() error {
			if left := s.packsOfOwner(uid); len(left) > 0 {
				return fmt.Errorf("packs are left: %v", left)
			}
			return nil
		})
	}
	const digest = "sha256sum /data"
	rig.Check(t, s.api.CreateActor(t.Context(), "source", old))
	sum := s.ask("source", "sh", "head -c 9000000 /dev/urandom >/data; "+digest).Output
	s.torpor("actor", "pause", "source", "--wait", "3m")
	source := s.ownerOfPacks("source")
	s.torpor("actor", "fork", "source", "fork", "--wait", "3m")
	s.torpor("actor", "delete", "source")
	s.note("fork", "one")

	rebased, err := s.api.Rebase(t.Context(), "fork", "probe", "/tmp")
	rig.Check(t, err)
	s.torpor("actor", "rewind", "fork", rebased.Snapshot, "--wait", "3m")
	s.torpor("template", "delete", rebased.Snapshot)
	rig.Check(t, s.api.CreateActor(t.Context(), "later", "probe")) // The collector comes to this one's note after the snapshot's.
	s.note("later", "one")
	s.torpor("actor", "pause", "later", "--wait", "3m")
	later := s.ownerOfPacks("later")
	s.torpor("actor", "delete", "later")
	awaitGone(later)
	s.torpor("store", "check", "--dir", s.Dir())
	rig.Equal(t, "the file that the fork has inherited", s.ask("fork", "sh", digest).Output, sum)

	rebased, err = s.api.Rebase(t.Context(), "fork", "probe", "/tmp")
	rig.Check(t, err)
	s.torpor("template", "delete", rebased.Snapshot)
	awaitGone(source)
	s.torpor("store", "check", "--dir", s.Dir())
	rig.Equal(t, "the fork's notes", s.filed("fork"), "one")
}
