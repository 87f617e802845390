package catalog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// recordWithMemo runs a node until its memo has a new change, and then kills it.
func (r *rig) recordWithMemo(dir, key string) {
	w := &Writer{Catalog: r.Catalog, Registry: r.server.Connect(r), Node: "node", Log: quiet, MemoDir: dir}
	Eventually(r, func() error { return w.Begin(r.ctx) })
	ctx, cancel := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	defer w.Registry.Close()
	running.Go(func() { _ = w.Run(ctx) })
	r.change(key)
	r.await()
	claim := r.state().Claim
	Eventually(r, func() error {
		seen, err := readMemo(dir)
		if err == nil && (seen.lineage != r.reg.Catalog().Lineage() || seen.claim < claim) {
			return fmt.Errorf("the memo is %v, and the mark has claim %d", seen, claim)
		}
		return err
	})
}

func TestNoOldRegistryPassesWithOneHolderDownAndTheOthersOld(t *testing.T) {
	r, c, kill := onServers(t, 4)
	kill()
	putBack := r.copyRegistry()
	r.reg = r.server.Connect(t)
	old := map[store.Object]bool{}
	for _, o := range r.everything() {
		old[o] = true
	}
	dir := t.TempDir()
	r.recordWithMemo(dir, "confirmed")
	start := func(dir string) (*Writer, error) {
		own := Catalog{Store: c.Store(""), Key: r.Key}
		w := &Writer{Catalog: own, Registry: r.server.Connect(t), Node: "node", Log: quiet, MemoDir: dir}
		return w, w.Begin(r.ctx)
	}
	Eventually(t, func() error {
		_, err := start(dir)
		return err
	})

	putBack()
	segments := r.objects(kindSegment)
	var down *Server
	for _, s := range c.Servers {
		if _, err := s.Get(r.ctx, segments[len(segments)-1].ID(), 0, -1); err == nil {
			down = s
		}
	}
	all := r.everything()
	down.Kill()
	for _, o := range all {
		for _, s := range c.Servers {
			if s != down && !old[o] {
				_, err := s.Delete(r.ctx, o.ID())
				Must(t, err)
			}
		}
	}
	// If the node's disk is old or new too, all is as after a power cut with one dead machine.
	w, err := start(t.TempDir())
	wantError(t, "the start of a node with a new folder", err, store.ErrUnheard)
	if w.IsFinal(err) || !strings.Contains(fmt.Sprint(err), "`--without "+down.Name+"`") {
		t.Errorf("the node does not wait for the server that is down, or does not say what to type: %v", err)
	}
	w.MemoDir = dir
	w.Without = []string{down.Name}
	wantError(t, "the start of a node that has seen more, at the operator's word", heard(r, w), ErrStoreBehind)

	down.Start()
	Eventually(t, func() error {
		if w, err := start(dir); !w.IsFinal(err) {
			return fmt.Errorf("with every server up, the start gave %v", err)
		}
		return nil
	})
}

// heard returns the result of a node's start, once no server that is up has been too slow for it.
func heard(r *rig, w *Writer) (err error) {
	Eventually(r, func() error {
		if err = w.Begin(r.ctx); errors.Is(err, store.ErrUnheard) {
			return err
		}
		return nil
	})
	return err
}

func TestAStartWaitsForAServerOnlyOnceEveryMemberHasStopped(t *testing.T) {
	r, c, kill := onServers(t, 4)
	kill()
	c.Servers[0].Kill()
	start := func(without ...string) error {
		own := Catalog{Store: c.Store(""), Key: r.Key}
		w := &Writer{Catalog: own, Registry: r.server.Connect(t), Node: "node", Log: quiet, Without: without}
		defer w.Registry.Close()
		return w.Begin(r.ctx)
	}
	Eventually(t, func() error { return start() })
	r.server.Restart(t, func(string) {})
	wantError(t, "a start after the member's", start(), store.ErrUnheard)
	Eventually(t, func() error { return start(c.Servers[0].Name) })
	Eventually(t, func() error { return start() })
}

// The registry and the store are both put back. A node with a new folder starts first, and its claims pass those in the memo.
func TestAMemoStopsANodeThatHasGoneOnWithAnOldHistory(t *testing.T) {
	r := newRig(t)
	r.record("early")
	putBack := r.copyRegistry()
	r.reg = r.server.Connect(t)
	old := r.everything()
	dir := t.TempDir()
	r.recordWithMemo(dir, "confirmed")
	start := func(dir string) error {
		w := &Writer{Catalog: r.Catalog, Registry: r.server.Connect(t), Node: "other", Log: quiet, MemoDir: dir}
		defer w.Registry.Close()
		return w.Begin(r.ctx)
	}
	r.record("after a skip")
	Must(t, start(dir))

	putBack()
	for _, o := range r.everything() {
		if !slices.Contains(old, o) {
			Must(t, store.DeleteObject(r.ctx, r.Store, o))
		}
	}
	first := r.start("first")
	r.change("in the old history")
	r.await()
	for range 100 {
		_, err := r.reg.Catalog().ClaimNumber(r.ctx)
		Must(t, err)
	}
	wantError(t, "the start of a node that has seen more", start(dir), ErrStoreBehind)
	select {
	case <-first.done:
	case <-r.ctx.Done():
	}
	wantError(t, "the node that had started", first.stop(), ErrStoreBehind)
	wantError(t, "a later start with a new folder", start(t.TempDir()), ErrStoreBehind)
}

func TestAMemoHoldsUpNoRegistryThatHasBeenRebuilt(t *testing.T) {
	r := newRig(t)
	dir := t.TempDir()
	Must(t, writeMemo(dir, memo{lineage: "an earlier and rather longer lineage than any real one", claim: 1 << 40}))
	r.recordWithMemo(dir, "key")
}

func TestADamagedMemoSaysNothing(t *testing.T) {
	dir, sound := t.TempDir(), memo{lineage: "abc", claim: 1234, eraID: "XYZ"}
	Must(t, writeMemo(dir, sound))
	if seen, err := readMemo(dir); seen != sound || err != nil {
		t.Fatalf("the memo reads as %v, %v", seen, err)
	}
	for i := range len(sound.String()) {
		flipped := []byte(sound.String())
		flipped[i] ^= 1
		for _, text := range [][]byte{flipped, flipped[:i]} {
			Must(t, os.WriteFile(filepath.Join(dir, memoName), text, 0o600))
			if seen, err := readMemo(dir); seen != (memo{}) || err != nil {
				t.Errorf("%q reads as %v, %v", text, seen, err)
			}
		}
	}
}
