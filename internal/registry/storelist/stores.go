// Package storelist keeps the list of store servers in the registry, with what their enrolment, retirement and upkeep remember.
// Registry.Stores and Registry.StoreChecks return its calls. A store server makes a few with no Registry, since those outlive a rebuild.
package storelist

import (
	"cmp"
	"context"
	"crypto/rand"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Stores has the calls for the list of store servers, and for what repair remembers of each.
type Stores struct{ r *kv.Client }

// Of returns the calls that a client can make for store servers.
func Of(r *kv.Client) Stores { return Stores{r} }

// Watch is registry.Nodes.Watch for the store's servers, which stay listed while they are down.
func (ss Stores) Watch(ctx context.Context, fn func([]actor.StoreServer)) error {
	return kv.Watch(ctx, ss.r, schema.Prefixed(schema.StorePrefix), fn)
}

// List returns the store's servers as of now.
func (ss Stores) List(ctx context.Context) ([]actor.StoreServer, error) {
	resp, err := ss.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.StorePrefix)))
	if err != nil {
		return nil, err
	}
	return kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[actor.StoreServer])
}

// Put adds a store server, or replaces the one of that name. If s has no mark of filling, it keeps the one that is there.
func (ss Stores) Put(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		next := s
		next.Filling = cmp.Or(s.Filling, current.Filling)
		return PutServer(next), nil
	})
}

// Update is Stores.Put for a server that was listed a moment ago. It leaves a retirement as it is, even one that has just ended.
func (ss Stores) Update(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name == "" {
			return nil, actor.Errorf(actor.Conflict, "%s has just been retired", s.Name)
		}
		next := s.WithRetirementOf(current)
		next.Filling = cmp.Or(s.Filling, current.Filling)
		return PutServer(next), nil
	})
}

// MarkFilling gives the named server a new mark of filling, if it is listed.
func (ss Stores) MarkFilling(ctx context.Context, name string) error {
	mark := rand.Text()
	return ss.changeStore(ctx, name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name == "" {
			return nil, nil
		}
		current.Filling = mark
		return PutServer(current), nil
	})
}

// MarkFilled takes the mark of filling that s has off that server. A mark from a later start stays.
func (ss Stores) MarkFilled(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Filling == "" || current.Filling != s.Filling {
			return nil, nil
		}
		current.Filling = ""
		return PutServer(current), nil
	})
}

// Remove forgets a store server that is still in the retirement that s shows. It refuses any other,
// since the server may have taken packs after that retirement was cancelled.
func (ss Stores) Remove(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Name != "" && (!current.Retiring || current.Retirement != s.Retirement) {
			return nil, actor.Errorf(actor.Conflict, "the retirement of %s has been cancelled", s.Name)
		}
		return kv.Nested(&pb.TxnRequest{Success: kv.Do(kv.Del(schema.StorePrefix+s.Name), kv.Del(schema.ScrubPrefix+s.Name))}), nil
	})
}

// PutServer returns the write that lists a server.
func PutServer(s actor.StoreServer) *pb.RequestOp {
	return kv.Put(schema.StorePrefix+s.Name, kv.EncodeJSON(s))
}

// changeStore applies the write, if any, that change returns for the named server's entry. That entry is zero if there is none.
// A late copy cannot undo a later change.
func (ss Stores) changeStore(ctx context.Context, name string, change func(actor.StoreServer) (*pb.RequestOp, error)) error {
	ours := rand.Text()
	resp, err := ss.r.Read(ctx, kv.Get(schema.StoresChangedKey), kv.Get(schema.StorePrefix+name))
	for err == nil && string(kv.One(resp, 0).GetValue()) != ours {
		var current actor.StoreServer
		if row := kv.One(resp, 1); row != nil {
			if current, err = kv.DecodeJSON[actor.StoreServer](row); err != nil {
				return err
			}
		}
		op, refusal := change(current)
		if op == nil {
			return refusal
		}
		resp, err = ss.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.StoresChangedKey, kv.One(resp, 0).GetModRevision())),
			Success: kv.Do(op, kv.Put(schema.StoresChangedKey, []byte(ours))),
			Failure: kv.Do(kv.Get(schema.StoresChangedKey), kv.Get(schema.StorePrefix+name)),
		})
		if resp.GetSucceeded() {
			break
		}
	}
	return err
}
