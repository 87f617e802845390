package e2b

import (
	"context"
	"errors"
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

// rebootIfTimedOut gives up the memory that a timeout was to end, so that no copy of the sandbox has those processes.
// It returns the workspace as it is afterwards, since a reboot raises the count of rollbacks that a request must expect.
func (s *Server) rebootIfTimedOut(ctx context.Context, ws registry.Workspace) (registry.Workspace, error) {
	if !needsReboot(ws) {
		return ws, nil
	}
	if err := s.reboot(ctx, ws); err != nil {
		return ws, err
	}
	ws, _, err := s.load(ctx, ws.ID)
	return ws, err
}

// rebootKey names the one reboot of a sandbox's present pause. All who ask for that reboot, or ask again, use the same key.
// The timeout stays as it is during a pause, and whatever ends the pause sets a new one, so the next pause has another key.
func rebootKey(ws registry.Workspace) uint64 {
	return actor.RebootKey(fmt.Sprint("e2b ", ws.Ends.UnixNano(), int64(ws.ServiceEnds)))
}

// isInPause reports whether ws is still in the pause whose reboot has this key.
func isInPause(ws registry.Workspace, key uint64) bool { return ws.IsPaused() && rebootKey(ws) == key }

var (
	errRebootOwed = actor.Errorf(actor.Conflict, "the sandbox is being paused again and again: try once more")
	errPauseEnded = actor.Errorf(actor.Conflict, "the pause has ended")
)

// changeToRunning is changeTimeout, for a change that ends any pause. If that pause was to keep no memory, its reboot is
// completed first. The call that began the pause may still be on its way to the node, and must then find nothing left to do.
func (s *Server) changeToRunning(
	ctx context.Context, ws registry.Workspace, change func(*registry.Workspace, registry.Moment) error,
) (registry.Workspace, error) {
	for range maxAttempts {
		changed, err := s.changeTimeout(ctx, ws, func(latest *registry.Workspace, now registry.Moment) error {
			if latest.Paused && latest.DropsMemory && latest.Rebooted != rebootKey(*latest) {
				ws = *latest
				return errRebootOwed
			}
			return change(latest, now)
		})
		if !errors.Is(err, errRebootOwed) {
			return changed, err
		}
		if err := s.reboot(ctx, ws); err != nil {
			return ws, err
		}
	}
	return ws, errRebootOwed
}

// reboot gives up a paused sandbox's memory, unless that has been done in this pause, or the pause has ended. Its next call boots it.
//
// That raises its count of rollbacks, which the next call would report as a crash. So the rise is noted as told,
// but not for a client that has yet to be told of a real crash before it.
func (s *Server) reboot(ctx context.Context, ws registry.Workspace) error {
	req := requestFor(ctx, ws, peer.Request{})
	req.Kind = peer.Reboot
	req.Expects = false // An E2B sandbox that keeps crashing needs a reboot most.
	req.Reboot.Key = rebootKey(ws)
	req.BeforeWake = func(ctx context.Context) error {
		latest, _, err := s.load(ctx, ws.ID)
		if err == nil && !isInPause(latest, req.Reboot.Key) {
			return errPauseEnded
		}
		return err
	}
	var rollbacks uint64
	err := s.Router.Do(ctx, req, func(e peer.Event) (err error) {
		rollbacks, err = strconv.ParseUint(e.Header.Get(peer.HeaderRollbacks), 10, 64)
		return err
	})
	if errors.Is(err, errPauseEnded) {
		return nil
	}
	s.Count(err, false)
	if err != nil {
		return err
	}
	_, err = s.change(ctx, ws, func(ws *registry.Workspace) error {
		if ws.Rebooted == req.Reboot.Key {
			return nil // A repeat is answered with the present count, which may include a crash since the reboot.
		}
		if !isInPause(*ws, req.Reboot.Key) {
			return nil // The reboot may have ended the processes of a client that connected meanwhile, who must be told.
		}
		ws.Rebooted = req.Reboot.Key
		if rollbacks == ws.Told+1 {
			ws.Told = rollbacks
		}
		for _, runs := range [][]registry.ClientRun{ws.Clients, ws.Links} {
			for i, run := range runs {
				if rollbacks == run.Told+1 {
					runs[i].Told = rollbacks
				}
			}
		}
		for i, caller := range ws.Callers {
			if rollbacks == caller.Told+1 {
				ws.Callers[i].Told = rollbacks
			}
		}
		return nil
	})
	return err
}
