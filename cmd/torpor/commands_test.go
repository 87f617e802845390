package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/sandbox/network"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir()})
	sh := clientOf(r.Info())
	sh.prints(t, r.Info().Token, "secret", "token", "--secret-file", localcluster.SecretPath(r.Dir()))
	sh.prints(t, "node-1", "status")
	sh.newActor(t, "--env", "COLOUR=red", "--env", "COLOUR=light, blue", "--workdir", "/usr", "--memory", "300MiB")
	sh.prints(t, "300MiB", "template", "list")
	sh.guestPrints(t, "light, blue in /usr", "echo $COLOUR in $PWD")
	sh.prints(t, "Torpor-Woke-From", "actor", "call", "a", "/x?y", "--include", longWait)
	sh.prints(t, `"body": "2"`, "actor", "call", "a", "--json", longWait)
	sh.fails(t, "the actor answered 501", "actor", "call", "a", "-X", "PATCH", longWait)

	var paused client.Paused
	var shown client.Actor
	rig.Check(t, json.Unmarshal([]byte(sh.ok(t, "actor", "pause", "a", "--drop", "--json")), &paused))
	rig.Check(t, json.Unmarshal([]byte(sh.ok(t, "actor", "show", "a", "--json")), &shown))
	if shown.State != "asleep" || shown.Checkpoint != paused.Checkpoint || paused.Checkpoint == 0 {
		t.Errorf("after the pause %+v, the actor is %+v", paused, shown)
	}
	sh.prints(t, "node-1", "actor", "resume", "a", "--node", "node-1")
	sh.ok(t, "actor", "create", "b", "--template", "shell")
	sh.prints(t, "add --after a", "actor", "list", "--limit", "1")

	// This refusal comes when hardly any of the files have been sent.
	sh.fails(t, "409 conflict", "template", "create", "shell", "--rootfs", rig.Rootfs, "--", "true")
	sh.fails(t, "409 conflict", "template", "delete", "shell")
	sh.fails(t, "404 not_found", "actor", "call", "nobody")
	append(sh, "TORPOR_TOKEN=wrong").fails(t, "401 unauthenticated", "status")
	sh.ok(t, "actor", "delete", "a")
	sh.ok(t, "actor", "delete", "b")
	sh.ok(t, "template", "delete", "shell")
	rig.Check(t, r.Stop())
}

func TestCommandsSayWhatToDo(t *testing.T) {
	t.Parallel()
	shell{}.fails(t, "TORPOR_TOKEN is not set", "status")
	shell{}.fails(t, "torpor secret new", "node", "--dir", t.TempDir())
	sh := shell{"TORPOR_URL=http://127.0.0.1:1", "TORPOR_TOKEN=x", "TORPOR_SECRET=short"}
	for want, args := range map[string][]string{
		"Is Torpor running":         {"status"},
		`unknown command "wake"`:    {"actor", "wake"},
		"Usage: torpor actor show":  {"actor", "show"},
		"--count must be":           {"actor", "create", "a", "--count", "0"},
		"not a valid template name": {"template", "create", "Big", "--rootfs", "testdata", "--", "true"},
		"put -- before":             {"template", "create", "t", "--rootfs", "testdata", "true"},
		"either --rootfs or":        {"template", "create", "t", "--", "true"},
		"give the guest's command":  {"template", "create", "t", "--rootfs", "testdata"},
		"/no/such/tree":             {"template", "create", "t", "--rootfs", "/no/such/tree", "--", "true"},
		"write KEY=VALUE":           {"template", "create", "t", "--rootfs", "testdata", "--env", "A", "--", "true"},
		"such as pypi.org:443":      {"template", "create", "t", "--rootfs", "testdata", "--allow-egress", "https://pypi.org", "--", "true"},
		"give --join":               {"store", "--dir", t.TempDir()},
		"--members must list":       {"registry", "--name", "a", "--members", "b=10.0.0.1"},
		"secret is too short":       {"secret", "token"},
	} {
		sh.fails(t, want, args...)
	}
}

func TestEgressFromARealSandbox(t *testing.T) {
	t.Parallel()
	r := launch(t, localcluster.Options{Dir: t.TempDir()})
	sh := clientOf(r.Info())
	allowed := witness(t, "127.0.0.1")
	forbidden := witness(t, "127.0.0.1")
	sh.newActor(t, "--allow-egress", fmt.Sprint("localhost:", allowed), "--allow-egress", "allowed.test:443")

	const refused = "exit 7" // curl's code for it; a silent drop would give 28
	curl := `curl -s --connect-timeout 60 %s:%d; echo " exit $?"`
	sh.guestPrints(t, "hello from outside", curl, network.HostIP, allowed)
	sh.guestPrints(t, refused, curl, network.HostIP, forbidden)
	sh.guestPrints(t, refused, curl, "169.254.169.254", 80)
	sh.guestPrints(t, refused, curl, "allowed.test", 80)
	sh.guestPrints(t, "exit 6", curl, "other.test", 443) // curl's status 6 means that the name was not found.

	// The guest's own /etc/hosts has localhost, so ask DNS itself, and keep the answer through a sleep.
	sh.guestPrints(t, "198.19.", "getent -s dns ahostsv4 localhost | awk 'NR == 1 { print $1 }' | tee /tmp/address")
	// A connection that is open at the sleep must fail afterwards, and not hang.
	sh.guestPrints(t, "", `(exec 3<>/dev/tcp/%s/%d; touch /tmp/open; cat <&3; touch /tmp/ended) >/dev/null 2>&1 &
		until [ -e /tmp/open ]; do sleep 0.02; done`, network.HostIP, allowed)
	sh.ok(t, "actor", "pause", "a", "--drop")
	sh.guestPrints(t, "hello from outside", curl, "$(cat /tmp/address)", allowed)
	sh.guestPrints(t, "ended", "until ls /tmp/ended 2>/dev/null; do sleep 0.02; done")
	rig.Check(t, r.Stop())
}
