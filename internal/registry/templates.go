package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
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

	Provenance actor.Provenance `json:",omitzero"`
	Created    time.Time        `json:",omitzero"`
}

func encodeTemplate(t actor.Template) []byte {
	return encodeJSON(storedTemplate{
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

		Provenance: t.Provenance,
		Created:    t.Created,
	})
}

func decodeTemplate(kv *mvccpb.KeyValue) (actor.Template, error) {
	t, err := decodeJSON[storedTemplate](kv)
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
		HasRun:   t.HasRun,
		Timers:   t.Timers,
		Origin:   t.Origin,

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
		uid := newTemplateUID()
		resp, err := ts.r.txn(ctx, &pb.TxnRequest{
			Compare: when(absent(familyKey(uid))),
			Success: do(put(familyKey(uid), nil), put(buildKey(uid), encodeJSON(build{uid, by}))),
			Failure: do(get(buildKey(uid))),
		})
		if err != nil {
			return actor.UID{}, err
		}
		if resp.Succeeded || one(resp, 0) != nil { // This copy of the transaction succeeded, or an earlier one did.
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
		if err = ts.r.Tenants().CheckSameOwner(ctx, name, formerName(name, familyOf(old.UID))); actor.CodeOf(err) == actor.Conflict {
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
	counted, err := countedAmong(p.Packs, t.UID, p.Parent)
	if err != nil {
		return err
	}
	t.Stored, t.Counted = counted.Total(), encodeCounted(counted)
	conditions := when(present(buildKey(t.UID)))
	ops := do(del(buildKey(t.UID)))
	hasParent := p.Parent.UID != actor.UID{}
	if hasParent {
		// While the parent exists, so do its packs. From this step on, the pin keeps those that are shared.
		shared, err := newPin(t.Root.Pack, p.Packs.IDs())
		if err != nil {
			return err
		}
		t.Origin = actor.Origin{Pin: shared.id}
		conditions = append(conditions, present(ownerKey(p.Parent.UID)))
		ops = append(ops, folded(shared.puts())...)
	}
	ops = append(ops, putTemplate(t)...)
	if len(p.Dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: t.UID, Packs: p.Dropped}, 0))
	}
	var tried actor.UID // tried is the template that the last attempt was to replace.
	for {
		old, refusal, err := ts.holderOfName(ctx, t.Name, p.MayReplace)
		if err != nil {
			return err
		}
		nameIsFree, freeName := when(absent(templatePrefix+t.Name)), do()
		if old.Name != "" {
			nameIsFree, freeName = giveUpName(old)
		}
		if old.Name != "" && old.UID == tried { // It still has its name, so the attempt failed for its former name.
			refusal = nameTaken(formerName(old.Name, familyOf(old.UID)))
		}
		if refusal != nil || old.UID == t.UID {
			return ts.refusePublication(ctx, t.UID, refusal)
		}
		resp, err := ts.r.txn(ctx, &pb.TxnRequest{
			Compare: slices.Concat(conditions, nameIsFree, whileTenantLasts(ctx)),
			Success: slices.Concat(ops, freeName),
			Failure: do(get(ownerKey(t.UID)), get(buildKey(t.UID)), get(ownerKey(p.Parent.UID))),
		})
		switch {
		case err != nil:
			return err
		case resp.Succeeded || one(resp, 0) != nil: // This copy of the transaction succeeded, or an earlier one did.
			return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		case one(resp, 1) == nil:
			return actor.Errorf(actor.Conflict,
				"the build of template %q was given up, because its node lost touch with the registry: try again", t.Name)
		case hasParent && one(resp, 2) == nil:
			return ts.refusePublication(ctx, t.UID, actor.Errorf(actor.Conflict, "the template that %q is made from has been deleted", t.Name))
		}
		if err := ts.r.Tenants().checkCaller(ctx); err != nil {
			return err
		}
		tried = old.UID
	}
}

// refusePublication aborts a build, or else a late copy of its commit could succeed once the name is free.
// It returns nil if such a copy has succeeded already.
func (ts Templates) refusePublication(ctx context.Context, uid actor.UID, refusal error) error {
	txn := abortTxn(uid)
	txn.Failure = do(get(ownerKey(uid)))
	resp, err := ts.r.txn(ctx, txn)
	if err != nil {
		return err
	}
	if !resp.Succeeded && one(resp, 0) != nil {
		return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
	}
	return ts.r.AwaitOutcome(ctx, refusal)
}

// Abort leaves Garbage for all the packs of an unpublished template, which are of fence 1.
// It does nothing to a published one.
func (ts Templates) Abort(ctx context.Context, uid actor.UID) error {
	_, err := ts.r.txn(ctx, abortTxn(uid))
	return err
}

func abortTxn(uid actor.UID) *pb.TxnRequest {
	g := actor.Garbage{Owner: uid, Orphans: actor.PackID{Owner: uid, Fence: actor.TemplateFence}}
	return &pb.TxnRequest{Compare: when(present(buildKey(uid))), Success: do(del(buildKey(uid)), putGarbage(g, 0))}
}

// Of returns an actor's template, from a cache that cannot confuse it with an older one of the same name.
// It is NotFound only if the actor has been deleted.
func (ts Templates) Of(ctx context.Context, rec actor.Record) (actor.Template, error) {
	f := familyOf(rec.UID)
	if cached, ok := ts.r.templates.Get(f); ok {
		return cached.Template, nil
	}
	resp, err := ts.r.read(ctx, get(templatePrefix+rec.Template), get(templatePrefix+formerName(rec.Template, f)))
	if err != nil {
		return actor.Template{}, err
	}
	for _, kv := range slices.Concat(all(resp, 0), all(resp, 1)) {
		t, err := decodeTemplate(kv)
		if err != nil {
			return t, err
		}
		if familyOf(t.UID) == f {
			ts.r.templates.keep(t, len(kv.Value))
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
	resp, err := ts.r.read(ctx, get(templatePrefix+name))
	if err != nil {
		return t, 0, err
	}
	kv := one(resp, 0)
	if kv == nil {
		return t, 0, noTemplate(name)
	}
	t, err = decodeTemplate(kv)
	return t, kv.ModRevision, err
}

// List returns all the templates, sorted by name.
func (ts Templates) List(ctx context.Context) ([]actor.Template, error) {
	resp, err := ts.r.read(ctx, getSpan(prefixed(templatePrefix)))
	if err != nil {
		return nil, err
	}
	return decodeAll(all(resp, 0), decodeTemplate)
}

// ListAfter returns the next few templates whose names have a prefix and follow after, and whether there are more.
func (ts Templates) ListAfter(ctx context.Context, prefix, after string) (some []actor.Template, more bool, err error) {
	const perPage = 1000
	s := prefixed(templatePrefix + prefix)
	s.from = max(s.from, s.beyond(templatePrefix+after).from)
	if s.from >= s.to {
		return nil, false, nil
	}
	kvs, more, err := ts.r.pageWithin(ctx, s, perPage, pageBytes)
	if err != nil {
		return nil, false, err
	}
	some, err = decodeAll(kvs, decodeTemplate)
	return some, more, err
}

// Any reports whether the registry has been used, since no actor is without a template.
func (ts Templates) Any(ctx context.Context) (bool, error) {
	found, _, err := ts.r.page(ctx, prefixed(templatePrefix), 1)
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
	key := templatePrefix + name
	g := actor.Garbage{Owner: t.UID, Deleted: t.Root, Unpin: t.Origin.Pin}
	if t.Root.Pack.Owner == t.UID {
		g.Lent = t.Root.Pack // Snapshots may have pinned its packs, and they outlive it.
	}
	deletions := do(del(key), del(ownerKey(t.UID)), del(replacedKey(t.UID)))
	deletions = append(deletions, del(stepUsePrefix+name), del(sharingPrefix+name), del(outlivedKey(name)))
	goneIfRebuilt := nested(&pb.TxnRequest{Compare: when(valueIs(familyKey(t.UID), rebuiltFamily)), Success: do(put(goneKey(t.UID), nil))})
	for {
		// The transaction checks this too, but would read every user to do so.
		users, _, err := ts.r.page(ctx, usersOf(t.UID), 1)
		if err != nil {
			return err
		}
		if len(users) > 0 {
			return actor.Errorf(actor.Conflict, "template %q is in use: delete its actors first, such as %q", name, users[0].Value)
		}
		// A failure gives the key a new revision. Otherwise a late copy could delete the template after the caller has got Conflict.
		touchIfUnchanged := nested(&pb.TxnRequest{Compare: when(unchanged(key, revision)), Success: do(touch(key))})
		resp, err := ts.r.txnForCall(ctx, &pb.TxnRequest{
			Compare: when(unchanged(key, revision), empty(usersOf(t.UID))),
			Success: slices.Concat(deletions, do(putGarbage(g, revision), goneIfRebuilt), releasePin(t.Origin, t.UID)),
			Failure: do(touchIfUnchanged, get(key), get(ownerKey(t.UID))),
		})
		if err != nil {
			return err
		}
		if resp.Succeeded || one(resp, 2) == nil {
			return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
		if string(one(resp, 2).Value) != name {
			return ts.Delete(ctx, name) // Another template has taken the name, so all that was read is of the wrong one.
		}
		revision = one(resp, 1).GetModRevision()
	}
}
