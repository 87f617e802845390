package registry

import "context"

// SandboxBuilds has the calls that say which sandbox builds are retired.
type SandboxBuilds struct{ r *Registry }

// SandboxBuilds returns the calls for sandbox builds.
func (r *Registry) SandboxBuilds() SandboxBuilds { return SandboxBuilds{r} }

// SetRetired says whether nodes must refuse to restore memory on a sandbox build.
func (sb SandboxBuilds) SetRetired(ctx context.Context, build string, retired bool) error {
	op := del(retiredPrefix + build)
	if retired {
		op = put(retiredPrefix+build, nil)
	}
	for {
		resp, err := sb.r.read(ctx, get(retiredChangedKey))
		if err != nil {
			return err
		}
		revision, err := sb.r.writeGuarded(ctx, retiredChangedKey, one(resp, 0).GetModRevision(), op)
		if err != nil {
			return err
		}
		if revision != 0 {
			return sb.r.AwaitRecorded(ctx, revision)
		}
	}
}

// IsRetired reports whether a sandbox build is retired.
func (sb SandboxBuilds) IsRetired(ctx context.Context, build string) (bool, error) {
	resp, err := sb.r.read(ctx, get(retiredPrefix+build))
	return err == nil && one(resp, 0) != nil, err
}

// Retired lists the sandbox builds that are retired.
func (sb SandboxBuilds) Retired(ctx context.Context) ([]string, error) {
	resp, err := sb.r.read(ctx, getSpan(prefixed(retiredPrefix)))
	if err != nil {
		return nil, err
	}
	var builds []string
	for _, kv := range all(resp, 0) {
		builds = append(builds, string(kv.Key[len(retiredPrefix):]))
	}
	return builds, nil
}
