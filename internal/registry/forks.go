package registry

import (
	"cmp"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Forks has the calls that plan a fork, a snapshot or a rewind. Steps.Apply carries a plan out.
type Forks struct {
	r *Registry
	// Unserved returns those of some timers whose calls rec's head does not hold. If it is nil, all count as unserved.
	Unserved func(ctx context.Context, rec actor.Record, timers []actor.Timer) ([]actor.Timer, error)
}

// Forks returns the calls for forks and rewinds.
func (r *Registry) Forks() Forks { return Forks{r: r} }

// PlanFork returns the step that makes the forks and the snapshot that are wanted from rec's head.
// packs lists the packs that a checkpoint names. The error is actor.ErrFenced if the actor has been deleted.
func (fk Forks) PlanFork(ctx context.Context, rec actor.Record, want actor.ForkTargets,
	packs func(context.Context, actor.Root) (actor.PackSizes, error)) (ownership.Step, error) {
	if want.SaveOnly {
		return ownership.Step{Record: rec, Alive: rec.Holder, ForkPlan: new(ownership.ForkPlan)}, nil
	}
	forExport := want.Export != actor.UID{}
	t, err := fk.r.Templates().Of(ctx, rec)
	if actor.CodeOf(err) == actor.NotFound {
		return ownership.Step{}, actor.ErrFenced
	}
	var own actor.Limits
	if err == nil {
		own, err = limitsOfForks(rec, t, want.Limits)
	}
	want.Limits.To = want.Limits.Target(rec.Spec(t).Limits())
	b := ownership.ForkPlan{ForkTargets: want, Spec: rec.SnapshotSpec(t), Root: rec.Head.Root, Build: rec.Head.Build}
	b.Own = own
	b.Lasting = rec.Head.Lasting
	b.HasRun = !b.Root.IsZero() || t.HasRun
	if err == nil && b.Root.IsZero() && (want.Snapshot != "" || forExport) {
		// The actor has never been saved, so its snapshot is that of its template.
		var start actor.Template
		start, err = fk.r.Templates().StartOf(ctx, rec, t)
		b.Root = start.Root
		b.Build = start.Build
		b.Lasting = start.Lasting
	}
	var named actor.PackSizes
	if err == nil && !b.Root.IsZero() {
		named, err = packs(ctx, b.Root)
		b.Packs = named.IDs()
	}
	if err == nil && want.Snapshot != "" {
		b.Counted, err = countedAmong(named, rec.UID, t)
	}
	if err == nil && len(want.Forks) > 0 && !rec.Head.Root.IsZero() {
		b.Inherited, err = inheritedAmong(named, rec.UID, t)
	}
	if err == nil && (want.Snapshot != "" || forExport) {
		b.Timers, err = fk.timersOfHead(ctx, rec)
	}
	// Whatever would refuse the step is found out now, because a holder cannot survive the failure of a step.
	if err == nil {
		err = cmp.Or(checkForkSize(rec, b), fk.r.CheckRoom())
	}
	if err == nil && !forExport { // A tenant that is full may still take its actors out.
		b.Admission, err = fk.r.Tenants().admitTargets(ctx, want, rec.ID, b.Spec.Limits())
	}
	return ownership.Fork(rec, b), err
}

// limitsOfForks returns the own limits that a change would give the source, if that were asleep. It refuses what would be refused there.
func limitsOfForks(source actor.Record, t actor.Template, change actor.LimitChange) (actor.Limits, error) {
	change.Template = t.Limits()
	own, err := change.Apply(source.LimitsAsAsked(change.Template))
	lasting := source.Head.Lasting
	if source.Head.Root.IsZero() {
		lasting = t.Lasting
	}
	return own, cmp.Or(err, change.CheckLasting(source.Limits, lasting))
}

// maxForkBytes leaves room for the source's own record within the 8 MiB that a member takes in one transaction.
const maxForkBytes = 6 << 20

func checkForkSize(source actor.Record, b ownership.ForkPlan) error {
	txn, err := forkTxn(source, b, nil)
	if size := proto.Size(txn); err == nil && size > maxForkBytes {
		return actor.Errorf(actor.TooLarge, "these forks would take %d KiB of the registry, since each repeats the actor's own limits, "+
			"and one call may take %d: ask for fewer at a time", size>>10, maxForkBytes>>10)
	}
	return err
}

// forkTxn makes all of a step's forks and its snapshot, or none of them if a name is taken or the call's series has ended.
// The step that holds this transaction happens either way, which makes its late copies fail. MissingForkTargets tells the outcome.
func forkTxn(source actor.Record, b ownership.ForkPlan, accounts Accounts) (*pb.TxnRequest, error) {
	origin := actor.Origin{Source: source.UID, Checkpoint: source.Head.Epoch, Rollbacks: source.Rollbacks, Pin: b.Root.Pack, Call: b.Mark()}
	txn := new(pb.TxnRequest)
	if b.Series != (actor.Series{}) {
		txn.Compare = kv.When(isCurrent(b.Series))
	}
	var ops []*pb.RequestOp
	if !b.Root.IsZero() {
		p, err := newPin(origin.Pin, b.Packs)
		if err != nil {
			return nil, err
		}
		ops = p.puts()
	}
	for _, id := range b.Forks {
		rec := actor.Record{
			ID:       id,
			UID:      schema.NewActorUID(source.TemplateFamily()),
			Template: source.Template,
			Fence:    floorOf(source.Fence),
			LastNode: source.LastNode,
			Head:     actor.Head{Root: b.Root, Build: b.Build, Lasting: b.Lasting},
			Split:    source.Split.OfCopy(),
			Origin:   origin,
			Limits:   b.Own,
			Command:  source.Command,
			Usage:    actor.Usage{Inherited: b.Inherited},
			Cooled:   actor.Cooled{NeedsTier: source.Cooled.NeedsTier},
			Born:     time.Now().Unix(),
		}
		txn.Compare = append(txn.Compare, kv.Absent(schema.RecordKey(id)))
		ops = append(ops, putActor(rec)...)
		ops = append(ops, accounts.announce(actor.EventCreated, rec, actor.Labelling{})...)
		if !b.Expiry.At.IsZero() {
			timeout := Workspace{Ends: b.Expiry.At, ServiceEnds: b.Expiry.NotBefore}.timeout() // Workspaces.Add replaces it.
			ops = append(ops, timerSet{ID: id, Timers: []actor.Timer{timeout}}.writes(rec.UID, "")...)
		}
	}
	if b.Snapshot != "" {
		t := actor.Template{
			Name:    b.Snapshot,
			Spec:    b.Spec,
			UID:     schema.NewTemplateUID(),
			Root:    b.Root,
			Build:   b.Build,
			Lasting: b.Lasting,
			Stored:  b.Counted.Total(),
			Counted: encodeCounted(b.Counted),
			Of:      source.ID,
			HasRun:  b.HasRun,
			Timers:  b.Timers,
			Origin:  origin,
			Created: time.Now().UTC(),
		}
		t.E2BName = b.E2BName
		if actor.WrittenFormat() >= 11 {
			t.Split = source.Split.OfCopy()
		}
		t.OfTemplate, t.OfTemplateUID = source.Template, source.TemplateUID
		t.Warm = t.Warm || !source.Head.Root.IsZero()
		txn.Compare = append(txn.Compare, kv.Absent(schema.TemplatePrefix+t.Name), kv.Absent(schema.FamilyKey(t.UID)))
		ops = append(ops, kv.Put(schema.FamilyKey(t.UID), nil))
		ops = append(ops, putTemplate(t)...)
	}
	if b.Export != (actor.UID{}) {
		txn.Compare = append(txn.Compare, kv.Absent(exportKey(b.Export)))
		ops = append(ops, beginExport(source, b)...)
	}
	if b.Source != "" {
		key := schema.ForkedKey(source.UID, b.Call)
		txn.Compare = append(txn.Compare, kv.Absent(key))
		ops = append(ops, kv.Put(key, encodeForked(origin)))
	}
	txn.Success = kv.Folded(ops)
	return withAdmission(txn, b.Admission), nil
}

func encodeForked(o actor.Origin) []byte {
	e := newEncoder()
	e.Uint(uint64(o.Checkpoint))
	e.Uint(o.Rollbacks)
	return e.Writer
}

func decodeForked(source actor.UID, row *mvccpb.KeyValue) (actor.Origin, error) {
	d := newDecoder(row)
	o := actor.Origin{Source: source}
	o.Checkpoint = actor.Epoch(d.number())
	o.Rollbacks = d.number()
	return o, d.finish(row)
}

// putActor returns the operations that write a new record, and the keys that follow from it.
func putActor(rec actor.Record) []*pb.RequestOp {
	ops := kv.Do(kv.Put(schema.RecordKey(rec.ID), encodeRecord(rec, stamp{})), kv.Put(schema.UserKey(rec.UID), []byte(rec.ID)))
	return append(ops, holdPin(rec.Origin, rec.UID)...)
}

// putTemplate returns the operations that write a template, and the keys that follow from it.
func putTemplate(t actor.Template) []*pb.RequestOp {
	ops := kv.Do(kv.Put(schema.TemplatePrefix+t.Name, encodeTemplate(t)), kv.Put(schema.OwnerKey(t.UID), []byte(t.Name)))
	return append(ops, holdPin(t.Origin, t.UID)...)
}

// MissingForkTargets returns, as rest, the forks and the snapshot in want that do not exist. from has the oldest checkpoint and the
// highest count of rollbacks among those that do. The error is Conflict if a name belongs to something that this call has not made.
// Nothing is missing for a call with a Source that has taken effect, even if its targets have been deleted since.
// It says that all of them exist only once the store's catalog has them, because a fork is a checkpoint too.
func (fk Forks) MissingForkTargets(ctx context.Context, source actor.UID,
	want actor.ForkTargets) (rest actor.ForkTargets, from actor.Origin, err error) {
	if want.Export != (actor.UID{}) {
		if _, err := fk.r.Exports().Get(ctx, want.Export); actor.CodeOf(err) != actor.NotFound {
			return rest, from, err
		}
		return want, from, nil
	}
	rest.Call = want.Call
	rest.Source = want.Source
	rest.Expiry = want.Expiry
	rest.E2BName = want.E2BName
	rest.Limits = want.Limits
	var gets []*pb.RequestOp
	for _, id := range want.Forks {
		gets = append(gets, kv.Get(schema.RecordKey(id)))
	}
	// The read is too large for a batch. It is made at one revision, so it shows all that a fork's step made, or none.
	resp, err := fk.r.Run(ctx, append(gets, kv.Get(schema.TemplatePrefix+want.Snapshot), kv.Get(schema.ForkedKey(source, want.Call)))...)
	if err != nil {
		return rest, from, err
	}
	if row := kv.One(resp, len(gets)+1); row != nil {
		from, err = decodeForked(source, row)
		return actor.ForkTargets{}, from, cmp.Or(err, fk.r.AwaitCatalog(ctx, row.CreateRevision, false))
	}

	var conflict error
	var latest int64 // latest is the revision at which this call last made a target.
	include := func(row *mvccpb.KeyValue, o actor.Origin, ifAnothers error) {
		// Releases before format 8 left no mark of the source's id.
		madeByThisCall := o.Source == source && o.Call == want.Call || want.Source != "" && o.Call == want.Mark()
		if !madeByThisCall {
			conflict = cmp.Or(conflict, ifAnothers)
			return
		}
		if latest == 0 {
			from = o
		}
		from.Checkpoint = min(from.Checkpoint, o.Checkpoint)
		from.Rollbacks = max(from.Rollbacks, o.Rollbacks)
		latest = max(latest, row.CreateRevision)
	}
	for i, id := range want.Forks {
		row := kv.One(resp, i)
		if row == nil {
			rest.Forks = append(rest.Forks, id)
			continue
		}
		rec, err := decodeRecord(row)
		if err != nil {
			return rest, from, err
		}
		include(row, rec.Origin, idTaken(id))
	}
	if row := kv.One(resp, len(gets)); row == nil {
		rest.Snapshot = want.Snapshot
	} else {
		t, err := decodeTemplate(row)
		if err != nil {
			return rest, from, err
		}
		taken := actor.Errorf(actor.Conflict, "template %q exists, and cannot be replaced: delete it first, or use another name", t.Name)
		include(row, t.Origin, taken)
	}
	hasTakenEffect := want.Source != "" && latest != 0 // One step made all of its targets.
	if !hasTakenEffect && (conflict != nil || !rest.Empty()) {
		return rest, from, conflict
	}
	return actor.ForkTargets{}, from, fk.r.AwaitCatalog(ctx, latest, false)
}

// UIDsOf returns the uids of the forks that a call has made. One that has been deleted since gets a uid that no actor has.
func (fk Forks) UIDsOf(ctx context.Context, made actor.ForkTargets) (map[actor.ID]actor.UID, error) {
	uids := map[actor.ID]actor.UID{}
	var keys []string
	for _, id := range made.Forks {
		uids[id] = schema.NewTemplateUID()
		keys = append(keys, schema.RecordKey(id))
	}
	rows, err := fk.r.readKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	recs, err := kv.DecodeAll(rows, decodeRecord)
	for _, rec := range recs {
		if rec.Origin.Call == made.Mark() {
			uids[rec.ID] = rec.UID
		}
	}
	return uids, err
}
