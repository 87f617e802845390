package registry

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// maxImportedSeq is far above any real actor's seqs, and leaves room for all later ones, so that they never wrap around.
const maxImportedSeq = 1 << 62

// Import is an actor that comes from outside, with a checkpoint of its own.
//
// That checkpoint is stored as a template which has only a former name, and so goes with its last actor, as an owner's copy does.
type Import struct {
	ID actor.ID
	// Template has the name that the actor shows, and the uid that BeginImport gave.
	Template actor.Template
	// Dropped is as in Publication.
	Dropped []actor.PackID
	// Seq is the last request that the guest can remember, and Timers are those that it has set.
	Seq    actor.Seq
	Timers []actor.Timer
	Labels map[string]string
}

// Check refuses what no actor can have.
func (in Import) Check() error {
	isWrong := func(t actor.Timer) bool {
		return t.Do != actor.DoCall || t.Seq == 0 || t.Seq > maxImportedSeq || actor.CheckName("timer", t.Name) != nil
	}
	if len(in.Timers) > maxTimerVersions || slices.ContainsFunc(in.Timers, isWrong) {
		return actor.Errorf(actor.BadRequest, "the actor has timers that no guest can set")
	}
	if in.Seq > maxImportedSeq {
		return actor.Errorf(actor.BadRequest, "the actor's last seq is %d, which no actor can reach: export it again", in.Seq)
	}
	return cmp.Or(actor.CheckName("template name", in.Template.Name), actor.CheckLabels(in.Labels))
}

func idTaken(id actor.ID) error {
	return actor.Errorf(actor.Conflict, "actor %q exists: delete it first, or use another id", id)
}

// BuildMissing is the error for an import whose memory needs a sandbox build that cannot be used.
func BuildMissing(build string) error {
	return actor.Errorf(actor.Conflict, "the actor's memory needs sandbox build %.40q, which this cluster lacks or has retired: "+
		"copy that folder into bin/sandbox, or import it with --memory=false, which keeps its files", build)
}

// BeginImport returns the owner of an import's packs, which are kept as those of Templates.Begin are.
// It refuses early what FinishImport would refuse now.
func (ts Templates) BeginImport(ctx context.Context, id actor.ID, by actor.Holder) (actor.UID, error) {
	if _, _, err := ts.r.Actors().Get(ctx, id); actor.CodeOf(err) != actor.NotFound {
		return actor.UID{}, ts.r.AwaitOutcome(ctx, cmp.Or(err, idTaken(id)))
	}
	accounts, err := ts.r.Tenants().Owning(ctx, id)
	if err == nil {
		_, err = ts.r.Tenants().admit(ctx, accounts.Of(id).Tenant, 1)
	}
	if err != nil {
		return actor.UID{}, err
	}
	return ts.Begin(ctx, strings.ToLower(rand.Text()), by)
}

// FinishImport makes the actor and its template in one step.
func (ts Templates) FinishImport(ctx context.Context, in Import) error {
	t := in.Template
	t.Name = formerName(t.Name, schema.FamilyOf(t.UID))
	t.Copy = true
	ops := append(putTemplate(t), kv.Del(schema.BuildKey(t.UID)), kv.Put(schema.ReplacedKey(t.UID), []byte(t.Name)))
	if len(in.Dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: t.UID, Packs: in.Dropped}, 0))
	}
	reads := kv.Do(kv.Get(schema.OwnerKey(t.UID)), kv.Get(schema.RecordKey(in.ID)), kv.Get(schema.BuildKey(t.UID)), kv.Get(schema.FloorKey),
		kv.Get(schema.RetiredPrefix+t.Build))
	resp, err := ts.r.Read(ctx, reads...)
	for err == nil {
		switch {
		case kv.One(resp, 0) != nil: // An earlier copy of the transaction succeeded.
			return ts.r.AwaitRecorded(ctx, 0)
		case kv.One(resp, 1) != nil:
			return ts.refusePublication(ctx, t.UID, idTaken(in.ID))
		case kv.One(resp, 2) == nil:
			return actor.Errorf(actor.NotDelivered, "the import was given up, because its node lost touch with the registry: try again")
		case kv.One(resp, 4) != nil: // The collector sees no import, so it may have deleted that build.
			return ts.refusePublication(ctx, t.UID, BuildMissing(t.Build))
		}
		var accounts Accounts
		if accounts, err = ts.r.Tenants().Owning(ctx, in.ID); err != nil {
			return err
		}
		rec, timers := in.record(decodeFloor(kv.One(resp, 3)))
		resp, err = ts.r.Actors().writeCreation(ctx, accounts, rec, actor.Labelling{Labels: in.Labels}, &pb.TxnRequest{
			Compare: kv.When(kv.Present(schema.BuildKey(t.UID)), kv.Absent(schema.RecordKey(in.ID)), kv.Absent(schema.RetiredPrefix+t.Build)),
			Success: slices.Concat(ops, putActor(rec), timers),
			Failure: reads,
		})
		if resp.GetSucceeded() {
			return ts.r.AwaitRecorded(ctx, resp.Header.Revision)
		}
	}
	return err
}

// record returns the new actor's record, and the writes of its timers.
func (in Import) record(floor actor.Fence) (actor.Record, []*pb.RequestOp) {
	t := in.Template
	rec := newRecord(in.ID, t, floor)
	rec.UID = t.UID.Heir()
	// The checkpoint is the actor's head, since the memory of a mere template is given up for a newer sandbox build.
	rec.Head = actor.Head{Root: t.Root, Build: t.Build, Lasting: t.Lasting}
	rec.Usage.Inherited = t.Stored
	rec.Seq = in.Seq
	for _, timer := range in.Timers {
		rec.Seq = max(rec.Seq, timer.Seq)
	}
	set := timerSet{ID: in.ID}
	set.replaceGuestTimers(withoutEpochs(in.Timers))
	rec.Settled = rec.Seq
	if len(set.Timers) == 0 {
		return rec, nil
	}
	return rec, set.writes(rec.UID, "")
}
