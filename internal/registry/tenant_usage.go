package registry

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A tenant's usage is the sum of its records' and of what its deleted actors have spent. A deletion leaves a note of that,
// under a key of its own so that no two deletions conflict. The actor's holder raises the note by what no checkpoint had counted.
// FoldSpent later adds the notes to one total.

func encodeUsage(u actor.Usage) []byte {
	e := newEncoder()
	e.usage(u)
	return e.Writer
}

// sumOfUsage adds up some values of encodeUsage.
func sumOfUsage(kvs []*mvccpb.KeyValue) (sum actor.Usage, _ error) {
	for _, row := range kvs {
		d := newDecoder(row)
		sum = sum.Plus(d.usage())
		if err := d.finish(row); err != nil {
			return sum, err
		}
	}
	return sum, nil
}

// departure returns the writes with which a tenant loses an actor.
func (a Account) departure(rec actor.Record) []*pb.RequestOp {
	if a.Name == "" {
		return nil
	}
	ops := kv.Do(kv.Put(counterKey(a.ID, deletionCounter), nil))
	spent := rec.Usage
	spent.Stored, spent.Inherited = 0, 0
	if spent != (actor.Usage{}) || rec.Held() {
		ops = append(ops, kv.Put(spentKey(a.Tenant, rec), encodeUsage(spent)))
	}
	return ops
}

func spentKey(t actor.Tenant, rec actor.Record) string {
	return schema.SpentPrefix + t.ID + string(rec.UID[:])
}

// RaiseSpent raises the note of a deleted actor to the usage in rec. It does nothing if there is no such note.
func (ts Tenants) RaiseSpent(ctx context.Context, t actor.Tenant, rec actor.Record) error {
	key := spentKey(t, rec)
	resp, err := ts.r.Read(ctx, kv.Get(key))
	if err != nil || kv.One(resp, 0) == nil {
		return err
	}
	u, err := sumOfUsage(kv.All(resp, 0))
	if err != nil {
		return err
	}
	u.CPU, u.Wakes = max(u.CPU, rec.Usage.CPU), max(u.Wakes, rec.Usage.Wakes)
	u.Received, u.Sent = max(u.Received, rec.Usage.Received), max(u.Sent, rec.Usage.Sent)
	_, err = ts.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, kv.One(resp, 0).ModRevision)),
		Success: kv.Do(kv.Put(key, encodeUsage(u))),
	})
	return err
}

// Usage adds up a tenant's usage at one revision. It reads all of the tenant's records.
func (ts Tenants) Usage(ctx context.Context, t actor.Tenant) (actor.TenantUsage, error) {
	report := actor.TenantUsage{At: time.Now().UTC().Truncate(time.Millisecond)}
	resp, err := ts.r.Read(ctx, kv.Get(schema.SpentTotalPrefix+t.ID), kv.GetSpan(schema.Prefixed(schema.CounterPrefix+t.ID)))
	if err != nil {
		return report, err
	}
	sum, err := sumOfUsage(kv.All(resp, 0))
	if err != nil {
		return report, err
	}
	templates := templateBytes{listed: actor.PackSizes{}, builders: map[actor.UID]int64{}}
	pins := newPinnedBytes()
	add := func(row *mvccpb.KeyValue) error {
		switch key := string(row.Key); {
		case strings.HasPrefix(key, schema.RecordPrefix):
			rec, err := decodeRecord(row)
			report.Actors++
			sum = sum.Plus(rec.Usage)
			pins.addActor(rec)
			if actor.IsBuilders(string(rec.ID)) {
				templates.builders[rec.UID] = rec.Usage.Stored
			}
			return err
		case strings.HasPrefix(key, schema.TemplatePrefix):
			template, err := decodeTemplate(row)
			if !template.Replaced && !actor.IsBuilders(template.Name) {
				report.Templates++
			}
			pins.addTemplate(template)
			return cmp.Or(err, templates.add(template))
		}
		spent, err := sumOfUsage([]*mvccpb.KeyValue{row})
		sum = sum.Plus(spent)
		return err
	}
	for _, s := range append(ownedBy(t), schema.Prefixed(schema.SpentPrefix+t.ID)) {
		if err := ts.r.eachAt(ctx, s, resp.Header.Revision, add); err != nil {
			return report, err
		}
	}
	if err := pins.bound(ctx, ts.r); err != nil {
		return report, err
	}
	sum.Stored += templates.total()
	sum.Inherited = pins.total()
	report.UsageReport = sum.Report()
	// An actor that was being created at the same moment as its tenant is in no counter.
	_, err = ts.correctCount(ctx, t, kv.All(resp, 1), report.Actors)
	return report, err
}

// eachAt visits the keys that a span had at a revision. If that is 0, each page is read as it is then.
func (r *Registry) eachAt(ctx context.Context, s schema.Span, revision int64, visit func(*mvccpb.KeyValue) error) error {
	for {
		kvs, more, err := r.PeekAt(ctx, s, revision, kv.KeysPerPage, 4*kv.PageBytes)
		if err != nil {
			return err
		}
		for _, row := range kvs {
			if err := visit(row); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
		s = s.Beyond(string(kvs[len(kvs)-1].Key))
	}
}

// FoldSpent adds the notes of deleted actors to their tenants' totals, but only those that were written by the revision upTo.
// It returns the revision of the newest note. A caller that passes that some time later leaves the holders that time to raise theirs.
func (ts Tenants) FoldSpent(ctx context.Context, upTo int64) (newest int64, _ error) {
	var notes []*mvccpb.KeyValue
	err := ts.r.eachAt(ctx, schema.Prefixed(schema.SpentPrefix), 0, func(row *mvccpb.KeyValue) (err error) {
		newest = max(newest, row.CreateRevision)
		if len(notes) == kv.MaxBatch || len(notes) > 0 && spender(notes[0]) != spender(row) {
			notes, err = nil, ts.fold(ctx, notes)
		}
		if row.CreateRevision <= upTo {
			notes = append(notes, row)
		}
		return err
	})
	if err != nil || len(notes) == 0 {
		return newest, err
	}
	return newest, ts.fold(ctx, notes)
}

// spender returns the id of the tenant of a note.
func spender(note *mvccpb.KeyValue) string {
	return string(note.Key[len(schema.SpentPrefix) : len(note.Key)-len(actor.UID{})])
}

// fold adds some notes of one tenant to its total, unless one of them has changed.
func (ts Tenants) fold(ctx context.Context, notes []*mvccpb.KeyValue) error {
	key := schema.SpentTotalPrefix + spender(notes[0])
	resp, err := ts.r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	sum, err := sumOfUsage(slices.Concat(notes, kv.All(resp, 0)))
	if err != nil {
		return err
	}
	txn := &pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, kv.One(resp, 0).GetModRevision())), Success: kv.Do(kv.Put(key, encodeUsage(sum)))}
	for _, note := range notes {
		txn.Compare = append(txn.Compare, kv.Unchanged(string(note.Key), note.ModRevision))
		txn.Success = append(txn.Success, kv.Del(string(note.Key)))
	}
	_, err = ts.r.Txn(ctx, txn)
	return err
}
