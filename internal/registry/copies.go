package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// Every cache between a stored page and a guest shows, by its timing, who else has read that page. So an owner that uses another's template
// gets a stored copy of it.
// A copy is a template that has only a former name, and that goes with its last actor once RetireCopies has seen it.

const (
	// copyPatience is how long other nodes leave a copy to the live node that has begun it.
	// copyPoll is how often they look. Both are judgements.
	copyPatience = 5 * time.Minute
	copyPoll     = 100 * time.Millisecond
)

// CopyNeeded is the error of a call that can succeed once MakeCopy has.
type CopyNeeded struct {
	Source actor.Template
	// Owner is zero for the actors of no tenant.
	Owner actor.Tenant
}

func (c *CopyNeeded) Error() string { return c.Unwrap().Error() }

func (c *CopyNeeded) Unwrap() error {
	return actor.Errorf(actor.NotDelivered, "template %q is being copied for its first use by this owner: try again", c.Source.Name)
}

// Key is the same for all the calls that need one copy.
func (c CopyNeeded) Key() string { return schema.CopyPrefix + string(c.Source.UID[:]) + c.Owner.ID }

// copyNote is the value of a key of schema.CopyPrefix.
type copyNote struct {
	Source, Tenant string
	// Name and UID are those of the copy.
	Name string
	UID  actor.UID
	// By is the node that began the copy, at Began.
	By    actor.Holder
	Began time.Time
}

// copyState is how far a copy has come.
type copyState struct {
	revision int64            // revision is that of the note.
	template *mvccpb.KeyValue // template is nil until the copy is complete.
	underWay bool
}

func (ts Templates) readCopy(ctx context.Context, c CopyNeeded) (copyState, error) {
	resp, err := ts.r.Read(ctx, kv.Get(c.Key()))
	if err != nil || kv.One(resp, 0) == nil {
		return copyState{}, err
	}
	revision := kv.One(resp, 0).ModRevision
	note, err := kv.DecodeJSON[copyNote](kv.One(resp, 0))
	if err != nil {
		return copyState{}, err
	}
	if resp, err = ts.r.Read(ctx, kv.Get(schema.TemplatePrefix+note.Name), kv.Get(schema.BuildKey(note.UID)),
		kv.Get(schema.NodeKey(note.By))); err != nil {
		return copyState{}, err
	}
	return copyState{revision, kv.One(resp, 0), kv.One(resp, 1) != nil && kv.One(resp, 2) != nil && time.Since(note.Began) < copyPatience}, nil
}

// MakeCopy returns once a copy exists. Unless another node is making it, it has store write the source's checkpoint as packs of uid.
// store returns the copy, and the packs that it has written and that the copy does not name.
func (ts Templates) MakeCopy(ctx context.Context, c CopyNeeded, by actor.Holder,
	store func(uid actor.UID) (actor.Template, []actor.PackID, error)) error {
	for {
		state, err := ts.readCopy(ctx, c)
		switch {
		case err != nil || state.template != nil:
			return err
		case state.underWay:
			err = wait.Sleep(ctx, copyPoll)
		default:
			err = ts.tryCopy(ctx, c, state.revision, by, store)
		}
		if err != nil {
			return err
		}
	}
}

// tryCopy makes a copy, unless its note changes from the revision seen.
func (ts Templates) tryCopy(ctx context.Context, c CopyNeeded, seen int64, by actor.Holder,
	store func(uid actor.UID) (actor.Template, []actor.PackID, error)) error {
	uid, err := ts.Begin(ctx, strings.ToLower(rand.Text()), by)
	if err != nil {
		return err
	}
	// This does nothing to a copy that was published. If it fails, the collector takes the packs once this node has stopped.
	defer ts.Abort(ctx, uid)
	name := formerName(c.Source.Name, schema.FamilyOf(uid))
	note := kv.EncodeJSON(copyNote{Source: c.Source.Name, Tenant: c.Owner.Name, Name: name, UID: uid, By: by, Began: time.Now()})
	key := c.Key()
	resp, err := ts.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, seen)),
		Success: kv.Do(kv.Put(key, note)),
		Failure: kv.Do(kv.Get(key)),
	})
	if err != nil || !resp.Succeeded && !bytes.Equal(kv.One(resp, 0).GetValue(), note) {
		return err
	}
	t, dropped, err := store(uid)
	if err != nil {
		return err
	}
	t.Name, t.UID = name, uid
	t.Copy = true
	ops := append(putTemplate(t), kv.Del(schema.BuildKey(uid)))
	if len(dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: uid, Packs: dropped}, 0))
	}
	stillOurs := kv.When(kv.Present(schema.BuildKey(uid)), kv.ValueIs(key, string(note)), kv.Absent(schema.TemplatePrefix+name))
	_, err = ts.r.Txn(ctx, &pb.TxnRequest{Compare: stillOurs, Success: ops})
	return err
}

// RetireCopies leaves to DeleteUnusedReplaced each copy whose source has lost its name, or whose tenant has gone.
func (ts Templates) RetireCopies(ctx context.Context) error {
	return ts.r.eachAt(ctx, schema.Prefixed(schema.CopyPrefix), 0, func(row *mvccpb.KeyValue) error {
		note, err := kv.DecodeJSON[copyNote](row)
		if err != nil {
			return err
		}
		source := actor.UID(row.Key[len(schema.CopyPrefix):])
		tenantID := row.Key[len(schema.CopyPrefix)+len(source):]
		resp, err := ts.r.Read(ctx, kv.Get(schema.OwnerKey(source)), kv.Get(schema.TenantPrefix+note.Tenant))
		if err != nil {
			return err
		}
		var owner Account
		if stored := kv.One(resp, 1); stored != nil {
			owner, err = kv.DecodeJSON[Account](stored)
		}
		if err != nil || string(kv.One(resp, 0).GetValue()) == note.Source && owner.ID == string(tenantID) {
			return err
		}
		retire := &pb.TxnRequest{
			Compare: kv.When(kv.Present(schema.OwnerKey(note.UID))),
			Success: kv.Do(kv.Put(schema.ReplacedKey(note.UID), []byte(note.Name))),
		}
		key := string(row.Key)
		_, err = ts.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(key, row.ModRevision)),
			Success: kv.Do(kv.Del(key), kv.Nested(retire)),
		})
		return err
	})
}
