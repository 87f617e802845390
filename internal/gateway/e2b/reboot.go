package e2b

import (
	"context"
	"fmt"
	"strconv"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/registry"
)

// isFalse reports whether a client has said no, as opposed to yes or nothing.
func isFalse(choice *bool) bool { return choice != nil && !*choice }

// needsReboot reports whether a timeout has paused a sandbox that was to keep only its files then.
// The timer itself only pauses it. Its memory is given up before anything can run in it again.
func needsReboot(ws registry.Workspace) bool { return ws.FilesOnly && ws.IsPaused() && !ws.Paused }

// reboot gives up a sandbox's memory. Its next call boots it.
//
// That raises its count of rollbacks, which the next call would report as a crash. So the rise is noted as told,
// unless a real crash came before it. Until then the reboot's id stays the same, so a retry does not reboot it again.
func (s *Server) reboot(ctx context.Context, ws registry.Workspace) error {
	req := requestFor(ctx, ws, peer.Request{})
	req.Kind = peer.Reboot
	req.Expects = false // An E2B sandbox that keeps crashing needs a reboot most.
	req.Reboot.Key = actor.RebootKey(fmt.Sprint("e2b ", ws.Told))
	var rollbacks uint64
	err := s.Router.Do(ctx, req, func(e peer.Event) (err error) {
		rollbacks, err = strconv.ParseUint(e.Header.Get(peer.HeaderRollbacks), 10, 64)
		return err
	})
	s.Count(err, false)
	if err != nil {
		return err
	}
	_, err = s.change(ctx, ws, func(ws *registry.Workspace) error {
		if rollbacks == ws.Told+1 {
			ws.Told = rollbacks
		}
		return nil
	})
	return err
}
