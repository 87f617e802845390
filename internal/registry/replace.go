package registry

import (
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// formerName is what a template is called after another has taken its name. The records of its actors keep
// the old name, and Templates.Of works this one out from that and from their uids.
func formerName(name string, f schema.Family) string {
	const room = 63 - 1 - 2*len(schema.Family{}) // The result must be a valid name too.
	return fmt.Sprintf("%.*s-%x", room, name, f[:])
}

func isFormerName(name string, uid actor.UID) bool {
	return strings.HasSuffix(name, formerName("", schema.FamilyOf(uid)))
}

// giveUpName returns the conditions and the operations with which old takes its former name.
func giveUpName(old actor.Template) ([]*pb.Compare, []*pb.RequestOp) {
	stillHasName := kv.ValueIs(schema.OwnerKey(old.UID), old.Name)
	old.Name = formerName(old.Name, schema.FamilyOf(old.UID))
	return kv.When(stillHasName, kv.Absent(schema.TemplatePrefix+old.Name)), append(putTemplate(old),
		kv.Put(schema.ReplacedKey(old.UID), []byte(old.Name)))
}

// DeleteUnusedReplaced deletes each template that has lost its name, and has no actor left.
func (ts Templates) DeleteUnusedReplaced(ctx context.Context) error {
	const perPage = 1000
	rest := schema.Prefixed(schema.ReplacedPrefix)
	for more := true; more; {
		page, hasMore, err := ts.r.Page(ctx, rest, perPage)
		if err != nil {
			return err
		}
		for _, row := range page {
			err := ts.Delete(ctx, string(row.Value))
			if code := actor.CodeOf(err); err != nil && code != actor.Conflict && code != actor.NotFound {
				return err
			}
			rest = rest.Beyond(string(row.Key))
		}
		more = hasMore
	}
	return nil
}
