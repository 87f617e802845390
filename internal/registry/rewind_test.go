package registry

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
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

// saveAsFallback commits a checkpoint, and keeps the one before it.
func (g *timerGuest) saveAsFallback() {
	c := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch}, Seq: g.rec.Seq}
	c.Fallbacks = append(slices.Clone(g.rec.Fallbacks), actor.Fallback{Head: g.rec.Head})
	g.apply(ownership.Commit(g.rec, c))
}

// timersAfter makes a rewind to a checkpoint, and returns the names of the timers that it leaves.
// The record lists no request as lost, as when those are in an old page.
func (g *timerGuest) timersAfter(by actor.Reboot) string {
	by.Key = uint64(g.rec.Fence)
	by.Rewind.Root = actor.Root{Pack: actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence}, Length: 1}
	c := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Head.Epoch + 1, Root: by.Rewind.Root}, Seq: g.rec.Seq}
	c.Fallbacks = ownership.FallbacksAfter(g.rec, by)
	g.apply(ownership.Reboot(g.rec, c, by))
	g.apply(ownership.Activate(g.rec, ann))
	var names []string
	for _, timer := range must(g.r.Timers().List(g.ctx, g.rec)) {
		names = append(names, timer.Name)
	}
	return strings.Join(names, " ")
}

func TestASecondRewindLeavesNoTimerThatTheFirstBroughtBack(t *testing.T) {
	g := newTimerGuest(t)
	g.answer("report", false)
	g.saveAsFallback()
	without := actor.Rewind(g.rec.Head)
	g.answer("report", true)
	g.saveAsFallback()
	with := actor.Rewind(g.rec.Head)
	timers := must(g.r.Forks().timersOfHead(g.ctx, g.rec))
	g.answer("report", false)
	g.saveAsFallback()

	equal(t, "the timers of the newer fallback", g.timersAfter(actor.Reboot{ToFallback: true, Rewind: with}), "report")
	equal(t, "the timers of the older", g.timersAfter(actor.Reboot{ToFallback: true, Rewind: without}), "")
	equal(t, "the timers of a snapshot", g.timersAfter(actor.Reboot{Rewind: with, Timers: timers}), "report")
}

// A snapshot from before format 8 has no list of timers. A later one may have an empty list, which is nil once it reaches another node.
func TestARewindTellsAnOldSnapshotFromOneWithNoTimers(t *testing.T) {
	g := newTimerGuest(t)
	snapshot := func(name string, sets bool) {
		g.answer("report", sets)
		pack := actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence, N: uint32(g.rec.Seq)}
		g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Snapshot: name}, []actor.PackID{pack}))
	}
	rewind := func(name string) string {
		to := first(g.r.Forks().PlanRewind(g.ctx, g.rec, name))
		to.Timers = append([]actor.Timer(nil), to.Timers...)
		return g.timersAfter(to)
	}
	snapshot("old", true)
	old := must(g.r.Templates().Get(g.ctx, "old"))
	old.Timers = nil
	must(g.r.Run(g.ctx, kv.Put(schema.TemplatePrefix+"old", encodeTemplate(old))))
	g.answer("other", false)
	g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Snapshot: "with"}, packs(g.rec.UID, 1)))
	snapshot("without", false)

	equal(t, "the timers of a snapshot", rewind("with"), "report")
	equal(t, "those of one from before format 8", rewind("old"), "report")
	equal(t, "those of one with none", rewind("without"), "")
}

// The node that fired the timer has not removed it by the time of the next commit.
func TestARewindToAFallbackLeavesOutTheTimersThatItServed(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{"its only timer": "", "one of two": "waiting"} {
		t.Run(name, func(t *testing.T) {
			g := newTimerGuest(t)
			g.answer("served", true)
			callID := must(g.r.Timers().List(g.ctx, g.rec))[0].CallID()
			g.answer("waiting", want != "")
			g.saveAsFallback()
			to := actor.Rewind(g.rec.Head)
			g.answer("other", false)
			g.saveAsFallback()

			planner := g.r.Forks()
			planner.Unserved = func(_ context.Context, rec actor.Record, timers []actor.Timer) ([]actor.Timer, error) {
				equal(t, "the checkpoint whose ledger is read", rec.Head, actor.Head(to))
				return slices.DeleteFunc(slices.Clone(timers), func(t actor.Timer) bool { return t.CallID() == callID }), nil
			}
			served := must(planner.ServedByFallback(g.ctx, g.rec, to))
			equal(t, "the timers", g.timersAfter(actor.Reboot{ToFallback: true, Rewind: to, Timers: served}), want)
		})
	}
}

func TestARewindsEventHasLabels(t *testing.T) {
	g := newTimerGuest(t)
	webhook := actor.Webhook{URL: "http://hook.test", Events: []actor.EventType{actor.EventRewound}}
	hook := must(g.r.Events().SetHook(g.ctx, "", webhook, true))
	want := actor.Labelling{Labels: map[string]string{"plan": "pro"}, Expires: noon}
	must(g.r.Run(g.ctx, kv.Put(labellingKey(g.rec.ID), kv.EncodeJSON(want))))
	g.rewind()
	events := must(kv.DecodeAll(first(g.r.Page(g.ctx, eventsOf(hook.ID), 10)), kv.DecodeJSON[actor.Event]))
	equal(t, "the count of events", len(events), 1)
	equal(t, "its labels and expiry", events[0].Data.Labelling, want)
}

// This registry does not watch the accounts, as if its copy were late.
func TestAStepGivesEventsToAWebhookThatWasJustSet(t *testing.T) {
	g := newTimerGuest(t)
	newTenant(g.ctx, g.r, "acme", 0)
	admins := must(g.r.Events().SetHook(g.ctx, "", actor.Webhook{Events: []actor.EventType{actor.EventRebooted}}, false))
	acmes := must(g.r.Events().SetHook(g.ctx, "acme", actor.Webhook{Events: actor.EventTypes}, false))
	packs := []actor.PackID{{Owner: g.rec.UID, Fence: g.rec.Fence}}
	g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Forks: []actor.ID{"acme-copy"}}, packs))
	equal(t, "the events of the fork", must(g.r.Events().Status(g.ctx, &acmes)).Pending, int64(1))
	g.apply(ownership.Reboot(g.rec, ownership.Checkpoint{}, actor.Reboot{}))
	equal(t, "the events of the reboot", must(g.r.Events().Status(g.ctx, &admins)).Pending, int64(1))
}

func TestTheHoldOfARewindThatNeverBeganRunsOut(t *testing.T) {
	g := newTimerGuest(t)
	pin := actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence}
	g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Snapshot: "old"}, []actor.PackID{pin}))
	late := first(g.r.Forks().PlanRewind(g.ctx, g.rec, "old"))
	snapshot := must(g.r.Templates().Get(g.ctx, "old"))
	must(g.r.Run(g.ctx, releasePin(snapshot.Origin, snapshot.UID)...))
	g.apply(ownership.Abandon(g.rec))
	equal(t, "an early look at the pin", g.r.Garbage().Unpin(g.ctx, pin), ErrInUse)

	must(g.r.Run(g.ctx, kv.Put(string(late.Hold), kv.EncodeJSON(passingHolder{Actor: g.rec.UID, Until: time.Now()}))))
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

// rewindUndoing makes a rewind that undoes some requests, and leaves others undone in part. It wakes the actor again.
func (g *timerGuest) rewindUndoing(undone, inPart []actor.SeqRange) {
	root := actor.Root{Pack: actor.PackID{Owner: g.rec.UID, Fence: g.rec.Fence}, Length: 1}
	c := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch, Root: root}, Seq: g.rec.Seq, Open: undone, InPart: inPart}
	g.apply(ownership.Reboot(g.rec, c, actor.Reboot{Key: uint64(g.rec.Fence), Rewind: actor.Rewind{Root: root}}))
	g.apply(ownership.Activate(g.rec, ann))
}

func everyOther(count actor.Seq) (ranges []actor.SeqRange) {
	for i := range count {
		ranges = append(ranges, actor.SeqRange{First: 2*i + 1, Last: 2*i + 1})
	}
	return ranges
}

func TestRewindsStoreEachLostRequestOnce(t *testing.T) {
	g := newTimerGuest(t)
	undone := everyOther(40)
	g.rec.Lost, g.rec.LostPages = undone, 1 // An earlier release has stored each three times.
	g.apply(ownership.Step{Record: g.rec, LostPage: &actor.LostPage{Lost: slices.Concat(undone, undone)}})
	equal(t, "what is shown at first", must(g.r.Actors().Lost(g.ctx, g.rec)), undone)
	for _, again := range [][]actor.SeqRange{nil, undone, undone[5:], undone} {
		g.rewindUndoing(again, nil)
		stored := slices.Clone(g.rec.Lost)
		for _, page := range must(g.r.Actors().lostPages(g.ctx, g.rec)) {
			stored = append(stored, page.Lost...)
		}
		equal(t, "the count of stored ranges", len(stored), len(undone))
		equal(t, "what is shown", must(g.r.Actors().Lost(g.ctx, g.rec)), undone)
	}
}

func TestInPartHasPagesAndGoesBackWithARewind(t *testing.T) {
	g := newTimerGuest(t)
	var want []actor.SeqRange
	for g.rec.LostPages < 2 { // Each crash cuts a stream, and loses no whole request.
		g.answer("any", false)
		want = append(want, actor.SeqRange{First: g.rec.Seq, Last: g.rec.Seq})
		cut := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch}, Seq: g.rec.Seq, Busy: true, Streaming: want[len(want)-1:]}
		g.apply(ownership.Commit(g.rec, cut))
		g.apply(ownership.Abandon(g.rec))
		g.apply(ownership.Activate(g.rec, ann))
	}
	shown := must(g.r.Actors().WithLostPages(g.ctx, g.rec))
	equal(t, "what is undone in part", shown.InPart, want)
	equal(t, "the count of lost ranges", len(shown.Lost), 0)
	for _, then := range [][]actor.SeqRange{want[:3], want[:40], nil} {
		g.rewindUndoing(nil, then)
		equal(t, "that, after a rewind", must(g.r.Actors().WithLostPages(g.ctx, g.rec)).InPart, then)
		equal(t, "whether the record stays small", len(g.rec.InPart) < 32, true)
	}
}

func TestARewindKeepsTheTemplateThatItNeeds(t *testing.T) {
	g := newTimerGuest(t)
	old := g.rec.Template
	g.rec = must(bear(g.ctx, g.r, g.rec, actor.ForkTargets{Snapshot: "before"}, packs(g.rec.UID, 1)))
	next := actor.Template{Name: "next", UID: must(g.r.Templates().Begin(g.ctx, "next", ann))}
	check(g.r.Templates().Commit(g.ctx, next, nil))
	g.apply(ownership.Step{Record: actor.Onto{Template: next.Name, UID: next.UID}.Apply(g.rec), Rebase: &ownership.RebasePlan{Before: g.rec}})

	_, release, err := g.r.Forks().PlanRewind(g.ctx, g.rec, "before")
	check(err)
	first(g.r.Forks().PlanRewind(g.ctx, g.rec, "before")) // The router of this one dies.
	release(g.ctx)
	equal(t, "a deletion during a rewind", actor.CodeOf(g.r.Templates().Delete(g.ctx, old)), actor.Conflict)
	g.apply(ownership.CountRollback(g.rec))
	equal(t, "a deletion once that can no longer happen", g.r.Templates().Delete(g.ctx, old), nil)
}

func TestARewindWakesAnActorThatWorksInTheBackground(t *testing.T) {
	g := newTimerGuest(t)
	g.rec.Background = true
	g.timersAfter(actor.Reboot{Rewind: actor.Rewind{Build: "build"}})
	set := must(decodeTimers(g.rec.ID, kv.One(must(g.r.Read(g.ctx, kv.Get(schema.TimersKey(g.rec.UID)))), 0)))
	if at, ok := set.wakeAt(); !ok || time.Until(at) > time.Second {
		t.Errorf("its wake timer is due at %v", at)
	}
}

func TestARebootsIDServesOneRequest(t *testing.T) {
	g := newTimerGuest(t)
	reboot := func(key uint64) {
		c := ownership.Checkpoint{Head: actor.Head{Epoch: g.rec.Epoch}}
		g.apply(ownership.Reboot(g.rec, c, actor.Reboot{Key: key}))
		g.apply(ownership.Activate(g.rec, ann))
	}
	key := actor.RebootKeyFor("id", "onto", "u", "/data")
	for _, latest := range []uint64{key, actor.RebootKey("later")} {
		reboot(latest)
		equal(t, "a repeat", must(g.r.Actors().HasRebooted(g.ctx, g.rec, key)), true)
		equal(t, "another id", must(g.r.Actors().HasRebooted(g.ctx, g.rec, actor.RebootKeyFor("new", "onto", "u", "/data"))), false)
		for _, other := range []uint64{actor.RebootKey("id"), actor.RebootKeyFor("id", "onto", "u", "/data", "/more")} {
			_, err := g.r.Actors().HasRebooted(g.ctx, g.rec, other)
			equal(t, "another request with its id", actor.CodeOf(err), actor.KeyReused)
		}
	}
}
