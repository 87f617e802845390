package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// storedTemplate is the stored form of an actor.Template, whose own JSON hides some fields from users.
type storedTemplate struct {
	Name string
	Spec actor.Spec
	UID  actor.UID
	Root actor.Root

	Build   string        `json:",omitzero"`
	Lasting int64         `json:",omitzero"`
	Stored  int64         `json:",omitzero"`
	Counted []byte        `json:",omitzero"`
	Copy    bool          `json:",omitzero"`
	Ready   bool          `json:",omitzero"`
	Origin  actor.Origin  `json:",omitzero"`
	Of      actor.ID      `json:",omitzero"`
	HasRun  bool          `json:",omitzero"`
	Timers  []actor.Timer `json:",omitzero"`
	Split   actor.Split   `json:",omitzero"`

	OfTemplate    string    `json:",omitzero"`
	OfTemplateUID actor.UID `json:",omitzero"`
	// SameBoot is set on a snapshot that has only a template's warm memory, if that was booted with the privilege of Spec.
	// Format 10 did not check that, so its snapshots of this kind give only their files.
	SameBoot bool `json:",omitzero"`

	Provenance actor.Provenance `json:",omitzero"`
	Created    time.Time        `json:",omitzero"`
}

// mayHoldAnImport reports whether t is a snapshot from formats 6 and 7, which have dates and no timers.
// The checkpoint of an import that has not been saved looks like a warm template's, and such a snapshot may not say which it has.
func (t storedTemplate) mayHoldAnImport() bool {
	return t.Origin.Source != actor.UID{} && t.Timers == nil && !t.Created.IsZero()
}

// hasTemplatesMemory reports whether t is a snapshot of a warm template's actor that had never run, from format 10 or later.
func (t storedTemplate) hasTemplatesMemory() bool {
	return t.OfTemplate != "" && !t.HasRun && t.Root.Pack.Fence == actor.TemplateFence && t.Build != ""
}

func encodeTemplate(t actor.Template) []byte {
	stored := storedTemplate{
		Name:    t.Name,
		Spec:    t.Spec,
		UID:     t.UID,
		Root:    t.Root,
		Build:   t.Build,
		Lasting: t.Lasting,
		Stored:  t.Stored,
		Counted: t.Counted,
		Copy:    t.Copy,
		Ready:   t.Ready,
		Origin:  t.Origin,
		Of:      t.Of,
		HasRun:  t.HasRun,
		Timers:  t.Timers,
		Split:   t.Split,

		OfTemplate:    t.OfTemplate,
		OfTemplateUID: t.OfTemplateUID,

		Provenance: t.Provenance,
		Created:    t.Created,
	}
	stored.SameBoot = stored.hasTemplatesMemory()
	return kv.EncodeJSON(stored)
}

func decodeTemplate(row *mvccpb.KeyValue) (actor.Template, error) {
	t, err := kv.DecodeJSON[storedTemplate](row)
	if t.hasTemplatesMemory() && !t.SameBoot {
		t.Build, t.Lasting = "", 0
	}
	return actor.Template{
		Name:     t.Name,
		Spec:     t.Spec,
		UID:      t.UID,
		Root:     t.Root,
		Build:    t.Build,
		Lasting:  t.Lasting,
		Stored:   t.Stored,
		Counted:  t.Counted,
		Copy:     t.Copy,
		Ready:    t.Ready,
		Snapshot: t.Origin.Source != actor.UID{},
		Of:       t.Of,
		HasRun:   t.HasRun || t.mayHoldAnImport(),
		Timers:   t.Timers,
		Split:    t.Split,
		Origin:   t.Origin,

		OfTemplate:    t.OfTemplate,
		OfTemplateUID: t.OfTemplateUID,

		Provenance: t.Provenance,
		Created:    t.Created,
		Replaced:   isFormerName(t.Name, t.UID),
	}, err
}

// build is the stored form of a template that a node is building.
type build struct {
	UID actor.UID
	By  actor.Holder
}

func noTemplate(name string) error {
	return actor.Errorf(actor.NotFound, "there is no template %.80q: make it with torpor template create", name)
}

func nameTaken(name string) error {
	return actor.Errorf(actor.Conflict, "template %q exists: replace it with --replace, delete it first, or use another name", name)
}

// Templates has the calls that publish, read, share and delete templates.
type Templates struct{ r *Registry }

// Templates returns the calls for templates.
func (r *Registry) Templates() Templates { return Templates{r} }

// Begin returns the uid of a template that by is about to build. Its packs are safe from the
// collector until Publish, Templates.Abort or the end of by's lease. A name in use is Conflict.
func (ts Templates) Begin(ctx context.Context, name string, by actor.Holder) (actor.UID, error) {
	return ts.BeginReplacement(ctx, name, by, nil)
}

// BeginReplacement is Templates.Begin for a template that will be published with mayReplace as its Publication.MayReplace.
func (ts Templates) BeginReplacement(ctx context.Context, name string, by actor.Holder,
	mayReplace func(actor.Template) error) (actor.UID, error) {
	if err := actor.CheckName("template name", name); err != nil {
		return actor.UID{}, err
	}
	accounts, err := ts.r.Tenants().Owning(ctx, actor.ID(name))
	if err := cmp.Or(err, accounts.OfTemplate(name).CheckStored(), ts.r.CheckRoom()); err != nil {
		return actor.UID{}, err
	}
	if _, refusal, err := ts.holderOfName(ctx, name, mayReplace); err != nil {
		return actor.UID{}, err
	} else if refusal != nil {
		return actor.UID{}, ts.r.AwaitOutcome(ctx, refusal)
	}
	for {
		uid := schema.NewTemplateUID()
		resp, err := ts.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Absent(schema.FamilyKey(uid))),
			Success: kv.Do(kv.Put(schema.FamilyKey(uid), nil), kv.Put(schema.BuildKey(uid), kv.EncodeJSON(build{uid, by}))),
			Failure: kv.Do(kv.Get(schema.BuildKey(uid))),
		})
		if err != nil {
			return actor.UID{}, err
		}
		if resp.Succeeded || kv.One(resp, 0) != nil { // This copy of the transaction succeeded, or an earlier one did.
			return uid, nil
		}
	}
}

// holderOfName returns the template that has a name, or the zero one, and why a new one may not take the name.
func (ts Templates) holderOfName(ctx context.Context, name string,
	mayReplace func(actor.Template) error) (old actor.Template, refusal, err error) {
	old, err = ts.Get(ctx, name)
	switch {
	case err != nil && actor.CodeOf(err) != actor.NotFound:
		return old, nil, err
	case mayReplace != nil:
		if refusal = cmp.Or(old.CheckReplaceable(), mayReplace(old)); refusal != nil || err != nil {
			return old, refusal, nil
		}
		if err = ts.r.Tenants().CheckSameOwner(ctx, name, formerName(name, schema.FamilyOf(old.UID))); actor.CodeOf(err) == actor.Conflict {
			return old, err, nil
		}
		return old, nil, err
	case err == nil:
		return old, nameTaken(name), nil
	}
	return old, nil, nil
}

// Publication says how a template that has been built is published.
type Publication struct {
	// Dropped are packs that the build has left for the collector.
	Dropped []actor.PackID
	// Parent is the template whose files the new one began with, if any.
	Parent actor.Template
	// Packs has all that the new one's checkpoint names.
	Packs actor.PackSizes
	// MayReplace, if it is set, decides whether the name moves from the template that has it, which is the zero one if none does.
	// The actors of that one keep it, under its former name.
	MayReplace func(old actor.Template) error
}

// Commit is Publish for a template that has its own files and a new name.
func (ts Templates) Commit(ctx context.Context, t actor.Template, dropped []actor.PackID) error {
	return ts.Publish(ctx, t, Publication{Dropped: dropped})
}

// Publish gives a template that has been built its name, in one step.
// It is Conflict if the name has been taken, the parent has been deleted, or the build has been given up.
func (ts Templates) Publish(ctx context.Context, t actor.Template, p Publication) error {
	return ts.PublishAll(ctx, []Built{{t, p}})
}

// Built is a template that is ready to be published.
type Built struct {
	Template actor.Template
	Publication
}

// puts returns the operations that publish the template, once its name is free. It fills in what they store.
func (b *Built) puts() ([]*pb.RequestOp, error) {
	t := &b.Template
	counted, err := countedAmong(b.Packs, t.UID, b.Parent)
	if err != nil {
		return nil, err
	}
	t.Stored, t.Counted = counted.Total(), encodeCounted(counted)
	ops := kv.Do(kv.Del(schema.BuildKey(t.UID)))
	if b.Parent.UID != (actor.UID{}) {
		// While the parent exists, so do its packs. From this step on, the pin keeps those that are shared.
		shared, err := newPin(t.Root.Pack, b.Packs.IDs())
		if err != nil {
			return nil, err
		}
		t.Origin = actor.Origin{Pin: shared.id}
		ops = append(ops, kv.Folded(shared.puts())...)
	}
	ops = append(ops, putTemplate(*t)...)
	if len(b.Dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: t.UID, Packs: b.Dropped}, 0))
	}
	return ops, nil
}

// PublishAll is Publish for several templates: all get their names, or none does. After an error, the caller must Abort each.
//
// Preconditions: the names are distinct. Each template but the first was made from the first, and needs no Parent.
func (ts Templates) PublishAll(ctx context.Context, all []Built) error {
	first, parent := &all[0].Template, all[0].Parent.UID
	hasParent := parent != actor.UID{}
	conditions := whileTenantLasts(ctx)
	if hasParent {
		conditions = append(conditions, kv.Present(schema.OwnerKey(parent)))
	}
	var notes []*pb.RequestOp
	if first.E2BBuild != "" {
		conditions = append(conditions, kv.Absent(givenUpKey(first.E2BBuild)))
		notes = kv.Do(notePublished(first.E2BBuild))
	}
	reads := kv.Do(kv.Get(schema.OwnerKey(first.UID)), kv.Get(schema.OwnerKey(parent)), kv.Get(givenUpKey(first.E2BBuild)))
	var puts [][]*pb.RequestOp
	for i := range all {
		if i > 0 {
			all[i].Parent = *first
		}
		ops, err := all[i].puts()
		if err != nil {
			return err
		}
		puts = append(puts, ops)
		conditions = append(conditions, kv.Present(schema.BuildKey(all[i].Template.UID)))
		reads = append(reads, kv.Get(schema.BuildKey(all[i].Template.UID)))
	}
	var tried []actor.UID // tried has the templates that the last attempt was to replace.
	for {
		txn := &pb.TxnRequest{Compare: slices.Clone(conditions), Success: slices.Clone(notes), Failure: reads}
		var replaced []actor.UID
		var former string
		for i, b := range all {
			old, refusal, err := ts.holderOfName(ctx, b.Template.Name, b.MayReplace)
			if err != nil {
				return err
			}
			if refusal != nil || old.UID == b.Template.UID {
				return ts.refusePublication(ctx, first.UID, refusal)
			}
			nameIsFree, freeName := kv.When(kv.Absent(schema.TemplatePrefix+b.Template.Name)), kv.Do()
			if old.Name != "" {
				nameIsFree, freeName = giveUpName(old)
				replaced = append(replaced, old.UID)
				former = formerName(old.Name, schema.FamilyOf(old.UID))
			}
			txn.Compare = append(txn.Compare, nameIsFree...)
			txn.Success = append(txn.Success, kv.Nested(&pb.TxnRequest{Success: slices.Concat(puts[i], freeName)}))
		}
		if former != "" && slices.Equal(replaced, tried) { // They still have their names, so the attempt failed for a former name.
			return ts.refusePublication(ctx, first.UID, nameTaken(former))
		}
		if size := proto.Size(txn); len(all) > 1 && size > maxForkBytes {
			return ts.refusePublication(ctx, first.UID, actor.Errorf(actor.TooLarge, "these templates, and any that they replace, would take "+
				"%d KiB of the registry, and one call may take %d: give fewer tags at a time", size>>10, maxForkBytes>>10))
		}
		resp, err := ts.r.Txn(ctx, txn)
		if err != nil {
			return err
		}
		if resp.Succeeded || kv.One(resp, 0) != nil { // This copy of the transaction succeeded, or an earlier one did.
			return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
		for i := range all {
			if kv.One(resp, 2) != nil || kv.One(resp, 3+i) == nil {
				return actor.Errorf(actor.Conflict,
					"the build of template %q was given up, because its node lost touch with the registry: try again", first.Name)
			}
		}
		if hasParent && kv.One(resp, 1) == nil {
			gone := actor.Errorf(actor.Conflict, "the template that %q is made from has been deleted", first.Name)
			return ts.refusePublication(ctx, first.UID, gone)
		}
		if err := ts.r.Tenants().checkCaller(ctx); err != nil {
			return err
		}
		tried = replaced
	}
}

// refusePublication aborts a build, or else a late copy of its commit could succeed once the name is free.
// It returns nil if such a copy has succeeded already.
func (ts Templates) refusePublication(ctx context.Context, uid actor.UID, refusal error) error {
	txn := abortTxn(uid)
	txn.Failure = kv.Do(kv.Get(schema.OwnerKey(uid)))
	resp, err := ts.r.Txn(ctx, txn)
	if err != nil {
		return err
	}
	if !resp.Succeeded && kv.One(resp, 0) != nil {
		return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
	}
	return ts.r.AwaitOutcome(ctx, refusal)
}

// Abort leaves Garbage for all the packs of an unpublished template, which are of fence 1.
// It does nothing to a published one.
func (ts Templates) Abort(ctx context.Context, uid actor.UID) error {
	_, err := ts.r.Txn(ctx, abortTxn(uid))
	return err
}

func abortTxn(uid actor.UID) *pb.TxnRequest {
	g := actor.Garbage{Owner: uid, Orphans: actor.PackID{Owner: uid, Fence: actor.TemplateFence}}
	return &pb.TxnRequest{Compare: kv.When(kv.Present(schema.BuildKey(uid))), Success: kv.Do(kv.Del(schema.BuildKey(uid)), putGarbage(g, 0))}
}

// Of returns an actor's template, from a cache that cannot confuse it with an older one of the same name.
// It is NotFound only if the actor has been deleted, or has had another template since rec.
func (ts Templates) Of(ctx context.Context, rec actor.Record) (actor.Template, error) {
	if cached, ok := ts.r.templates.Get(schema.FamilyOf(rec.TemplateFamily())); ok {
		return cached.Template, nil
	}
	return ts.read(ctx, rec)
}

// read is Of, without the cache.
func (ts Templates) read(ctx context.Context, rec actor.Record) (actor.Template, error) {
	f := schema.FamilyOf(rec.TemplateFamily())
	resp, err := ts.r.Read(ctx, kv.Get(schema.TemplatePrefix+rec.Template), kv.Get(schema.TemplatePrefix+formerName(rec.Template, f)))
	if err != nil {
		return actor.Template{}, err
	}
	for _, row := range slices.Concat(kv.All(resp, 0), kv.All(resp, 1)) {
		t, err := decodeTemplate(row)
		if err != nil {
			return t, err
		}
		if schema.FamilyOf(t.UID) == f {
			ts.r.templates.keep(t, len(row.Value))
			return t, nil
		}
	}
	return actor.Template{}, noActor(rec.ID)
}

// Get returns the template of that name.
func (ts Templates) Get(ctx context.Context, name string) (actor.Template, error) {
	t, _, err := ts.template(ctx, name)
	return t, err
}

func (ts Templates) template(ctx context.Context, name string) (t actor.Template, revision int64, err error) {
	resp, err := ts.r.Read(ctx, kv.Get(schema.TemplatePrefix+name))
	if err != nil {
		return t, 0, err
	}
	row := kv.One(resp, 0)
	if row == nil {
		return t, 0, noTemplate(name)
	}
	t, err = decodeTemplate(row)
	return t, row.ModRevision, err
}

// List returns all the templates, sorted by name.
func (ts Templates) List(ctx context.Context) ([]actor.Template, error) {
	resp, err := ts.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.TemplatePrefix)))
	if err != nil {
		return nil, err
	}
	return kv.DecodeAll(kv.All(resp, 0), decodeTemplate)
}

// ListAfter returns the next few templates whose names have a prefix and follow after, and whether there are more.
func (ts Templates) ListAfter(ctx context.Context, prefix, after string) (some []actor.Template, more bool, err error) {
	const perPage = 1000
	s := schema.Prefixed(schema.TemplatePrefix + prefix)
	s.From = max(s.From, s.Beyond(schema.TemplatePrefix+after).From)
	if s.From >= s.To {
		return nil, false, nil
	}
	kvs, more, err := ts.r.PageWithin(ctx, s, perPage, kv.PageBytes)
	if err != nil {
		return nil, false, err
	}
	some, err = kv.DecodeAll(kvs, decodeTemplate)
	return some, more, err
}

// Any reports whether the registry has been used, since no actor is without a template.
func (ts Templates) Any(ctx context.Context) (bool, error) {
	found, _, err := ts.r.Page(ctx, schema.Prefixed(schema.TemplatePrefix), 1)
	return len(found) > 0, err
}

// Delete is Conflict if an actor uses it.
func (ts Templates) Delete(ctx context.Context, name string) error {
	t, revision, err := ts.template(ctx, name)
	if actor.CodeOf(err) == actor.NotFound {
		// This may be the answer to a repeat, so it confirms a deletion too.
		return cmp.Or(ts.r.AwaitRecorded(ctx, 0), err)
	}
	if err != nil {
		return err
	}
	if err := ts.r.checkSnapshot(ctx, t); err != nil {
		return err
	}
	key := schema.TemplatePrefix + name
	for {
		unused, notes, err := ts.unused(ctx, t)
		if err != nil {
			return err
		}
		resp, err := ts.r.txnForCall(ctx, &pb.TxnRequest{
			Compare: append(unused, kv.Unchanged(key, revision)),
			Success: append(notes, deleteTemplate(t, revision)...),
			Failure: kv.Do(touchIfUnchanged(key, revision), kv.Get(key), kv.Get(schema.OwnerKey(t.UID))),
		})
		if err != nil {
			return err
		}
		if resp.Succeeded || kv.One(resp, 2) == nil {
			return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
		if string(kv.One(resp, 2).Value) != name {
			return ts.Delete(ctx, name) // Another template has taken the name, so all that was read is of the wrong one.
		}
		revision = kv.One(resp, 1).GetModRevision()
	}
}

// touchIfUnchanged is for a deletion that fails. Without a new revision, a late copy could succeed after the caller has got Conflict.
func touchIfUnchanged(key string, revision int64) *pb.RequestOp {
	return kv.Nested(&pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, revision)), Success: kv.Do(kv.Touch(key))})
}

// deleteTemplate returns the operations that delete t, which was read at revision.
func deleteTemplate(t actor.Template, revision int64) []*pb.RequestOp {
	g := actor.Garbage{Owner: t.UID, Deleted: t.Root, Unpin: t.Origin.Pin}
	if t.Root.Pack.Owner == t.UID {
		g.Lent = t.Root.Pack // Snapshots may have pinned its packs, and they outlive it.
	}
	deletions := kv.Do(kv.Del(schema.TemplatePrefix+t.Name), kv.Del(schema.OwnerKey(t.UID)), kv.Del(schema.ReplacedKey(t.UID)))
	deletions = append(deletions, kv.Del(schema.StepUsePrefix+t.Name), kv.Del(schema.SharingPrefix+t.Name), kv.Del(schema.OutlivedKey(t.Name)))
	goneIfRebuilt := kv.Nested(&pb.TxnRequest{
		Compare: kv.When(kv.ValueIs(schema.FamilyKey(t.UID), schema.RebuiltFamily)),
		Success: kv.Do(kv.Put(schema.GoneKey(t.UID), nil)),
	})
	return slices.Concat(deletions, kv.Do(putGarbage(g, revision), goneIfRebuilt), releasePin(t.Origin, t.UID))
}

// DeleteAll deletes templates that are no snapshots, unless they have lost their names already. If an actor uses one, it is Conflict,
// and none is deleted. More than kv.MaxBatch take several steps, and an actor that is made between those makes it Unconfirmed.
func (ts Templates) DeleteAll(ctx context.Context, templates []actor.Template) error {
	for before := -1; ; {
		txn := &pb.TxnRequest{}
		var left []actor.Template
		var refusal error
		for _, doomed := range templates {
			t, revision, err := ts.template(ctx, doomed.Name)
			if err != nil && actor.CodeOf(err) != actor.NotFound {
				return err
			}
			if t.UID != doomed.UID {
				continue
			}
			unused, notes, err := ts.unused(ctx, t)
			refusal = cmp.Or(refusal, err)
			left = append(left, t)
			if len(left) <= kv.MaxBatch {
				key := schema.TemplatePrefix + t.Name
				txn.Compare = slices.Concat(txn.Compare, kv.When(kv.Unchanged(key, revision)), unused)
				txn.Success = append(txn.Success, kv.Nested(&pb.TxnRequest{Success: append(notes, deleteTemplate(t, revision)...)}))
				txn.Failure = append(txn.Failure, touchIfUnchanged(key, revision))
			}
		}
		switch {
		case refusal != nil && len(left) < before:
			return actor.Errorf(actor.Unconfirmed, "only some of the templates have been deleted: %v", refusal)
		case refusal != nil:
			return refusal
		case len(left) == 0:
			return ts.r.AwaitRecorded(ctx, 0)
		}
		if _, err := ts.r.txnForCall(ctx, txn); err != nil {
			return err
		}
		before = max(before, len(left))
		templates = left
	}
}
