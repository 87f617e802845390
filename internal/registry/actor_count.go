package registry

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// This file keeps a tenant within its quota of actors, exactly, with no scan and with no number that creations must take turns to change.
//
// etcd counts the writes to each key, as its version. So a creation only writes a counter's key, whatever that holds, and no two conflict.
// Counter k stands for 2^k actors, since a transaction can write a key only once. Another counter has the deletions.
// A creation is conditional on each counter not having risen by more than its part of the room that was left when it was read.
// So creations fail each other only as the tenant nears its quota.

const (
	// creationCounters lets one transaction make up to 127 actors.
	creationCounters = 7
	deletionCounter  = creationCounters
	// offsetEntry is no counter. Its value is a countOffset.
	offsetEntry = deletionCounter + 1
)

func counterKey(tenantID string, counter int) string {
	return schema.CounterPrefix + tenantID + string([]byte{byte(counter)})
}

// countOffset is what must be added to the counters: the tenant may have adopted actors, and a rebuild starts all versions again.
type countOffset struct {
	Identity string // Identity is that of the registry in which the offset holds.
	Offset   int64
}

// actorCount is a tenant's counters at one revision.
type actorCount struct {
	versions [offsetEntry]int64
	countOffset
}

func decodeCount(kvs []*mvccpb.KeyValue) (c actorCount, err error) {
	for _, row := range kvs {
		if counter := row.Key[len(row.Key)-1]; counter < offsetEntry {
			c.versions[counter] = row.Version
		} else {
			c.countOffset, err = kv.DecodeJSON[countOffset](row)
		}
	}
	return c, err
}

func (c actorCount) total() int64 {
	n := c.Offset - c.versions[deletionCounter]
	for k := range creationCounters {
		n += c.versions[k] << k
	}
	return n
}

// count reads a tenant's counters. The first time in each registry, it also counts the records.
func (ts Tenants) count(ctx context.Context, t actor.Tenant) (actorCount, error) {
	counters := kv.GetSpan(schema.Prefixed(schema.CounterPrefix + t.ID))
	resp, err := ts.r.Read(ctx, counters)
	if err != nil {
		return actorCount{}, err
	}
	if c, err := decodeCount(kv.All(resp, 0)); err != nil || c.Identity == ts.r.Instance() {
		return c, err
	}
	if resp, err = ts.r.Run(ctx, counters, countOf(ownedBy(t)[0])); err != nil {
		return actorCount{}, err
	}
	return ts.correctCount(ctx, t, kv.All(resp, 0), counted(resp, 1))
}

func countOf(s schema.Span) *pb.RequestOp {
	op := kv.GetSpan(s)
	op.GetRequestRange().CountOnly = true
	return op
}

// counted returns what the ith operation, which is from countOf, has counted.
func counted(resp *pb.TxnResponse, i int) int64 {
	return resp.Responses[i].GetResponseRange().GetCount()
}

// correctCount sets the offset, given the counters and the number of actors at one revision.
func (ts Tenants) correctCount(ctx context.Context, t actor.Tenant, counters []*mvccpb.KeyValue, actors int64) (actorCount, error) {
	c, err := decodeCount(counters)
	if err != nil || c.Identity == ts.r.Instance() && c.total() == actors {
		return c, err
	}
	c.countOffset = countOffset{ts.r.Instance(), c.Offset + actors - c.total()}
	_, err = ts.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Present(schema.TenantPrefix + t.Name)),
		Success: kv.Do(kv.Put(counterKey(t.ID, offsetEntry), kv.EncodeJSON(c.countOffset))),
	})
	return c, err
}

// admit returns the terms on which a tenant may have n more actors. For the zero tenant there are none. The error may be OverQuota.
func (ts Tenants) admit(ctx context.Context, t actor.Tenant, n int) (ownership.Admission, error) {
	a := ownership.Admission{Tenant: t.Name, TenantID: t.ID, Actors: n}
	if err := t.CheckStored(); err != nil || t.Quotas.Actors == 0 || n == 0 {
		return a, err
	}
	c, err := ts.count(ctx, t)
	if err != nil {
		return a, err
	}
	room := t.Quotas.Actors - c.total() - int64(n)
	if room < 0 {
		return a, actor.Errorf(actor.OverQuota, "tenant %q has %d actors, and its quota of %d leaves no room for %d more: "+
			"delete some, or have the quota raised", t.Name, c.total(), t.Quotas.Actors, n)
	}
	// Most creations are of one actor, so that counter gets half of the room.
	a.Most = []int64{c.versions[0] + room/2}
	for k := 1; k < creationCounters; k++ {
		a.Most = append(a.Most, c.versions[k]+(room/2/(creationCounters-1))>>k)
	}
	return a, nil
}

// withAdmission adds the terms of a to a transaction that creates those actors.
func withAdmission(txn *pb.TxnRequest, a ownership.Admission) *pb.TxnRequest {
	if a.Tenant == "" {
		return txn
	}
	txn.Compare = append(txn.Compare, kv.Present(schema.TenantPrefix+a.Tenant))
	for k, most := range a.Most {
		txn.Compare = append(txn.Compare, &pb.Compare{
			Key:         []byte(counterKey(a.TenantID, k)),
			Target:      pb.Compare_VERSION,
			Result:      pb.Compare_LESS,
			TargetUnion: &pb.Compare_Version{Version: most + 1},
		})
	}
	for k := range creationCounters {
		if a.Actors>>k&1 != 0 {
			txn.Success = append(txn.Success, kv.Put(counterKey(a.TenantID, k), nil))
		}
	}
	return txn
}

// sender returns the way to send a transaction that creates or deletes an actor. That of a tenant's actor writes a counter,
// which a batch could do only once, so it goes by itself.
func (r *Registry) sender(ctx context.Context, accounts Accounts, id actor.ID) func(*pb.TxnRequest) (*pb.TxnResponse, error) {
	if accounts.Of(id).Name != "" {
		return func(t *pb.TxnRequest) (*pb.TxnResponse, error) { return r.Txn(ctx, t) }
	}
	return func(t *pb.TxnRequest) (*pb.TxnResponse, error) { return r.Write(ctx, schema.DeletionKey(id), t) }
}

// admitTargets is admit for the forks or the snapshot of one call. Their source has the limits inherited.
func (ts Tenants) admitTargets(ctx context.Context, want actor.ForkTargets, source actor.ID,
	inherited actor.Limits) (ownership.Admission, error) {
	names := want.Forks
	if len(names) == 0 {
		names = []actor.ID{actor.ID(want.Snapshot)}
	}
	accounts, err := ts.Owning(ctx, names...)
	if err != nil {
		return ownership.Admission{}, err
	}
	t := accounts.Of(names[0]).Tenant
	if slices.ContainsFunc(names, func(id actor.ID) bool { return accounts.Of(id).ID != t.ID }) {
		return ownership.Admission{}, actor.Errorf(actor.BadRequest, "these forks would not all have one owner: make a call for each tenant")
	}
	isWayBack := want.Source == "" && actor.IsSnapshotBefore(want.Snapshot, source) // A rebase takes an actor off a privileged template.
	if err := t.CheckPrivileged(inherited.With(want.Limits.To)); err != nil && !isWayBack {
		return ownership.Admission{}, err
	}
	if t.Name != "" && want.Limits.OnlyLower {
		if err := t.Ceiling.CheckNewActor(inherited.With(want.Limits.To), "actor", string(source)); err != nil {
			return ownership.Admission{}, err
		}
	}
	return ts.admit(ctx, t, len(want.Forks))
}
