package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
)

func TestARevisionBeyondTheEndOfItsStartIsOfALostHistory(t *testing.T) {
	r, ctx := start(t)
	must(r.Catalog().Begin(ctx))
	join(t, r, ann)
	earlier := must(r.BeginRevisions(ctx, ann.Node))
	equal(t, "the start, while the catalog lacks it", earlier.Present().Start, uint64(0))
	recordAll := func() {
		now := must(r.Catalog().State(ctx)).Revision
		check(r.Catalog().RaiseMark(ctx, kv.Mark{Reached: now, Logged: now}))
	}
	recordAll()
	seen := earlier.Present()
	equal(t, "the start, once the catalog has it", seen.Start, earlier.start)

	restarted := dial(t, r.Addrs()...)
	nextBoot := ann
	nextBoot.Boot++
	join(t, restarted, nextBoot)
	later := must(restarted.BeginRevisions(ctx, ann.Node))
	for range 10 {
		recordAll()
	}
	check(later.Check(ctx, seen))
	check(later.Check(ctx, earlier.Present())) // The earlier process is still a router.

	// In the history that was lost, the earlier start went on. The registry's revision has passed that number since.
	beyond := seen
	beyond.Stored = later.startedAt + 5
	unknown := seen
	unknown.Start++
	rebuilt := seen
	rebuilt.Generation++
	ahead := later.Present()
	ahead.Stored += 1000
	for what, lost := range map[string]actor.Revision{"beyond": beyond, "unknown": unknown, "rebuilt": rebuilt, "ahead": ahead} {
		equal(t, "the check of "+what, later.Check(ctx, lost), error(ErrPutBack))
	}

	older := beyond
	older.Generation--
	check(later.Check(ctx, older))
	equal(t, "the newest actor that an older generation's revision covers", later.CreatedUpTo(older), int64(BeforeEveryActor))
}

// In the history that was lost, a node went on for a few revisions. In this one it died, and others have used those numbers.
func TestAPutBackShowsThoughTheRevisionHasCaughtUp(t *testing.T) {
	r, ctx := start(t)
	must(r.Catalog().Begin(ctx))
	begin := func(h actor.Holder) (*Session, *Revisions) {
		own := dial(t, r.Addrs()...)
		return join(t, own, h), must(own.BeginRevisions(ctx, h.Node))
	}
	session, dead := begin(ann)
	session.stop()
	<-session.done
	lost := actor.Revision{Generation: dead.generation, Start: dead.start, Stored: must(r.Catalog().State(ctx)).Revision + 1}
	kept := lost
	kept.Stored = dead.startedAt

	_, other := begin(bob)
	expect := func(when string, v *Revisions) {
		for range 2 { // The second time, it may be remembered.
			equal(t, "the check of what was kept, "+when, v.Check(ctx, kept), nil)
			equal(t, "the check of what was lost, "+when, v.Check(ctx, lost), error(ErrPutBack))
		}
	}
	expect("before that node is back", other)
	begin(actor.Holder{Node: ann.Node, Boot: ann.Boot + 1})
	expect("once it is back", other)
	other.generation++
	expect("after a growth", other)
}

// The copy and the lost changes lie between the same two heartbeats, and the catalog gets nothing after those changes.
func TestAPutBackShowsThoughNoHeartbeatCameBeforeTheLostChanges(t *testing.T) {
	r, ctx := start(t)
	must(r.Catalog().Begin(ctx))
	session := join(t, r, ann)
	dead := must(r.BeginRevisions(ctx, ann.Node))
	session.stop()
	<-session.done
	restarted := dial(t, r.Addrs()...)
	join(t, restarted, actor.Holder{Node: ann.Node, Boot: ann.Boot + 1})
	later := must(restarted.BeginRevisions(ctx, ann.Node))

	changed := later.startedAt + 1
	check(r.Catalog().RaiseMark(ctx, kv.Mark{Reached: later.startedAt, Logged: later.startedAt}))
	check(r.Catalog().RaiseMark(ctx, kv.Mark{Reached: changed, Logged: changed}))
	check(later.Check(ctx, dead.Present()))
	dead.noteBeat(changed + 1)
	lost, _ := actor.ParseRevision(dead.Present().String())
	equal(t, "the check", later.Check(ctx, lost), error(ErrPutBack))
	later.generation++
	equal(t, "the check after a growth", later.Check(ctx, lost), error(ErrPutBack))
}
