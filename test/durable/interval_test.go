package durable

import (
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// The cluster's own interval is an hour, and a guest that stays busy is saved only when its interval has passed.
func TestATemplateMayChooseItsTimeBetweenCheckpoints(t *testing.T) {
	t.Parallel()
	c := shared(t)
	create := func(every time.Duration) error {
		return rig.CreatePythonTemplate(t.Context(), c.Client(0), "often", client.Spec{Disk: 1 << 30, CheckpointEvery: every}, guest)
	}
	for _, every := range []time.Duration{-time.Second, time.Millisecond, 2 * time.Hour} {
		if err := create(every); err == nil || !strings.Contains(err.Error(), "--checkpoint-every") {
			t.Fatalf("an interval of %v gave %v", every, err)
		}
	}
	rig.Check(t, create(time.Second))
	a := newActor(t, c, "often")
	epoch := number(t, a.get("/before/nothing"), "Torpor-Epoch")
	saved := poll.Until(func() bool { return number(t, a.get("/before/nothing"), "Torpor-Checkpoint") >= epoch })
	rig.Equal(t, "saved while it was busy", saved, true)
}
