package cold

import (
	"net/http"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestARewindWhoseBucketIsAwayLeavesTheActorAsItIs(t *testing.T) {
	t.Parallel()
	c, bucket, _ := startOnBucket(t, 1)
	a := newActor(t, c)
	a.awaitBucket()
	_, err := a.api.Snapshot(t.Context(), a.id, "cold")
	rig.Check(t, err)
	a.change()

	bucket.SetFront(storetest.Hangs)
	body := strings.NewReader(`{"snapshot": "cold"}`)
	resp, err := c.Client(0).Do(t.Context(), http.MethodPost, "/v1/actors/"+a.id+"/rewind", rig.Header("Torpor-Wait: 1s"), body)
	rig.Check(t, err)
	rig.Equal(t, "the rewind", client.Code(resp.Err()), client.NotDelivered)
	bucket.SetFront(nil)
	a.expectWhole()
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}

func TestFallbacksGoToTheBucketWithTheirHead(t *testing.T) {
	t.Parallel()
	c, _, link := startOnBucket(t, 1)
	a := newActor(t, c)
	then, checkpoint := *a, a.status().Checkpoint
	for range 2 {
		a.change()
		a.awaitBucket()
		poll.Eventually(t, func() error { return checkNoHotPack(c) })
	}
	_, err := a.api.RewindToCheckpoint(t.Context(), a.id, checkpoint)
	rig.Check(t, err)
	then.expectWhole()
	rig.Check(t, a.api.DeleteActor(t.Context(), a.id))
	poll.Eventually(t, link.checkEmpty)
}

func TestAColdActorIsRebasedAndTakenBack(t *testing.T) {
	t.Parallel()
	c, _, _ := startOnBucket(t, 1)
	rig.Check(t, rig.CreatePythonTemplate(t.Context(), c.Client(0), "next", client.Spec{Disk: 2 << 30}, guest))
	a := newActor(t, c)
	a.awaitBucket()
	rebased, err := a.api.Rebase(t.Context(), a.id, "next", "/tmp")
	rig.Check(t, err)
	then := *a
	a.change()
	a.awaitBucket()
	rig.Check(t, a.api.DeleteTemplate(t.Context(), "guest"))
	a.expectWhole()
	_, err = a.api.Rewind(t.Context(), a.id, rebased.Snapshot)
	rig.Check(t, err)
	then.expectWhole()
	rig.Check(t, checkStore(c))
}
