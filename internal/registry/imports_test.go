package registry

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func beginImport(t *testing.T, r *Registry) Import {
	join(t, r, ann)
	uid := must(r.Templates().BeginImport(t.Context(), "moved", ann))
	return Import{ID: "moved", Template: actor.Template{Name: "app", UID: uid, Build: "old"}}
}

func TestAnImportDoesNotOutliveItsBuild(t *testing.T) {
	r, ctx := start(t)
	in := beginImport(t, r)
	check(r.SandboxBuilds().SetRetired(ctx, "old", true))
	equal(t, "the import's error", actor.CodeOf(r.Templates().FinishImport(ctx, in)), actor.Conflict)
	_, _, err := r.Actors().Get(ctx, in.ID)
	equal(t, "a look for the actor", actor.CodeOf(err), actor.NotFound)
}

func TestAnImportRepeatsNoSeq(t *testing.T) {
	r, ctx := start(t)
	in := beginImport(t, r)
	in.Seq = 3*GenerationSpan + 2
	in.Timers = []actor.Timer{{Name: "report", At: noon, Do: actor.DoCall, Seq: 5}}
	check(r.Templates().FinishImport(ctx, in))
	imported := first(r.Actors().Get(ctx, in.ID))
	equal(t, "its last seq", imported.Seq, in.Seq)

	once := ownership.Rebuild(imported, GenerationSpan)
	last := imported.Seq
	// The second rebuild begins from the same record as the first, as two restores of one backup do.
	for _, rec := range []actor.Record{once, ownership.Rebuild(imported, 2*GenerationSpan), ownership.Rebuild(once, 3*GenerationSpan)} {
		if rec.Seq < last+GenerationSpan/2 {
			t.Errorf("a rebuild went from the seq %d to %d", last, rec.Seq)
		}
		last = rec.Seq
		equal(t, "its timers", len(must(r.Timers().ListLive(ctx, rec))), 1)
	}
}
