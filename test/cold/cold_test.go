package cold

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/rig"
)

// coldPackOfRareFile numbers the sixth cold pack. The guest's rare file fills six, and all its other data fills fewer.
const coldPackOfRareFile = 1<<31 + 5

// A poorLink is a front that delays each call by 30 ms, and fails one in seven. It remembers which packs the service may have.
type poorLink struct {
	calls atomic.Int64
	packs sync.Map
}

func (l *poorLink) serve(w http.ResponseWriter, r *http.Request, service http.Handler) {
	time.Sleep(30 * time.Millisecond)
	if l.calls.Add(1)%7 == 0 {
		storetest.Answers(http.StatusServiceUnavailable, "<Error><Code>SlowDown</Code></Error>")(w, r, service)
		return
	}
	l.pass(w, r, service)
}

// pass is a front with no delay or failure, which still remembers the packs.
func (l *poorLink) pass(w http.ResponseWriter, r *http.Request, service http.Handler) {
	id, isPack := store.ParseName(filepath.Base(r.URL.Path))
	service.ServeHTTP(w, r)
	switch {
	case r.Method == http.MethodDelete:
		l.packs.Delete(id)
	case r.Method == http.MethodPut && isPack && id.IsCold() && w.Header().Get("ETag") != "":
		l.packs.Store(id, true)
	}
}

func (l *poorLink) checkEmpty() error {
	for id := range l.packs.Range {
		return fmt.Errorf("the bucket still has pack %v", id)
	}
	return nil
}

// checkNoHotPack returns an error if a node's folder has a pack of an actor.
func checkNoHotPack(c *rig.Cluster) error {
	return filepath.WalkDir(filepath.Join(c.Info().StoreDirs()[0], "packs"), func(path string, _ fs.DirEntry, err error) error {
		if id, isPack := store.ParseName(filepath.Base(path)); isPack && id.Fence > 0 && !store.IsObject(id) {
			return fmt.Errorf("the store still has pack %s", id)
		}
		return err
	})
}

func startOnBucket(t *testing.T, nodes int, args ...string) (*rig.Cluster, *storetest.Bucket, *poorLink) {
	bucket := storetest.NewRealBucket(t)
	link := new(poorLink)
	bucket.SetFront(link.serve)
	return startCluster(t, nodes, append(args, "--cold-store", bucket.URL)...), bucket, link
}

func TestAColdActorAndItsCopiesWakeWholeFromTheBucket(t *testing.T) {
	t.Parallel()
	c, _, link := startOnBucket(t, 3)
	a := newActor(t, c)
	before := a.status()
	a.awaitBucket()
	after := a.status()
	before.Usage.Stored, before.Usage.Cold = after.Usage.Stored, after.Usage.Cold
	before.Usage.ColdFallbacks = after.Usage.ColdFallbacks
	rig.Equal(t, "the actor after its move", fmt.Sprintf("%+v", after), fmt.Sprintf("%+v", before))

	output, err := a.api.Logs(t.Context(), a.id, 100, false)
	rig.Check(t, err)
	defer output.Close()
	text, err := io.ReadAll(output)
	rig.Check(t, err)
	rig.Equal(t, "whether its output is kept", strings.Contains(string(text), "changed"), true)

	_, err = a.api.Fork(t.Context(), a.id, "fork")
	rig.Check(t, err)
	_, err = a.api.Snapshot(t.Context(), a.id, "snapshot")
	rig.Check(t, err)
	rig.Check(t, a.api.CreateActor(t.Context(), "clone", "snapshot"))
	a.expectWhole()
	rig.Check(t, a.api.DeleteActor(t.Context(), a.id))
	for _, id := range []string{"fork", "clone"} {
		(&actor{t, a.api, id, a.state}).expectWhole()
	}
	_, err = a.api.Reboot(t.Context(), "fork")
	rig.Check(t, err)
	rebooted := (&actor{t: t, api: a.api, id: "fork"}).get("/")
	rig.Equal(t, "the file after a reboot", strings.Fields(rebooted)[1], strings.Fields(a.state)[1])

	for _, id := range []string{"fork", "clone"} {
		rig.Check(t, a.api.DeleteActor(t.Context(), id))
	}
	rig.Check(t, a.api.DeleteTemplate(t.Context(), "snapshot"))
	poll.Eventually(t, link.checkEmpty)
}

func TestANodeIsKilledAtEachStepOfAMoveToTheBucketAndBack(t *testing.T) {
	t.Parallel()
	c, _, link := startOnBucket(t, 1)
	a := newActor(t, c)
	restart := func(env ...string) {
		rig.Check(t, c.Restart("node-1", env...))
		rig.Check(t, c.Ready(rig.Context(t, rig.Patience), "node-1"))
	}
	// The last three are the steps of the save that brings the actor back.
	for _, step := range []string{"move-begun", "move-copied:3", "move-written", "move-committed", "cut", "packs", "commit"} {
		a.awaitBucket()
		restart("TORPOR_CRASH_AT=" + step)
		rollbacks := a.status().Rollbacks
		rig.Equal(t, "the data before "+step, a.get("/"), a.state)
		if strings.HasPrefix(step, "move") {
			a.state = a.get("/change")
		} else if step != "commit" {
			rollbacks++ // The request that has just woken it is in no checkpoint.
		}
		_ = a.pauseThrough(c.Client(0)) // The node may die before it answers.
		rig.Check(t, c.Wait(rig.Context(t, rig.Patience), "node-1"))
		restart()
		a.api = c.Client(0).Retrying() // The last one would refuse to go on after a rollback.
		a.expectWhole()
		rig.Equal(t, "the rollbacks after "+step, a.status().Rollbacks, rollbacks)
	}
	a.awaitBucket()
	poll.Eventually(t, func() error { return checkNoHotPack(c) })
	rig.Check(t, a.api.DeleteActor(t.Context(), a.id))
	poll.Eventually(t, link.checkEmpty)
}

func TestABucketThatIsAwayCostsOnlyItsOwnActorsWakes(t *testing.T) {
	t.Parallel()
	c, bucket, _ := startOnBucket(t, 1)
	a := newActor(t, c)
	outages := []storetest.Front{storetest.Hangs, storetest.Emptied, storetest.Outages["a page that is served as a file"]}
	a.awaitBucket()
	before := a.status()
	for i, outage := range outages {
		bucket.SetFront(outage)
		poll.Eventually(t, func() error { // On a busy machine, a request's time may run out before it has reached its node.
			resp, err := c.Client(0).Call(t.Context(), a.id, http.MethodGet, "/", rig.Header("Torpor-Wait: 500ms"), nil)
			if err == nil {
				err = resp.Err()
			}
			if code := client.Code(err); code != client.NotDelivered && code != client.Unconfirmed {
				t.Fatalf("in outage %d, a request gets %v", i, err)
			}
			if !strings.Contains(err.Error(), "bucket") {
				return err
			}
			return nil
		})
		newActor(t, c).expectWhole() // It needs the node's only worker.
		rig.Equal(t, "the epoch of the actor that waits, which rises once it has a worker", a.status().Epoch, before.Epoch)
	}
	if err := checkStore(c); err == nil || !strings.Contains(err.Error(), "bucket") || strings.Contains(err.Error(), "damaged") {
		t.Errorf("during an outage, the check gives %v", err)
	}
	bucket.SetFront(nil)
	rig.Check(t, checkStore(c))
	a.expectWhole()
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}

func TestAGuestThatWaitsForTheBucketKeepsNoOtherFromAWorker(t *testing.T) {
	t.Parallel()
	c, bucket, _ := startOnBucket(t, 1)
	a := newActor(t, c)
	want := a.get("/rare")
	for range 4 { // After so many wakes, the rare file is in no working set.
		_, err := a.api.Pause(t.Context(), a.id, client.DropAll)
		rig.Check(t, err)
		a.expectWhole()
	}
	a.awaitBucket()
	epoch := a.status().Epoch

	away, comeBack := context.WithCancel(t.Context())
	defer comeBack()
	bucket.SetFront(func(w http.ResponseWriter, r *http.Request, service http.Handler) {
		if id, _ := store.ParseName(filepath.Base(r.URL.Path)); id.N == coldPackOfRareFile && r.Method == http.MethodGet {
			<-away.Done()
		}
		service.ServeHTTP(w, r)
	})
	answer := make(chan string, 1)
	go func() {
		resp, err := a.api.Call(t.Context(), a.id, http.MethodGet, "/rare", rig.Header("Torpor-Wait: 3m"), nil)
		if err != nil {
			answer <- err.Error()
		} else {
			answer <- string(resp.Body)
		}
	}()
	rig.Equal(t, "whether it has woken", poll.Until(func() bool { return a.status().Epoch > epoch }), true)
	newActor(t, c).expectWhole()
	rig.Equal(t, "the answers while a pack is out of reach", len(answer), 0)
	comeBack()
	rig.Equal(t, "the file", <-answer, want)
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}

func TestASleeperThatItsNodeStillHoldsGoesCold(t *testing.T) {
	t.Parallel()
	c, _, _ := startOnBucket(t, 1, "--checkpoint-every=1s")
	a := newActor(t, c)
	resp, err := a.api.Call(t.Context(), a.id, http.MethodGet, "/change", rig.Header("Torpor-Wait: 3m", "Torpor-Durable: true"), nil)
	rig.Check(t, err)
	rig.Check(t, resp.Err())
	a.state = string(resp.Body)
	newActor(t, c) // It takes the only worker.
	a.awaitBucket()
	a.expectWhole()
	rig.Equal(t, "the rollbacks", a.status().Rollbacks, 0)
}
