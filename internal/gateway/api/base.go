package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// baseWait is how long the first actor of the ready-made template waits for it to be made, unless the client has sent a
// Torpor-Wait. It is a judgement.
const baseWait = 3 * time.Minute

// withTemplate runs create if the caller may use the template. If that is the ready-made template, and does not exist
// yet, or if the owner lacks its copy, withTemplate has that made and tries again.
func (s *server) withTemplate(r *http.Request, template string, create func(*http.Request) error) error {
	try := func() error {
		if err := s.mayClone(r, template); err != nil {
			return err
		}
		return create(r)
	}
	err := try()
	if s.remedyFor(template, err) == nil {
		return err
	}
	if r.Header.Get(peer.HeaderWait) == "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), baseWait)
		defer cancel()
		r = r.WithContext(ctx)
	}
	for remedy := s.remedyFor(template, err); remedy != nil; remedy = s.remedyFor(template, err) {
		if err := remedy(r.Context()); err != nil {
			return err
		}
		err = try()
	}
	return err
}

// remedyFor returns what makes the template, or the copy of it, for lack of which a call has failed. It is nil for any other outcome.
func (s *server) remedyFor(template string, err error) func(context.Context) error {
	if needed, ok := errors.AsType[*registry.CopyNeeded](err); ok {
		return func(ctx context.Context) error { return s.Copy(ctx, *needed) }
	}
	if s.Base.IsMissing(template, err) {
		return func(ctx context.Context) error { return s.Base.Make(ctx, template) }
	}
	return nil
}
