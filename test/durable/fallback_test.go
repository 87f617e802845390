package durable

import (
	_ "embed"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

//go:embed testdata/doomed.py
var doomedGuest []byte

func command(t *testing.T, c *rig.Cluster, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), rig.Program, args...)
	cmd.Env = append(cmd.Environ(), append(rig.ClientEnv(c.Info()), "XDG_CACHE_HOME="+t.TempDir())...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("torpor %q: %v: %s", args, err, output)
	}
	return string(output)
}

// try returns the error of a request.
func (a actor) try(path string, headers ...string) error {
	resp, err := a.api.Call(a.t.Context(), a.id, http.MethodGet, path, rig.Header(append(headers, "Torpor-Wait: 2m")...), nil)
	if err != nil {
		return err
	}
	return resp.Err()
}

// newDoomedActor returns an actor in a crash loop, and its last sound checkpoint, which has two requests.
func newDoomedActor(t *testing.T, c *rig.Cluster, laterAnswers int) (a actor, sound uint64) {
	a = actor{t, c.Client(0), rig.NewName("a")} // A client that retries would object to the rollbacks.
	rig.Check(t, a.api.Retrying().CreateActor(t.Context(), a.id, "guest"))
	a.get("/", durably)
	sound = number(t, a.get("/", durably), "Torpor-Checkpoint")
	a.get(fmt.Sprint("/doom?", laterAnswers), durably, "Idempotency-Key: fatal")
	for range laterAnswers {
		a.get("/", durably)
	}
	for range 3 {
		rig.Equal(t, "a request to the doomed guest", client.Code(a.try("/")), client.Interrupted)
		rig.Equal(t, "whether it has crashed", poll.Until(func() bool { return a.status().Node == "" }), true)
	}
	return a, sound
}

func TestAClientCanGoBackToBeforeACheckpointThatHoldsAnExit(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 2, doomedGuest)
	for _, laterAnswers := range []int{0, 5} {
		a, sound := newDoomedActor(t, c, laterAnswers)
		advice := fmt.Sprintf("torpor actor rewind %s --checkpoint %d", a.id, sound)
		for _, text := range []string{fmt.Sprint(a.try("/")), command(t, c, "actor", "show", a.id)} {
			if !strings.Contains(text, advice) {
				t.Errorf("%q does not advise %q", text, advice)
			}
		}
		rig.Equal(t, "whether it has crashed", poll.Until(func() bool { return a.status().Node == "" }), true)
		before := a.status()
		_, err := a.api.RewindToCheckpoint(t.Context(), a.id, before.Checkpoint)
		rig.Equal(t, "a rewind to what is no fallback", client.Code(err), client.Conflict)

		command(t, c, append(strings.Fields(advice)[1:], "--wait=2m")...)
		after := a.status()
		rig.Equal(t, "the rollbacks", after.Rollbacks, before.Rollbacks+1)
		rig.Equal(t, "the first lost request", after.Lost[0].First, 3)
		rig.Equal(t, "the crash loop", after.CrashLoop, nil)
		rig.Equal(t, "the count", string(a.get("/").Body), "3")
		repeat := a.try(fmt.Sprint("/doom?", laterAnswers), "Idempotency-Key: fatal")
		rig.Equal(t, "a repeat of the fatal request", client.Code(repeat), client.RolledBack)
	}
}

func TestFallbacksOutliveABackupAndItsRestore(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 1, doomedGuest)
	a, _ := newDoomedActor(t, c, 5)
	backup, restored := rig.TempDir(t), options(1)
	restored.Dir = rig.TempDir(t)
	command(t, c, "backup", "create", backup, "--dir", c.Dir())
	rig.Check(t, c.Stop())
	command(t, c, "backup", "restore", backup, "--dir", restored.Dir, "--secret-file", localcluster.SecretPath(c.Dir()))

	a.api = rig.Start(t, restored).Client(0)
	fallbacks := a.status().CrashLoop.Fallbacks
	rig.Equal(t, "the count of fallbacks", len(fallbacks) >= 2, true)
	for _, checkpoint := range fallbacks { // Each of the first checkpoints added one request.
		_, err := a.api.Retrying().RewindToCheckpoint(t.Context(), a.id, checkpoint)
		rig.Check(t, err)
		rig.Equal(t, "the count", string(a.get("/", durably).Body), fmt.Sprint(checkpoint+1))
	}
}
