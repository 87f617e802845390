package durable

import (
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/test/rig"
)

func wasDurable(t *testing.T, resp *client.Response) bool {
	return number(t, resp, "Torpor-Checkpoint") >= number(t, resp, "Torpor-Epoch")
}

func TestEachWayToSyncMakesOneAnswerDurable(t *testing.T) {
	t.Parallel()
	a := newActor(t, shared(t), "guest")
	for _, deed := range []string{"fsync", "fsync-folder", "fdatasync", "sync", "syncfs", "msync", "o-sync", "o-dsync"} {
		rig.Equal(t, "durable after "+deed, wasDurable(t, a.get("/before/"+deed)), true)
		rig.Equal(t, "durable after the write that follows "+deed, wasDurable(t, a.get("/before/write")), false)
	}
	rig.Equal(t, "durable after an fsync in /dev/shm", wasDurable(t, a.get("/before/fsync-in-ram")), false)
	a.pause()
	rig.Equal(t, "durable after a wake", wasDurable(t, a.get("/before/write")), false)
}

func TestEachWayToSyncOnAFUSEMountMakesAnAnswerDurable(t *testing.T) {
	t.Parallel()
	a := newActor(t, ownCluster(t, 1, guest), "guest")
	for _, deed := range []string{"fuse-fsync", "fuse-fsync-folder", "fuse-syncfs", "fuse-o-dsync"} {
		rig.Equal(t, "durable after "+deed, wasDurable(t, a.get("/before/"+deed)), true)
		rig.Equal(t, "durable after the write that follows "+deed, wasDurable(t, a.get("/before/write")), false)
	}
	rig.Equal(t, "the error of a sync that the server refuses", string(a.get("/before/fuse-refused-sync").Body), "ENOSPC")
}

func TestAnAnswerEndsOnlyOnceASyncInItsMiddleIsSaved(t *testing.T) {
	t.Parallel()
	a := newActor(t, shared(t), "guest")
	epoch := number(t, a.get("/during/fsync"), "Torpor-Epoch")
	if saved := a.status().Checkpoint; saved < epoch {
		t.Errorf("an answer of epoch %d has ended, and the checkpoint is %d", epoch, saved)
	}
}

func TestATemplateMayIgnoreSyncs(t *testing.T) {
	t.Parallel()
	a := newActor(t, shared(t), "careless")
	rig.Equal(t, "durable after an fsync", wasDurable(t, a.get("/before/fsync")), false)
	rig.Equal(t, "durable when the client asks", wasDurable(t, a.get("/before/fsync", durably)), true)
}

func TestWhatACommandHasSyncedOutlivesItsNode(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, options(1))
	a := newActor(t, c, "base")
	shell := func(script string) string {
		var out strings.Builder
		end, err := agent.New(a.api, a.id).Run(t.Context(), agent.Config{Cmd: "sh", Args: []string{"-c", script}}, nil, &out, io.Discard)
		rig.Check(t, err)
		rig.Equal(t, "the status of "+script, end.ExitCode, 0)
		return out.String()
	}
	shell("sleep 0.3; echo kept > /tmp/file; sync")
	crash(t, c)
	// The crash may have undone the call that let go of the command's stream, and a retrying client is told of that once.
	if _, err := a.api.Rollbacks(t.Context(), a.id); client.Code(err) != client.StateLost {
		rig.Check(t, err)
	}
	rig.Equal(t, "the file", shell("cat /tmp/file"), "kept\n")
}
