package gc

import (
	"context"
	"log/slog"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
)

// beginRewind saves the checkpoint of a rewind, and returns what commits it. That leaves the pin held, as a router that dies would.
func (c *clan) beginRewind(id actor.ID, snapshot string, want contents) (commit func()) {
	in := c.wake(id)
	to := first(c.reg.Forks().PlanRewind(c.ctx, in.rec, snapshot)).Rewind
	return func() {
		saved := first(in.image.Cut().SaveRewound(c.ctx, in.rec.Fence, to))
		head := actor.Head{Epoch: in.rec.Epoch, Root: saved.Root}
		c.sleep(id, func(r actor.Record) ownership.Step {
			return ownership.Reboot(r, ownership.Checkpoint{Head: head, Dropped: saved.Dropped}, actor.Reboot{Rewind: to})
		})
		c.actors[id] = want
	}
}

// outgrownSnapshot makes an actor, and a snapshot "old" whose packs the actor has dropped.
func (c *clan) outgrownSnapshot() (id actor.ID, then contents) {
	id = c.create("box")
	c.write(id, 48)()
	then = contents{pages: c.actors[id].pages}
	c.bear(id, actor.ForkTargets{Snapshot: "old"})
	c.write(id, 48)()
	c.write(id, 48)()
	c.drain()
	return id, then
}

// scanThrice gives the collector every chance to delete what it must not.
func (w *world) scanThrice() {
	c := &collector{Config: Config{Registry: w.reg, Store: w.store, Key: testKey, Stats: new(Stats), Log: slog.New(slog.DiscardHandler)}}
	for range 3 {
		check(c.scan(w.ctx, 0, 1))
	}
}

func TestARewindOutlivesItsSnapshotAndLeaksNothing(t *testing.T) {
	c := newForkWorld(t).clan(1)
	id, then := c.outgrownSnapshot()
	commit := c.beginRewind(id, "old", then)
	check(c.reg.Templates().Delete(c.ctx, "old"))
	c.scanThrice()
	// The scrubber reads the head before the rewind, and the pins after it.
	detector := NewDetector(c.reg, c.store, testKey)
	for p := range c.stored() {
		must(detector.Dead(c.ctx, p))
	}
	commit()
	c.drain()
	for p := range c.stored() {
		if must(detector.Dead(c.ctx, p)) {
			t.Errorf("pack %v, which the collector has spared, counts as dead", p)
		}
	}
	c.verifyAll()
	c.settles(must(c.reg.Templates().Get(c.ctx, "box")).Root, first(c.reg.Actors().Get(c.ctx, id)).Head.Root)
}

func TestGarbageWaitsForABackupAndForAnExport(t *testing.T) {
	for name, keep := range map[string]func(*clan, actor.ID) (letGo func()){
		"a backup that has copied it": func(c *clan, _ actor.ID) func() {
			guard := must(c.reg.Garbage().GuardBackup(c.ctx))
			c.Cleanup(func() {
				if err := guard.Advance(context.Background(), 0); err != nil {
					c.Error("the garbage went only with the backup:", err)
				}
			})
			return func() { check(guard.Advance(c.ctx, c.reg.SeenRevision())) }
		},
		"an export": func(c *clan, id actor.ID) func() {
			c.bear(id, actor.ForkTargets{Export: actor.UID{1}})
			return func() { check(c.reg.Exports().End(c.ctx, must(c.reg.Exports().Get(c.ctx, actor.UID{1})))) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newForkWorld(t).clan(1)
			id := c.create("box")
			c.write(id, 48)()
			c.sleep(id, release)
			root := first(c.reg.Actors().Get(c.ctx, id)).Head.Root
			c.drain() // The setup has deleted a template, whose packs would wait for the backup's end.
			letGo := keep(c, id)
			c.delete(id)
			c.scanThrice()
			if dead := c.dead(c.reg); len(dead) > 0 {
				t.Errorf("the scrubber would delete %v", dead)
			}
			check(checkpoint.Verify(c.ctx, c.store, testKey, root))
			letGo()
			c.drain()
			c.settles(must(c.reg.Templates().Get(c.ctx, "box")).Root)
		})
	}
}
