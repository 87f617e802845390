package registry

import "context"

// SetBuildRetired says whether nodes must refuse to restore memory on a sandbox build.
func (r *Registry) SetBuildRetired(ctx context.Context, build string, retired bool) error {
	op := del(retiredPrefix + build)
	if retired {
		op = put(retiredPrefix+build, nil)
	}
	for {
		resp, err := r.read(ctx, get(retiredChangedKey))
		if err != nil {
			return err
		}
		revision, err := r.writeGuarded(ctx, retiredChangedKey, one(resp, 0).GetModRevision(), op)
		if err != nil {
			return err
		}
		if revision != 0 {
			return r.AwaitRecorded(ctx, revision)
		}
	}
}

// BuildRetired reports whether a sandbox build is retired.
func (r *Registry) BuildRetired(ctx context.Context, build string) (bool, error) {
	resp, err := r.read(ctx, get(retiredPrefix+build))
	return err == nil && one(resp, 0) != nil, err
}

// RetiredBuilds lists the sandbox builds that are retired.
func (r *Registry) RetiredBuilds(ctx context.Context) ([]string, error) {
	resp, err := r.read(ctx, getSpan(prefixed(retiredPrefix)))
	if err != nil {
		return nil, err
	}
	var builds []string
	for _, kv := range all(resp, 0) {
		builds = append(builds, string(kv.Key[len(retiredPrefix):]))
	}
	return builds, nil
}
