package cold

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestOnlyASleeperThatItsNodeHasForgottenIsTidied(t *testing.T) {
	t.Parallel()
	const coldAfter = 4 * time.Minute // An actor may then be tidied after 30 s, and a pass comes every 30 to 60 s.
	c := startCluster(t, 1, "--cold-after", coldAfter.String())
	drops := []client.Drop{client.DropNothing, client.DropMemory, client.DropAll}
	var actors []*actor
	for range drops {
		a := newActor(t, c)
		for range 7 {
			a.change()
		}
		actors = append(actors, a)
	}
	slices.SortFunc(actors, func(a, b *actor) int { return strings.Compare(a.id, b.id) })
	began := time.Now()
	var before []int64
	for i, a := range actors { // The forgotten one is the last to fall asleep, and the last in each pass.
		rig.Equal(t, "the data", a.get("/"), a.state)
		_, err := a.api.Pause(t.Context(), a.id, drops[i])
		rig.Check(t, err)
		before = append(before, a.status().Usage.Stored)
	}

	rig.Poller{Every: time.Second, Limit: coldAfter}.Eventually(t, func() error {
		if actors[2].status().Usage.Stored > before[2]*9/10 {
			return errors.New("the forgotten actor has not shrunk")
		}
		return nil
	})
	if time.Since(began) >= coldAfter {
		t.Fatal("the forgotten actor may have shrunk only by going cold")
	}
	actors[2].expectWhole()
	for i, a := range actors[:2] {
		stored := a.status().Usage.Stored
		if mayBeCold := time.Since(began) >= coldAfter; stored != before[i] && !mayBeCold {
			t.Errorf("the actor that was paused with the drop %q had %d bytes, and has %d", drops[i], before[i], stored)
		}
		a.expectWhole()
	}
	rig.Check(t, checkStore(c))
}
