package e2b

import (
	"context"
	"encoding/json"
	"path"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/peer"
)

// An open response keeps an actor on its worker. That is right for a build, and wrong for a shell at its prompt or a server
// that nobody calls, but the SDK sends the same for all three. So the agent says in its keepalives whether the processes are
// only waiting for somebody. The router then parks the stream: it hangs up on the agent, and not on the client. It resumes
// when the actor next gets a request, from any router. In case the agent was wrong, it also looks in from time to time.
//
// A test run that listens on a port looks just like a server, and makes no progress while its sandbox sleeps. Its client may be
// waiting for it, whatever other calls that client makes. So a command that has a timeout is never parked, since to be late
// would be to fail. One that has none is looked in on at a steady rate, so it always gets a share of the time, and ends.
const (
	askEvery = 2 * time.Second
	// quietFor is how long a stream must have been idle, and its actor without a request.
	quietFor  = time.Second
	firstLook = 15 * time.Second
	// commandLookEvery is the longest that a command is parked. A look lasts two keepalives,
	// so a job that was taken for a server runs for at least 4 s in every 34.
	commandLookEvery = 30 * time.Second

	pollEvery = 50 * time.Millisecond
	// After a cut, an actor has leaveGrace to be saved and released, and then moveGrace to be woken by whoever moves it.
	leaveGrace, moveGrace = 3 * time.Second, 500 * time.Millisecond
)

// rest is what a stream knows of its idleness.
type rest struct {
	command bool // it is neither a new terminal nor a watch
	timed   bool // it has a timeout

	outputAt, lookedAt time.Time

	idle      bool      // as of the last keepalive
	quietFrom time.Time // since then it has been idle, with no request after requests
	requests  actor.Seq
}

// isCommand reports whether a stream follows a process that its client may be waiting for.
// A call to connect to a process does not say whether that is a terminal, so it counts.
func isCommand(first peer.Request) bool {
	switch path.Base(first.Target) {
	case "Connect":
		return true
	case "Start":
		var start protocol.Start
		return len(first.Body) > frameHead && json.Unmarshal(first.Body[frameHead:], &start) == nil && start.PTY == nil
	}
	return false
}

// parkFor returns how long the stream may be parked before the router looks in.
func (r *rest) parkFor() time.Duration {
	d := max(firstLook, time.Since(r.outputAt))
	if r.command {
		return min(d, commandLookEvery)
	}
	return d
}

// mayRest follows a keepalive, and returns errIdle if the stream should be parked.
func (s *stream) mayRest(ctx context.Context, idle bool) error {
	was := s.idle
	awaited := s.command && s.timed
	s.idle = idle && !awaited
	if !s.idle {
		return nil
	}
	_ = sleep(ctx, pollEvery-time.Since(s.lookedAt)) // a guest may send keepalives without pause
	s.lookedAt = time.Now()
	_, rec, err := s.load(ctx, s.ws.ID)
	if err != nil || !was || rec.Seq != s.requests {
		s.quietFrom = time.Now()
		s.requests = rec.Seq
	} else if time.Since(s.quietFrom) >= quietFor {
		return errIdle
	}
	return nil
}

// park returns when the stream should be resumed.
func (s *stream) park(ctx context.Context) error {
	parked, cancel := context.WithTimeout(ctx, s.parkFor())
	defer cancel()
	s.Registry.AwaitRequest(parked, s.ws.ID, s.requests)
	return s.stillRunning(ctx)
}

// stillRunning returns an error if the sandbox has been paused or killed. If it cannot tell, the next request will.
func (v *visit) stillRunning(ctx context.Context) error {
	ws, _, err := v.load(ctx, v.ws.ID)
	if actor.CodeOf(err) == actor.NotFound {
		return err
	} else if err == nil && isPaused(ws) {
		return pausedError(ws)
	}
	return ctx.Err()
}

// regain follows an answer that was cut on a node, and returns when it is time to ask again.
// To ask at once could wake the actor where it was, under the feet of whoever is moving it.
func (v *visit) regain(ctx context.Context, node string) error {
	waiting, cancel := context.WithTimeout(ctx, leaveGrace)
	defer cancel()
	var fence actor.Fence
	for free := time.Duration(0); free < moveGrace; {
		ws, rec, err := v.Registry.Workspaces().Get(waiting, v.ws.ID)
		if err != nil || isPaused(ws) || rec.Rollbacks != v.ws.Told {
			break
		}
		if !rec.Held() {
			free += pollEvery
		} else if node != "" && rec.Holder.Node != node || fence != 0 && rec.Fence != fence {
			break
		}
		fence = rec.Fence
		_ = sleep(waiting, pollEvery) // the read fails too
	}
	return v.stillRunning(ctx)
}

func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
