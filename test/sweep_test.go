package test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/test/rig"
)

const sweepsBegun = "torpor_sweeps_total"

// heavy is an actor of testdata/heavy, and the seeds of the steps that its memory should have.
type heavy struct {
	*actor
	seeds []uint64
}

func (r *testCluster) heavy(t *testing.T) *heavy {
	program := filepath.Join(t.TempDir(), "guest")
	rig.Check(t, rig.BuildGuest("./testdata/heavy", program))
	rig.Check(t, rig.CreateProgramTemplate(rig.Context(t, patience), r.Client(0), "heavy", client.Spec{}, program))
	h := &heavy{actor: r.actorOf(t, "heavy")}
	h.step()
	return h
}

// step writes, frees and remaps memory, and then checks all of it.
func (h *heavy) step() reply {
	h.t.Helper()
	h.seeds = append(slices.Clip(h.seeds), uint64(crc32.ChecksumIEEE([]byte(h.id)))<<32+uint64(len(h.seeds)))
	return h.do(http.MethodPost, "/http/step", marshal(h.seeds)).ok()
}

// becomeHeavy fills the actor's history with heavy wakes, so that it is swept from the start however slow the disk is.
// Each step rewrites a tenth of memory, so these saves also compact the first one's packs.
func (h *heavy) becomeHeavy() {
	for range 8 {
		h.dropAll()
		h.step()
	}
	h.sweptAfter("a pause", h.dropAll)
}

// isSwept reports whether a sweep has begun between the last save and the end of request.
func (h *heavy) isSwept(request func()) bool {
	before := h.cluster.sumOfMetric(h.t, sweepsBegun)
	request()
	h.pause(client.DropNothing) // A save counts the sweeps.
	return h.cluster.sumOfMetric(h.t, sweepsBegun) > before
}

// sweptAfter calls sleep and takes a step, until a wake has been swept. A node rightly begins no sweep while its RAM has no
// room, so on a loaded machine that may take a few.
func (h *heavy) sweptAfter(what string, sleep func()) {
	h.t.Helper()
	poll.Eventually(h.t, func() error {
		sleep()
		if !h.isSwept(func() { h.step() }) {
			h.t.Log("no sweep after", what)
			return fmt.Errorf("no wake after %s has been swept", what)
		}
		return nil
	})
}

func (h *heavy) dropAll() { h.pause(client.DropAll) }

func TestASweptGuestStaysIntact(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 1, Workers: 2, Args: withMemory("2GiB")})
	h := r.heavy(t)
	h.becomeHeavy()

	h.sweptAfter("a parking", func() {
		before := r.sumOfMetric(t, sweepsBegun)
		h.pause(client.DropMemory)
		rig.Equal(t, "the sweeps that a parking began", r.sumOfMetric(t, sweepsBegun)-before, 0)
		rig.Equal(t, "the images of a guest that is always swept", len(r.images(t)), 0)
	})
	h.pause(client.DropMemory)
	rig.Equal(t, "Torpor-Woke-From", h.step().wokeFrom(), "disk")

	_, err := h.router().Snapshot(t.Context(), h.id, "early")
	rig.Check(t, err)
	early := h.seeds
	fork := &heavy{h.fork(), h.seeds}
	h.step()
	fork.sweptAfter("a fork", fork.dropAll)
	h.sweptAfter("a rewind", func() {
		_, err := h.router().Rewind(t.Context(), h.id, "early")
		rig.Check(t, err)
		h.seeds = early
	})

	h.delete()
	h = fork
	h.sweptAfter("a kill", func() {
		h.pause(client.DropMemory)
		r.restart(t)
		h.connect()
	})

	for _, drop := range []client.Drop{client.DropMemory, client.DropAll} {
		// A hint's fill overlaps a wake.
		h.pause(drop)
		rig.Check(t, h.router().Prefetch(t.Context(), h.id))
		h.step()
		// A save and a parking cut a sweep short.
		h.pause(drop)
		h.do(http.MethodPost, "/resume", nil).ok()
		h.pause(client.DropMemory)
		h.step()
	}

	h.sweptAfter("all that", h.dropAll)
	poll.Eventually(t, func() error {
		h.dropAll()
		if h.isSwept(func() { h.do(http.MethodPost, "/http/peek", marshal(h.seeds)).ok() }) {
			return errors.New("a guest that has turned light is still swept")
		}
		return nil
	})
	rig.Equal(t, "Torpor-Rollbacks", h.step().rollbacks(), 0)
}

func TestASweepTakesADamagedFrameFromAnotherCopy(t *testing.T) {
	t.Parallel()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: withMemory("2GiB")})
	h := r.heavy(t)
	h.becomeHeavy()
	// A node reads the copy beside it first. So the actor's own node has the damaged one.
	h.dropAll()
	home := h.node.Load().(string)
	beside, _ := r.Info().Process(strings.Replace(home, "node", "store", 1))
	if damagePacks(t, beside.Dir) == 0 {
		t.Fatalf("%s has none of the packs", beside.Name)
	}
	h.sweptAfter("damage", func() {
		h.dropAll()
		h.do(http.MethodPost, "/resume?node="+home, nil).ok()
	})
	for range 2 {
		h.dropAll()
		h.move()
		rig.Equal(t, "Torpor-Rollbacks", h.step().rollbacks(), 0)
	}
}

// damagePacks flips a bit in each 100 KiB of the larger packs under dir, and counts those.
func damagePacks(t *testing.T, dir string) (flips int) {
	const gap = 100 << 10
	eachFile(t, dir, func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		const magic = "TORPORPK"
		start := 0
		for i, pack := range bytes.Split(data, []byte(magic)) {
			for at := gap; i > 0 && at+gap < len(pack); at += gap {
				if _, err := file.WriteAt([]byte{pack[at] ^ 1}, int64(start+at)); err != nil {
					return err
				}
				flips++
			}
			start += len(pack) + len(magic)
		}
		return nil
	})
	return flips
}
