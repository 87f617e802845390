package registry

import (
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func (g *timerGuest) rewind(held ...actor.SeqRange) {
	root := actor.Root{Pack: actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence}, Length: 1}
	c := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch, Root: root}, Seq: g.rec.Seq, Held: held}
	g.apply(ownership.Reboot(g.rec, c, actor.Reboot{Key: 1, Rewind: actor.Rewind{Root: root}}))
}

func TestARewindTakesWhatItBringsBackOutOfOldPagesOfLostRequests(t *testing.T) {
	g := newTimerGuest(t)
	for g.rec.LostPages == 0 {
		g.answer("any", false)
		g.apply(ownership.Abandon(g.rec))
		g.apply(ownership.Activate(g.rec, ann))
	}
	g.rewind(actor.SeqRange{First: 1, Last: g.rec.Seq - 1})
	equal(t, "the lost requests", must(g.r.Actors().Lost(g.ctx, g.rec)), []actor.SeqRange{{First: g.rec.Seq, Last: g.rec.Seq}})
}

func TestARewindsEventHasLabels(t *testing.T) {
	g := newTimerGuest(t)
	webhook := actor.Webhook{URL: "http://hook.test", Events: []actor.EventType{actor.EventRewound}}
	hook := must(g.r.Events().SetHook(g.ctx, "", webhook, true))
	g.r.accounts.Store(new(must(g.r.Tenants().Owning(g.ctx, g.rec.ID))))
	want := actor.Labelling{Labels: map[string]string{"plan": "pro"}, Expires: noon}
	must(g.r.run(g.ctx, put(labellingKey(g.rec.ID), encodeJSON(want))))
	g.rewind()
	events := must(decodeAll(first(g.r.page(g.ctx, eventsOf(hook.ID), 10)), decodeJSON[actor.Event]))
	equal(t, "the count of events", len(events), 1)
	equal(t, "its labels and expiry", events[0].Data.Labelling, want)
}

func TestTheHoldOfARewindThatNeverBeganRunsOut(t *testing.T) {
	g := newTimerGuest(t)
	pin := actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence}
	g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Snapshot: "old"}, []actor.PackID{pin}))
	late := first(g.r.Forks().PlanRewind(g.ctx, g.rec, "old"))
	snapshot := must(g.r.Templates().Get(g.ctx, "old"))
	must(g.r.run(g.ctx, releasePin(snapshot.Origin, snapshot.UID)...))
	g.apply(ownership.Abandon(g.rec))
	equal(t, "an early look at the pin", g.r.Garbage().Unpin(g.ctx, pin), ErrInUse)

	must(g.r.run(g.ctx, put(string(late.Hold), encodeJSON(passingHolder{Actor: g.rec.UID, Until: time.Now()}))))
	g.apply(ownership.Activate(g.rec, ann))
	equal(t, "a look while a node may be rewinding the actor", g.r.Garbage().Unpin(g.ctx, pin), ErrInUse)
	g.apply(ownership.Abandon(g.rec))
	equal(t, "a late look", g.r.Garbage().Unpin(g.ctx, pin), nil)
	equal(t, "the pin's keys", pinKeys(t, g.r), 0)

	g.apply(ownership.Activate(g.rec, ann))
	if _, _, err := g.r.Steps().Apply(g.ctx, ownership.Reboot(g.rec, ownership.Checkpoint{}, late)); err == nil {
		t.Error("a rewind was committed to packs that nothing keeps")
	}
}
