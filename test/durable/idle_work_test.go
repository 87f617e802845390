package durable

import (
	"io"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestACrashCountsWhatAnIdleGuestHasChanged(t *testing.T) {
	t.Parallel()
	rollbacks := map[string]uint64{"nothing": 0, "read": 0, "print": 1, "write": 1, "create": 1, "mkdir": 1,
		"unlink": 1, "rename": 1, "chmod": 1, "truncate": 1, "fallocate": 1, "setxattr": 1}
	for deed, want := range rollbacks {
		t.Run(deed, func(t *testing.T) {
			t.Parallel()
			wantRollbacksAfter(t, shared(t), deed, want)
		})
	}
}

// Its guests run in turn on a node of their own. One whose worker was wanted would be put to sleep before it could exit.
func TestACrashCountsTheRarerWaysToChangeAFile(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 2, guest)
	rollbacks := map[string]uint64{"removexattr": 1, "rmdir": 1, "link": 1, "symlink": 1, "mkfifo": 1, "bind": 1, "chown": 1,
		"utime": 1, "sendfile": 1, "splice": 1, "tmpfile": 1, "punch-hole": 1,
		"store": 1, "load-and-store": 1, "read-into-mapping": 1, "load": 0, "private-store": 0}
	for deed, want := range rollbacks {
		t.Run(deed, func(t *testing.T) { wantRollbacksAfter(t, c, deed, want) })
	}
}

func TestACrashCountsAChangeInATmpfs(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 2, guest)
	rollbacks := map[string]uint64{"create-in-ram": 1, "write-in-ram": 1, "truncate-in-ram": 1, "unlink-in-ram": 1, "store-in-ram": 1,
		"load-in-ram": 0, "anonymous-store": 0}
	for deed, want := range rollbacks {
		t.Run(deed, func(t *testing.T) { wantRollbacksAfter(t, c, deed, want) })
	}
}

// wantRollbacksAfter has a guest that has been saved do a deed, and exit.
func wantRollbacksAfter(t *testing.T, c *rig.Cluster, deed string, want uint64) {
	a := newActor(t, c, "guest")
	a.get("/last/"+deed, durably)
	if !poll.Until(func() bool { return a.status().State == "asleep" }) {
		t.Fatal("the guest has not exited")
	}
	status := a.status()
	rig.Equal(t, "rollbacks", status.Rollbacks, want)
	rig.Equal(t, "ranges of lost requests", len(status.Lost), 0)
}

func TestTheDeathOfANodeCountsWorkThatTheLogHasShownAndNoOther(t *testing.T) {
	t.Parallel()
	c := ownCluster(t, 3, guest)
	quiet := newActor(t, c, "guest")
	paused := newActor(t, c, "guest")
	talker := newActor(t, c, "guest")
	paused.get("/after/print", durably)
	paused.pause()
	quiet.get("/before/print", durably)
	talker.get("/after/print", durably)
	logged := func(a actor) (word string) {
		poll.Until(func() bool {
			log, err := a.api.Logs(t.Context(), a.id, 1, false)
			rig.Check(t, err)
			defer log.Close()
			text, err := io.ReadAll(log)
			rig.Check(t, err)
			word = strings.TrimSpace(string(text))
			return word != ""
		})
		return word
	}
	quietWord, talkerWord := logged(quiet), logged(talker)
	crash(t, c)

	resp := quiet.get("/words")
	rig.Equal(t, "the words of the guest that has only polled", string(resp.Body), quietWord)
	rig.Equal(t, "its rollbacks", number(t, resp, "Torpor-Rollbacks"), 0)
	rig.Equal(t, "the rollbacks of the paused guest", number(t, paused.get("/words"), "Torpor-Rollbacks"), 0)
	talker.api = c.Client(0).Retrying() // The old one would be refused, for the count that it has seen.
	resp = talker.get("/words")
	lost := string(resp.Body) != talkerWord
	rig.Equal(t, "a rollback is counted for the idle guest's word", number(t, resp, "Torpor-Rollbacks") == 1, lost)
	rig.Equal(t, "ranges of lost requests", len(talker.status().Lost), 0)
}
