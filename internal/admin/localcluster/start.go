package localcluster

import (
	"context"
	"errors"
	"fmt"
)

// Start runs p's argv, unless p runs already, and returns once p serves. It is for a process that belongs to no `torpor up`.
// The process outlasts the caller. If it ends before it serves, the error has the end of its log.
func (p Process) Start(ctx context.Context) error {
	ended := func() bool { return !p.Alive() }
	if !p.Alive() {
		c, err := p.start()
		if err != nil {
			return fmt.Errorf("start %s: %w", p.Role, err)
		}
		ended = c.hasExited
	}
	err := poll(ctx, func() (bool, error) {
		if ended() {
			return false, errors.New("it has ended")
		}
		return p.serves(ctx), nil
	})
	if err != nil {
		return fmt.Errorf("start %s: %w. %s ends:\n%s", p.Role, err, p.Log(), tail(p.Log()))
	}
	return nil
}
