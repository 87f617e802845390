package registry

import (
	"context"
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// formerName is what a template is called after another has taken its name. The records of its actors keep
// the old name, and Templates.Of works this one out from that and from their uids.
func formerName(name string, f family) string {
	const room = 63 - 1 - 2*len(family{}) // The result must be a valid name too.
	return fmt.Sprintf("%.*s-%x", room, name, f[:])
}

func isFormerName(name string, uid actor.UID) bool {
	return strings.HasSuffix(name, formerName("", familyOf(uid)))
}

// giveUpName returns the conditions and the operations with which old takes its former name.
func giveUpName(old actor.Template) ([]*pb.Compare, []*pb.RequestOp) {
	stillHasName := valueIs(ownerKey(old.UID), old.Name)
	old.Name = formerName(old.Name, familyOf(old.UID))
	return when(stillHasName, absent(templatePrefix+old.Name)), append(putTemplate(old), put(replacedKey(old.UID), []byte(old.Name)))
}

// DeleteUnusedReplaced deletes each template that has lost its name, and has no actor left.
func (ts Templates) DeleteUnusedReplaced(ctx context.Context) error {
	const perPage = 1000
	rest := prefixed(replacedPrefix)
	for more := true; more; {
		page, hasMore, err := ts.r.page(ctx, rest, perPage)
		if err != nil {
			return err
		}
		for _, kv := range page {
			err := ts.Delete(ctx, string(kv.Value))
			if code := actor.CodeOf(err); err != nil && code != actor.Conflict && code != actor.NotFound {
				return err
			}
			rest = rest.beyond(string(kv.Key))
		}
		more = hasMore
	}
	return nil
}
