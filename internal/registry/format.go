package registry

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// RaiseFormat gives the cluster this program's format, which keeps processes of earlier formats from starting, or from going on.
// While any node has a lease under another name than self, it only returns that name.
func (r *Registry) RaiseFormat(ctx context.Context, self string) (older string, _ error) {
	nodes, own := schema.Prefixed(schema.NodePrefix), schema.BootsOf(self)
	before, after := schema.Span{From: nodes.From, To: own.From}, schema.Span{From: own.To, To: nodes.To}
	for {
		name, err := r.anyName(ctx, before, after)
		if err != nil {
			return "", err
		}
		format, revision, err := r.ReadFormat(ctx)
		if err != nil || format == actor.Format {
			return "", err
		}
		if older, _, _ = strings.Cut(name, "\x00"); older != "" {
			return older, nil
		}
		if err := r.RaiseIf(ctx, kv.Unchanged(schema.FormatKey, revision), kv.Empty(before), kv.Empty(after)); err != nil {
			return "", err
		}
	}
}

// SwitchFormat is RaiseFormat for a cluster that serves. It fails if a node of an earlier format has a lease.
// One that takes a lease later is refused: see Session.take.
func (r *Registry) SwitchFormat(ctx context.Context) error {
	leases := schema.Prefixed(schema.NodePrefix)
	for {
		resp, err := r.Read(ctx, kv.Get(schema.FormatKey), kv.GetSpan(leases))
		if err != nil {
			return err
		}
		if format, err := kv.FormatIn(kv.One(resp, 0)); err != nil || format == actor.Format {
			return err
		}
		nodes, err := kv.DecodeAll(kv.All(resp, 1), kv.DecodeJSON[actor.Node])
		if err != nil {
			return err
		}
		for _, n := range nodes {
			if n.Format < actor.Format {
				return actor.Errorf(actor.Conflict, "the node %s must first run a Torpor of format %d", n.Node, actor.Format)
			}
		}
		noneJoined := kv.Modified(leases.From, pb.Compare_LESS, resp.Header.Revision+1)
		noneJoined.RangeEnd = []byte(leases.To)
		if err := r.RaiseIf(ctx, kv.Unchanged(schema.FormatKey, kv.One(resp, 0).GetModRevision()), noneJoined); err != nil {
			return err
		}
	}
}
