package api

import (
	"context"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/node/peer"
)

// baseWait is how long the first actor of the ready-made template waits for it to be made, unless the client has sent a
// Torpor-Wait. It is a judgement.
const baseWait = 3 * time.Minute

// withTemplate runs create if the caller may use the template. If that is the ready-made template, and does not exist
// yet, withTemplate has it made and tries again.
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
