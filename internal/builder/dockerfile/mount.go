package dockerfile

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"

	"github.com/torpor-dev/torpor/internal/agent/step"
	"github.com/torpor-dev/torpor/internal/builder"
)

// mounts plans the --mount flags of a RUN. One that is inside another comes after it.
func (s *stage) mounts(c *instructions.RunCommand) (mounts []builder.Mount, _ error) {
	if err := c.Expand(s.expander(s.variables)); err != nil {
		return nil, err
	}
	for _, given := range instructions.GetMounts(c) {
		m, err := s.mount(given)
		if err != nil {
			return nil, fmt.Errorf("--mount=type=%s: %w", given.Type, err)
		}
		if m != nil {
			mounts = append(mounts, *m)
		}
	}
	slices.SortStableFunc(mounts, func(a, b builder.Mount) int { return cmp.Compare(a.Target, b.Target) })
	return mounts, nil
}

// mount returns nil for a mount that the command can do without, and that the build does not have.
func (s *stage) mount(given *instructions.Mount) (_ *builder.Mount, err error) {
	switch {
	case given.Type == instructions.MountTypeSecret:
		return s.secret(given)
	case given.Type == instructions.MountTypeSSH && given.Required:
		return nil, errors.New("a step cannot reach an ssh agent: give it a key with --secret")
	case given.Type == instructions.MountTypeSSH:
		s.notes = append(s.notes, "A step cannot reach an ssh agent, so --mount=type=ssh gives it none")
		return nil, nil
	case given.Target == "" || s.absolute(given.Target) == "/":
		return nil, errors.New("it needs a target, other than /")
	}
	m := &builder.Mount{Mount: step.Mount{Target: s.absolute(given.Target), ReadOnly: given.ReadOnly}}
	switch given.Type {
	case instructions.MountTypeTmpfs:
		m.Mode = 0o1777
	case instructions.MountTypeCache:
		m.Owner, m.Mode = ownerOf(given), uint32(valueOr(given.Mode, 0o755))
		m.Cache = fmt.Sprint(cmp.Or(given.CacheID, path.Clean(given.Target)), m.Owner, m.Mode)
	}
	if given.Type == instructions.MountTypeBind || given.From != "" {
		m.Input, err = s.input(given.From, step.Selection{Sources: []string{cmp.Or(given.Source, "/")}})
	}
	return m, err
}

func (s *stage) secret(given *instructions.Mount) (_ *builder.Mount, err error) {
	id := cmp.Or(given.CacheID, given.Source, path.Base(given.Target))
	value, isGiven := s.Secrets[id]
	if !isGiven && given.Required {
		return nil, fmt.Errorf("give the build --secret id=%s,src=FILE", id)
	}
	if !isGiven {
		s.notes = append(s.notes, fmt.Sprintf("The build has no --secret %s, so a step runs without it", id))
		return nil, nil
	}
	m := &builder.Mount{IsSecret: true}
	if given.Env != nil {
		m.Variable = cmp.Or(*given.Env, id)
	}
	if given.Target != "" || given.Env == nil {
		m.Target = s.absolute(cmp.Or(given.Target, "/run/secrets/"+path.Base(id)))
	}
	owner := ownerOf(given)
	m.Files, err = builder.OneFile(tar.Header{Name: "secret", Mode: int64(valueOr(given.Mode, 0o400)), Uid: owner.UID, Gid: owner.GID}, value)
	return m, err
}

func ownerOf(m *instructions.Mount) step.Owner {
	return step.Owner{UID: int(valueOr(m.UID, 0)), GID: int(valueOr(m.GID, 0))}
}

func valueOr(given *uint64, otherwise uint64) uint64 { return *cmp.Or(given, &otherwise) }
