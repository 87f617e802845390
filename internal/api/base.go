package api

import (
	"context"
	"net/http"
	"time"

	"github.com/torpor-dev/torpor/internal/peer"
)

// baseWait is how long the first actor of the ready template waits for it, unless its client has said how long.
const baseWait = 3 * time.Minute

// withBase runs create again if all that it lacked was the ready template, once that has been made.
func (s *server) withBase(r *http.Request, template string, create func(*http.Request) error) error {
	err := create(r)
	if !s.Base.Mends(template, err) {
		return err
	}
	if r.Header.Get(peer.HeaderWait) == "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), baseWait)
		defer cancel()
		r = r.WithContext(ctx)
	}
	for s.Base.Mends(template, err) {
		if err := s.Base.Make(r.Context()); err != nil {
			return err
		}
		err = create(r)
	}
	return err
}
