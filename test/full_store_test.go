package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/support/diskroom"
	"github.com/torpor-dev/torpor/test/rig"
)

// savingOften makes a save overdue after three seconds. With this memory, unsaved pages spill beyond 64 MiB.
var savingOften = []string{"--checkpoint-every", "1s", "--lease", "1m", "--node-memory", "1GiB"}

// The actors themselves fill one small disk, which every process of the cluster shares. Nothing but deletions frees it.
func TestActorsFillTheOnlyDisk(t *testing.T) {
	t.Parallel()
	for nodes, size := range map[int]string{1: "700m", 4: "1800m"} {
		t.Run(fmt.Sprint("nodes=", nodes), func(t *testing.T) {
			t.Parallel()
			dir := rig.TempDir(t)
			rig.Check(t, unix.Mount("tmpfs", dir, "tmpfs", 0, "mode=700,size="+size))
			t.Cleanup(func() { rig.Check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
			r := ownCluster(t, localcluster.Options{Dir: dir, Nodes: nodes, Workers: 2, Args: savingOften})

			saved, stuck := r.fillWithActors(t)
			if len(saved) < 4 {
				t.Fatalf("the disk holds only %d actors, which is too few for this test", len(saved))
			}
			// This one has more unsaved pages than its node keeps in RAM, so they would spill.
			large := r.actor(t, probe)
			large.call("/grown?keep=100").ok()
			for _, a := range []*actor{stuck, large} {
				a.awaitRefusal("the store is full")
			}
			r.wantTrouble(t, "full", "the store is full")
			poll.Eventually(t, func() error { // A save that is being tried again may have taken some of it.
				disk, err := diskroom.Of(dir)
				if disk.Free < disk.Reserve()/2 {
					return fmt.Errorf("only %d bytes of the reserve are left", disk.Free)
				}
				return err
			})

			rig.Check(t, large.router().DeleteActor(t.Context(), large.id))
			r.awaitUnsavedBelow(t, 90<<20)

			held := stuck.start("/http/held")
			deleted := time.Now()
			for _, a := range saved[1:] {
				rig.Check(t, a.router().DeleteActor(t.Context(), a.id))
			}
			rig.Equal(t, "Torpor-Rollbacks", held().ok().rollbacks(), 0)
			t.Logf("the held request was delivered %v after the deletions", time.Since(deleted))
			r.awaitReady(t)

			// The probe checks all that it keeps at each request.
			stuck.pause(client.DropAll)
			stuck.noted("grown held")
			saved[0].noted("grown")
		})
	}
}

// fillWithActors saves one actor of 40 MiB after another, until the store refuses one.
func (r *testCluster) fillWithActors(t *testing.T) (saved []*actor, stuck *actor) {
	for {
		a := r.actor(t, probe)
		a.call("/grown?keep=40").ok()
		// A pause that is refused for want of time, and not of room, is tried again.
		for {
			paused := a.do(http.MethodPost, "/pause?drop=true", nil, "Torpor-Wait: 3s")
			if paused.Err() == nil {
				break
			}
			if strings.Contains(string(paused.Body), "store is full") {
				return saved, a
			}
			paused.refused(http.StatusServiceUnavailable, "not_delivered")
		}
		saved = append(saved, a)
	}
}

func TestTwoOfFourStoreServersAreDown(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 4, Workers: 1, Args: savingOften})
	a, doomed := r.actor(t, probe), r.actor(t, probe)
	a.call("/before", "Torpor-Durable: true").ok()
	down := []string{"store-1", "store-3"}
	for _, name := range down {
		rig.Check(t, r.Signal(name, syscall.SIGKILL))
		rig.Check(t, r.Wait(t.Context(), name))
	}
	a.call("/during").ok()
	doomed.call("/during?keep=100").ok()

	a.awaitRefusal("too few store servers.*no answer from store-1, store-3")
	r.wantTrouble(t, "too_few_servers", "too few store servers")

	// The actor that is deleted has unsaved pages both in RAM and on disk.
	r.awaitSpill(t, true)
	rig.Check(t, doomed.router().DeleteActor(t.Context(), doomed.id))
	r.awaitSpill(t, false)
	r.awaitUnsavedBelow(t, 50<<20)

	held := a.start("/http/held")
	for _, name := range down {
		rig.Check(t, r.Restart(name))
	}
	rig.Equal(t, "Torpor-Rollbacks", held().ok().rollbacks(), 0)
	r.awaitReady(t)
	a.pause(client.DropAll)
	a.noted("before during held")
}

// awaitRefusal wants no request to be delivered once the actor's last one is overdue, and a refusal to give the cause.
func (a *actor) awaitRefusal(cause string) {
	a.t.Helper()
	time.Sleep(3 * time.Second) // See savingOften.
	poll.Eventually(a.t, func() error {
		refusal := a.call("/refused", "Torpor-Wait: 1s").refused(http.StatusServiceUnavailable, "not_delivered")
		if !regexp.MustCompile(cause).Match(refusal.Body) {
			return fmt.Errorf("the refusal does not give the cause: %v", refusal)
		}
		a.t.Log(refusal)
		return nil
	})
}

// wantTrouble checks that an operator is told why saves fail. label is the cause in the metrics.
func (r *testCluster) wantTrouble(t *testing.T, label, words string) {
	t.Helper()
	_, err := r.torpor(t, "ready")
	mentions(t, err, words)
	status, err := r.torpor(t, "status")
	rig.Check(t, err)
	t.Log(status)
	mentions(t, errors.New(status), words)
	for _, metric := range []string{"torpor_actors_save_overdue", `torpor_actors_save_refused{cause="` + label + `"}`} {
		if r.sumOfMetric(t, metric) == 0 {
			t.Errorf("%s is 0 on every node", metric)
		}
	}
}

func (r *testCluster) awaitUnsavedBelow(t *testing.T, bytes float64) {
	t.Helper()
	poll.Eventually(t, func() error {
		if unsaved := r.sumOfMetric(t, "torpor_unsaved_bytes"); unsaved >= bytes {
			return fmt.Errorf("the nodes still hold %v unsaved bytes", unsaved)
		}
		return nil
	})
}

// awaitSpill waits until some node has a spill file open, or until none has. Those files have no names.
func (r *testCluster) awaitSpill(t *testing.T, want bool) {
	t.Helper()
	poll.Eventually(t, func() error {
		spilled := false
		for _, node := range r.Info().Role(localcluster.RoleNode) {
			descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID)) // The pattern is well formed.
			for _, descriptor := range descriptors {
				path, _ := os.Readlink(descriptor) // The descriptor may have been closed.
				spilled = spilled || strings.Contains(path, "/spill/")
			}
		}
		if spilled != want {
			return fmt.Errorf("a spill file is open: %v", spilled)
		}
		return nil
	})
}

// sumOfMetric adds up one series over all the nodes.
func (r *testCluster) sumOfMetric(t *testing.T, series string) (sum float64) {
	t.Helper()
	line := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`)
	for i := range r.Info().Routers {
		found := line.FindSubmatch(api(t, r.Client(i), http.MethodGet, "/metrics", "").ok().Body)
		if found == nil {
			t.Fatalf("there is no metric %s", series)
		}
		value, err := strconv.ParseFloat(string(found[1]), 64)
		rig.Check(t, err)
		sum += value
	}
	return sum
}
