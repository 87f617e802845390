package durable

import (
	"net/http"
	"os/exec"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// newDyingTemplate makes a template that has testdata/dying.py. args are the end of the command line that makes it.
func newDyingTemplate(t *testing.T, args ...string) (template string) {
	template = rig.NewName("dying")
	create := []string{"template", "create", template, "--rootfs", rig.PythonRootfs, "--copy", "testdata/dying.py:/dying.py"}
	cmd := exec.Command(rig.Program, append(create, args...)...)
	cmd.Env = append(cmd.Environ(), rig.ClientEnv(shared(t).Info())...)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return template
}

// wantRollback pauses an actor that is dying, and checks that it goes on from the checkpoint that has its first request.
func (a actor) wantRollback() {
	a.t.Helper()
	sound := a.status().Checkpoint
	a.pause()
	rig.Equal(a.t, "the checkpoint after the pause", a.status().Checkpoint, sound)
	if a.t.Failed() {
		return
	}
	resp := a.get("/count")
	rig.Equal(a.t, "the count", string(resp.Body), "2")
	rig.Equal(a.t, "the rollbacks", number(a.t, resp, "Torpor-Rollbacks"), 1)
}

// Where the guest is certain to exit, its death is held up for an hour, so only the save can end it.
func TestAGuestThatHasBegunToDieIsNotSaved(t *testing.T) {
	t.Parallel()
	const parent = "import os; os.spawnlp(os.P_WAIT, 'python3', 'python3', '/dying.py', '8080')"
	for name, c := range map[string]struct {
		args    []string
		seconds string
	}{
		"pid 1":               {[]string{"--", "python3", "/dying.py", "8080", "share-the-port"}, "3600"},
		"the agent's command": {[]string{"--agent", "--", "python3", "/dying.py", "8080", "share-the-port"}, "3600"},
		"a child's server":    {[]string{"--", "python3", "-c", parent}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			template := newDyingTemplate(t, c.args...)
			for _, death := range []string{"exit", "signal"} {
				t.Run(death, func(t *testing.T) {
					a := newActor(t, shared(t), template)
					a.get("/count")
					a.drop()
					a.doom("/" + death + "?" + c.seconds)
					a.wantRollback()
				})
			}
		})
	}
}

func TestAServerIsMissedThoughNoRequestHasReachedItSinceTheWake(t *testing.T) {
	t.Parallel()
	const twoServers = `import os, time
os.spawnlp(os.P_NOWAIT, 'python3', 'python3', '/dying.py', '8081')
os.spawnlp(os.P_WAIT, 'python3', 'python3', '/dying.py', '8080')
time.sleep(1)`
	const otherPort = "Torpor-Port: 8081"
	a := newActor(t, shared(t), newDyingTemplate(t, "--", "python3", "-c", twoServers))
	a.get("/count")
	server := string(a.get("/pid").Body)
	poll.Eventually(t, func() error {
		resp, err := a.api.Call(t.Context(), a.id, http.MethodGet, "/pid", rig.Header(otherPort), nil)
		rig.Check(t, err)
		return resp.Err()
	})
	a.drop()
	a.doom("/kill?"+server, otherPort)
	a.wantRollback()
}

// doom makes a request that the guest dies of. On a busy machine it may do so before the answer has got out.
func (a actor) doom(path string, headers ...string) {
	a.t.Helper()
	if err := a.try(path, headers...); client.Code(err) != client.Interrupted {
		rig.Check(a.t, err)
	}
}

// drop pauses an actor, so that its next wake is from packs.
func (a actor) drop() {
	a.t.Helper()
	_, err := a.api.Do(a.t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/pause?drop=true", rig.Header("Torpor-Wait: 2m"), nil)
	rig.Check(a.t, err)
}
