package cold

import (
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
}

func checkNoGarbage(t *testing.T, c *rig.Cluster) error {
	resp, err := c.Client(0).Do(t.Context(), http.MethodGet, "/metrics", nil, nil)
	if err == nil && !strings.Contains(string(resp.Body), "\ntorpor_garbage_notes 0\n") {
		return errors.New("some garbage waits for the collector")
	}
	return err
}

// The two clusters never run at once, so neither can learn of the other but from the bucket.
func TestACopyOfAClustersDisksAndItsOriginalKeepEachOthersColdActors(t *testing.T) {
	t.Parallel()
	c, bucket, link := startOnBucket(t, 1)
	a, b := newActor(t, c), newActor(t, c)
	a.awaitBucket()
	b.awaitBucket()
	original, copied := c.Dir(), rig.TempDir(t)
	rig.Check(t, c.Stop())
	run(t, "cp", "-a", original+"/.", copied)
	start := func(dir string) {
		c = rig.Start(t, localcluster.Options{Dir: dir, Workers: 1, Args: coldArgs("--cold-store", bucket.URL)})
		a.api = c.Client(0).Retrying()
		b.api = a.api
	}
	// A check of the store rightly fails if the bucket does.
	checkOverSoundLink := func() {
		bucket.SetFront(link.pass)
		rig.Check(t, checkStore(c))
		bucket.SetFront(link.serve)
	}
	// outgrow makes garbage of an actor's cold packs, in the cluster that is running.
	outgrow := func(a actor) actor {
		a.change()
		a.awaitBucket()
		poll.Eventually(t, func() error { return checkNoGarbage(t, c) })
		return a
	}

	start(copied)
	changed := outgrow(*a)
	rig.Check(t, c.Stop())

	start(original)
	checkOverSoundLink()
	a.expectWhole()
	outgrow(*b)
	rig.Check(t, c.Stop())

	start(copied)
	checkOverSoundLink()
	a.state = changed.state
	for _, each := range []*actor{a, b} {
		each.expectWhole()
		rig.Check(t, each.api.DeleteActor(t.Context(), each.id))
	}
	run(t, rig.Program, "store", "claim", "--dir", copied)
	poll.Eventually(t, link.checkEmpty)
}
