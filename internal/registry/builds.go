package registry

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// SandboxBuilds has the calls that say which sandbox builds are retired.
type SandboxBuilds struct{ r *Registry }

// SandboxBuilds returns the calls for sandbox builds.
func (r *Registry) SandboxBuilds() SandboxBuilds { return SandboxBuilds{r} }

// SetRetired says whether nodes must refuse to restore memory on a sandbox build.
// It refuses to retire the newest build of a node that has a lease, as Session.take refuses a lease on a retired one.
func (sb SandboxBuilds) SetRetired(ctx context.Context, build string, retired bool) error {
	op := kv.Del(schema.RetiredPrefix + build)
	if retired {
		op = kv.Put(schema.RetiredPrefix+build, nil)
	}
	for {
		resp, err := sb.r.Read(ctx, kv.Get(schema.RetiredChangedKey))
		if err != nil {
			return err
		}
		var unused []*pb.Compare
		if retired {
			if unused, err = sb.whileNoNodeBootsOn(ctx, build); err != nil {
				return err
			}
		}
		revision, err := sb.r.WriteGuarded(ctx, schema.RetiredChangedKey, kv.One(resp, 0).GetModRevision(), op, unused...)
		if err != nil {
			return err
		}
		if revision != 0 {
			return sb.r.AwaitRecorded(ctx, revision)
		}
	}
}

// whileNoNodeBootsOn fails if a build is a live node's newest. Otherwise it returns conditions that hold until any node takes a lease.
func (sb SandboxBuilds) whileNoNodeBootsOn(ctx context.Context, build string) (conditions []*pb.Compare, _ error) {
	resp, err := sb.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.NodePrefix)))
	if err != nil {
		return nil, err
	}
	nodes, err := kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[actor.Node])
	if err != nil {
		return nil, err
	}
	for _, n := range nodes {
		if n.Build == build {
			return nil, actor.Errorf(actor.Conflict, "%s still boots guests on build %s: upgrade every node first", n.Node, build)
		}
	}
	for _, prefix := range []string{schema.JoinedPrefix, schema.RejoinedPrefix} {
		c := kv.Modified(prefix, pb.Compare_LESS, resp.Header.Revision+1)
		c.RangeEnd = []byte(schema.Prefixed(prefix).To)
		conditions = append(conditions, c)
	}
	return conditions, nil
}

// IsRetired reports whether a sandbox build is retired.
func (sb SandboxBuilds) IsRetired(ctx context.Context, build string) (bool, error) {
	resp, err := sb.r.Read(ctx, kv.Get(schema.RetiredPrefix+build))
	return err == nil && kv.One(resp, 0) != nil, err
}

// Retired lists the sandbox builds that are retired.
func (sb SandboxBuilds) Retired(ctx context.Context) ([]string, error) {
	resp, err := sb.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.RetiredPrefix)))
	if err != nil {
		return nil, err
	}
	var builds []string
	for _, row := range kv.All(resp, 0) {
		builds = append(builds, string(row.Key[len(schema.RetiredPrefix):]))
	}
	return builds, nil
}
