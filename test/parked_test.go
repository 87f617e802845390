package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/bench/model"
	"github.com/torpor-dev/torpor/test/rig"
)

// images returns paths to the nameless files that hold parked guests' memory.
func (r *testCluster) images(t *testing.T) (paths []string) {
	links, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", nodeProcess(t, r).pid))
	rig.Check(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.Contains(target, "/images/image-") {
			paths = append(paths, link)
		}
	}
	return paths
}

func TestAnAwkwardGuestIsParkedAgainAndAgain(t *testing.T) {
	t.Parallel()
	a := one.get(t).awkward(t)
	a.step()
	for range 2 * *cycles {
		a.pause(client.DropMemory)
		rig.Equal(t, "Torpor-Woke-From", a.step().wokeFrom(), "disk")
	}
}

func TestAParkedActorOutlivesItsImage(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2})
	a := r.modelled(t, model.Full.Scaled(*scale))
	park := func() (image string) {
		a.pause(client.DropMemory)
		images := r.images(t)
		if len(images) != 1 {
			t.Fatalf("one actor is parked, and the node has the images %q", images)
		}
		return images[0]
	}
	const lost = `torpor_image_bytes_total{what="lost"}`

	for range 3 {
		park()
		rig.Equal(t, "Torpor-Woke-From", a.work().wokeFrom(), "disk")
	}
	park()
	a.audit()
	a.pause(client.DropNothing)
	rig.Equal(t, "the bytes lost from a sound image", r.sumOfMetric(t, lost), 0)

	rig.Check(t, os.Truncate(park(), 0))
	a.work()
	a.audit()
	park()
	if r.sumOfMetric(t, lost) == 0 {
		t.Error("the image was emptied, and no bytes count as lost")
	}

	// Each request arrives at some other moment of the parking.
	for range 10 {
		a.work()
		paused := a.start("/pause?drop=memory")
		time.Sleep(rand.N(300 * time.Millisecond))
		a.work()
		paused().ok()
	}

	park()
	rig.Check(t, syscall.Kill(nodeProcess(t, r).pid, syscall.SIGKILL))
	r.restart(t)
	a.connect()
	if images := r.images(t); len(images) > 0 {
		t.Errorf("after a kill, the node has the images %q", images)
	}
	rig.Equal(t, "Torpor-Rollbacks", a.work().rollbacks(), 0)
	a.audit()
}

// The node expects an image of 40 MiB, and has room for 32. The actor's packs are far smaller than that.
func TestAGuestWithNoRoomToParkWakesFromTheNodesPacks(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 1, Args: append([]string{"--node-cache", "64MiB"}, withMemory("2GiB")...)})
	a := r.actor(t, probe)
	a.call("/first?keep=160&text=1").ok()
	a.pause(client.DropMemory)
	rig.Equal(t, "Torpor-Woke-From", a.call("/second").ok().wokeFrom(), "disk")
	rig.Equal(t, "wakes of parked guests", r.sumOfMetric(t, `torpor_rung_wakes_total{rung="parked"}`), 0)
	a.noted("first second")
}
