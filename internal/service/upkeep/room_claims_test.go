package upkeep

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// No repair runs, so a deleted actor's room stays garbage until the test has it punched.
func TestFullServersKeepTheirGarbageForASaveThatWaitsOnAnotherNode(t *testing.T) {
	t.Parallel()
	const mib = 1 << 20
	ctx := t.Context()
	r := &rig{Cluster: storetest.NewCluster(t, 0), t: t, reg: registrytest.Start(t).Connect(t), key: &checkpoint.Key{1}}
	for range 3 {
		r.Add(filepath.Join(storetest.SmallDisk(t, 128*mib), "store")).Start()
	}
	nodes := []actor.Node{{Holder: actor.Holder{Node: "late", Boot: 1}}, {Holder: actor.Holder{Node: "waiting", Boot: 1}}}
	var live atomic.Int32
	live.Store(2)
	var engines []*checkpoint.Engine
	for _, n := range nodes {
		engine, err := checkpoint.NewEngine(checkpoint.Config{Store: r.Store(""), Key: r.key, Dir: t.TempDir(), Log: quiet})
		must(t, err)
		t.Cleanup(func() { engine.Close() })
		engines = append(engines, engine)
		r.background(func(ctx context.Context) {
			ShareRoomClaims(ctx, r.reg, engine, n.Holder, func() []actor.Node { return nodes[:live.Load()] })
		})
	}
	late, waiting := engines[0], engines[1]
	newActor := func(engine *checkpoint.Engine, bytes int) *checkpoint.Image {
		image, err := engine.Open(ctx, storetest.NewID().Owner, actor.Root{})
		must(t, err)
		data := make([]byte, bytes)
		rand.Read(data)
		must(t, image.Disk.WriteAt(data, 0))
		return image
	}
	saveLate := func() error {
		image := newActor(late, mib)
		defer image.Close()
		_, err := image.Cut().Save(ctx, 1)
		return err
	}
	// The large save is tried again and again, as by a node. The late one does not fit either, so only the words of its refusal change.
	large := newActor(waiting, 36*mib)
	awaitLateRefusal := func(want string) {
		t.Helper()
		eventually(t, func() error {
			if _, err := large.Cut().Save(ctx, 1); err == nil {
				t.Fatal("a full store has taken a save")
			}
			if err := saveLate(); !strings.Contains(fmt.Sprint(err), want) {
				return fmt.Errorf("the late save got %v, and not %q", err, want)
			}
			return nil
		})
	}

	deleted, err := newActor(waiting, 44*mib).Cut().Save(ctx, 1)
	must(t, err)
	for _, s := range r.Servers {
		status, err := s.Status(ctx)
		must(t, errors.Join(err, os.WriteFile(filepath.Join(s.Dir, "other actors"), make([]byte, status.Room()), 0o600)))
	}
	awaitLateRefusal("the disk is full")

	st := r.Store("")
	packs, err := checkpoint.Packs(ctx, st, r.key, deleted.Root)
	must(t, err)
	for _, id := range packs {
		for _, s := range r.Servers {
			_, err := s.Delete(ctx, id)
			must(t, err)
		}
	}
	awaitLateRefusal("its room is kept")
	live.Store(1)
	awaitLateRefusal("the disk is full")
	live.Store(2)
	awaitLateRefusal("its room is kept")

	for _, s := range r.Servers {
		must(t, s.Punch(ctx))
	}
	eventually(t, func() error {
		_, err := large.Cut().Save(ctx, 1)
		return err
	})
	eventually(t, saveLate)
}
