package registry

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// formerName is what a template is called after another has taken its name. The records of its actors keep
// the old name, and TemplateOf works this one out from that and from their uids.
func formerName(name string, f family) string { return fmt.Sprintf("%s-%x", name, f[:]) }

// ReplaceTemplate is CommitTemplate for a template that takes the name of old, in the same step.
// The actors of old keep it, under its former name. It is Conflict if old has gone meanwhile.
//
// Preconditions: old is not a snapshot.
func (r *Registry) ReplaceTemplate(ctx context.Context, old, t actor.Template, dropped []actor.PackID) error {
	t.Name = old.Name
	old.Name = formerName(old.Name, familyOf(old.UID))
	ops := append(putTemplate(old), putTemplate(t)...)
	ops = append(ops, del(buildKey(t.UID)))
	if len(dropped) > 0 {
		ops = append(ops, putGarbage(actor.Garbage{Owner: t.UID, Packs: dropped}, 0))
	}
	resp, err := r.txn(ctx, &pb.TxnRequest{
		Compare: when(present(buildKey(t.UID)), valueIs(ownerKey(old.UID), t.Name), absent(templatePrefix+old.Name)),
		Success: ops,
		Failure: do(get(ownerKey(t.UID))),
	})
	if err != nil || resp.Succeeded || one(resp, 0) != nil {
		return err
	}
	return actor.Errorf(actor.Conflict, "template %q changed while it was being made again", t.Name)
}
