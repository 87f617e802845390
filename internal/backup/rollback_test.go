package backup

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestABackupNamesOnlyTheRollbacksThatNoClientAskedFor(t *testing.T) {
	ctx := t.Context()
	reg := registrytest.Start(t).Connect(t)
	node := actor.Holder{Node: "node", Boot: 1}
	_, err := reg.Nodes().Join(ctx, actor.Node{Holder: node}, time.Minute)
	Must(t, err)
	uid, err := reg.Templates().Begin(ctx, "box", node)
	Must(t, err)
	Must(t, reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))

	// The first letters are what has happened before the backup, and the others what happens during it: r is a reboot, and c a crash.
	cases := map[[2]string]bool{
		{"", "r"}: false, {"", "rrr"}: false, {"crr", "r"}: false, {"rc", ""}: false,
		{"", "c"}: true, {"", "rc"}: true, {"", "cr"}: true, {"r", "c"}: true, {"rr", "rcr"}: true,
	}
	for history, isNamed := range cases {
		id := actor.ID("a" + history[0] + "-" + history[1] + "z")
		rec, _, err := reg.Actors().Create(ctx, id, "box")
		Must(t, err)
		apply := func(s ownership.Step) {
			rec, _, err = reg.Steps().Apply(ctx, s)
			Must(t, err)
		}
		play := func(events string) {
			for _, event := range events {
				if event == 'r' {
					apply(ownership.Reboot(rec, ownership.Checkpoint{}, actor.Reboot{Key: rec.Rollbacks + 1}))
				} else {
					apply(ownership.CountRollback(rec))
				}
				apply(ownership.Activate(rec, node))
			}
		}
		apply(ownership.Activate(rec, node))
		play(history[0])
		_, before, err := listHeld(ctx, reg)
		Must(t, err)
		play(history[1])
		if err := checkNoRollback(ctx, reg, id, before[id]); isNamed != (err != nil) {
			t.Errorf("with the history %q, the backup says: %v", history, err)
		}
	}
}
