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
func (c CopyNeeded) Key() string { return copyPrefix + string(c.Source.UID[:]) + c.Owner.ID }

// copyNote is the value of a key of copyPrefix.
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
	resp, err := ts.r.read(ctx, get(c.Key()))
	if err != nil || one(resp, 0) == nil {
		return copyState{}, err
	}
	revision := one(resp, 0).ModRevision
	note, err := decodeJSON[copyNote](one(resp, 0))
	if err != nil {
		return copyState{}, err
	}
	if resp, err = ts.r.read(ctx, get(templatePrefix+note.Name), get(buildKey(note.UID)), get(nodeKey(note.By))); err != nil {
		return copyState{}, err
	}
	return copyState{revision, one(resp, 0), one(resp, 1) != nil && one(resp, 2) != nil && time.Since(note.Began) < copyPatience}, nil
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
	name := formerName(c.Source.Name, familyOf(uid))
	note := encodeJSON(copyNote{Source: c.Source.Name, Tenant: c.Owner.Name, Name: name, UID: uid, By: by, Began: time.Now()})
	key := c.Key()
	resp, err := ts.r.txn(ctx, &pb.TxnRequest{Compare: when(unchanged(key, seen)), Success: do(put(key, note)), Failure: do(get(key))})
	if err != nil || !resp.Succeeded && !bytes.Equal(one(resp, 0).GetValue(), note) {
		return err
	}
	t, dropped, err := store(uid)
	if err != nil {
		return err
	}
	t.Name, t.UID = name, uid
	t.Copy = true
	ops := append(putTemplate(t), del(buildKey(uid)))
	if len(dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: uid, Packs: dropped}, 0))
	}
	stillOurs := when(present(buildKey(uid)), valueIs(key, string(note)), absent(templatePrefix+name))
	_, err = ts.r.txn(ctx, &pb.TxnRequest{Compare: stillOurs, Success: ops})
	return err
}

// RetireCopies leaves to DeleteUnusedReplaced each copy whose source has lost its name, or whose tenant has gone.
func (ts Templates) RetireCopies(ctx context.Context) error {
	return ts.r.eachAt(ctx, prefixed(copyPrefix), 0, func(kv *mvccpb.KeyValue) error {
		note, err := decodeJSON[copyNote](kv)
		if err != nil {
			return err
		}
		source := actor.UID(kv.Key[len(copyPrefix):])
		tenantID := kv.Key[len(copyPrefix)+len(source):]
		resp, err := ts.r.read(ctx, get(ownerKey(source)), get(tenantPrefix+note.Tenant))
		if err != nil {
			return err
		}
		var owner Account
		if stored := one(resp, 1); stored != nil {
			owner, err = decodeJSON[Account](stored)
		}
		if err != nil || string(one(resp, 0).GetValue()) == note.Source && owner.ID == string(tenantID) {
			return err
		}
		retire := &pb.TxnRequest{Compare: when(present(ownerKey(note.UID))), Success: do(put(replacedKey(note.UID), []byte(note.Name)))}
		key := string(kv.Key)
		_, err = ts.r.txn(ctx, &pb.TxnRequest{Compare: when(unchanged(key, kv.ModRevision)), Success: do(del(key), nested(retire))})
		return err
	})
}
