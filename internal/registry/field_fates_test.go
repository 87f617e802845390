package registry

import (
	"context"
	"reflect"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// keptBy lists, for each field of a record, which of a fork, an export and a rewind keep its value. The others start it afresh,
// or take it from elsewhere. A fact about the head's checkpoint must go wherever that goes, and a rewind must take its own checkpoint's.
var keptBy = map[string]string{
	// These say who the actor is. An export's file has the template's name and the limits in a spec of its own.
	"ID": "rewind", "UID": "rewind", "Created": "rewind", "Born": "rewind", "Revision": "rewind", "Origin": "rewind",
	"Template": "fork rewind", "TemplateUID": "rewind", "Limits": "fork rewind", "Background": "rewind", "Command": "fork",

	// These are facts about the checkpoint.
	"Head.Root": "fork export", "Head.Build": "fork export", "Head.Lasting": "fork export", "Head.Epoch": "export", "Head.Awake": "",
	"Open": "", "Split": "", "Streaming": "", "InPart": "", "Hold": "", "Exits": "",

	// These are the actor's own history.
	"Fence": "", "Nonce": "rewind", "Holder": "", "LastNode": "fork rewind", "GaveWay": "rewind", "Unsaved": "",
	"Epoch": "", "Seq": "export rewind", "Settled": "rewind", "Rollbacks": "export", "Lost": "rewind", "LostPages": "rewind",
	"CommitRevision": "", "PreviousCheckpoint": "", "Fallbacks": "", "Restores": "rewind", "Order": "rewind", "LastReboot": "",
	"Timeline": "rewind", "Usage": "rewind", "Cooled": "rewind", "Lent": "rewind", "Stranded": "rewind", "Carried": "rewind",
}

// fill gives every part of v a value that is not zero.
func fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				fill(v.Field(i))
			}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case reflect.Array:
		fill(v.Index(0))
	case reflect.String:
		v.SetString("x")
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(3).Convert(v.Type()))
	}
}

// fieldsByName returns the fields of a struct, with those of its Head in place of that.
func fieldsByName(of any) map[string]any {
	fields := map[string]any{}
	v := reflect.ValueOf(of)
	for i := range v.NumField() {
		switch field := v.Type().Field(i); {
		case field.Name == "Head":
			for name, value := range fieldsByName(v.Field(i).Interface()) {
				fields["Head."+name] = value
			}
		case field.IsExported():
			fields[field.Name] = v.Field(i).Interface()
		}
	}
	return fields
}

func TestAForkAnExportAndARewindHaveDecidedOnEveryFieldOfARecord(t *testing.T) {
	r, ctx := start(t)
	join(t, r, ann)
	stored := activate(t, r, "source", ann)
	var rec actor.Record
	fill(reflect.ValueOf(&rec).Elem())
	rec.ID, rec.UID = stored.ID, stored.UID
	rec.Template, rec.TemplateUID = stored.Template, must(r.Templates().Of(ctx, stored)).UID
	rec.Holder, rec.Revision = stored.Holder, stored.Revision
	rec.Created, rec.PreviousCheckpoint = stored.Created, rec.Head.Epoch-1
	rec.Limits.EgressHeaders[0].Life = "" // Only the API has that.
	copyTo := func(want actor.ForkTargets) {
		named := func(_ context.Context, root actor.Root) (actor.PackSizes, error) { return sized(root.Pack), nil }
		rec.Revision = first(r.Steps().Apply(ctx, must(r.Forks().PlanFork(ctx, rec, want, named)))).Revision
	}
	export := schema.NewTemplateUID()
	copyTo(actor.ForkTargets{Forks: []actor.ID{"fork"}})
	copyTo(actor.ForkTargets{Export: export})
	head := actor.Head{Epoch: rec.Epoch + 1, Root: rootAt(rec.UID, rec.Fence, 1)}
	rewind := actor.Reboot{Key: 1, Rewind: actor.Rewind{Epoch: 1, Root: rootAt(rec.UID, 1, 0)}}

	fields := fieldsByName(rec)
	for operation, after := range map[string]map[string]any{
		"fork":   fieldsByName(first(r.Actors().Get(ctx, "fork"))),
		"export": fieldsByName(must(r.Exports().Get(ctx, export))),
		"rewind": fieldsByName(ownership.Reboot(rec, ownership.Checkpoint{Head: head, Seq: rec.Seq}, rewind).Record),
	} {
		for name, value := range fields {
			keepers, decided := keptBy[name]
			kept := reflect.DeepEqual(after[name], value)
			if !decided {
				t.Errorf("decide whether each %s keeps %s, and list that in keptBy. For now that is %v", operation, name, kept)
			} else if kept != strings.Contains(keepers, operation) {
				t.Errorf("the %s turns %s from %v into %v, against keptBy", operation, name, value, after[name])
			}
		}
	}
	for name := range keptBy {
		if _, ok := fields[name]; !ok {
			t.Errorf("keptBy lists %s, which a record does not have", name)
		}
	}
}
