package api

import (
	"context"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/peer"
)

// baseWait is how long the first actor of the ready template waits for it, unless its client has said how long.
const baseWait = 3 * time.Minute

// withTemplate runs create if the caller may use the template, and makes that first if it is the ready one.
func (s *server) withTemplate(r *http.Request, template string, create func(*http.Request) error) error {
	try := func() error {
		if err := s.mayClone(r, template); err != nil {
			return err
		}
		return create(r)
	}
	err := try()
	if !s.Base.IsMissing(template, err) {
		return err
	}
	if r.Header.Get(peer.HeaderWait) == "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), baseWait)
		defer cancel()
		r = r.WithContext(ctx)
	}
	for s.Base.IsMissing(template, err) {
		if err := s.Base.Make(r.Context()); err != nil {
			return err
		}
		err = try()
	}
	return err
}
