package e2b

import (
	"context"
	"encoding/json"
	"path"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// An open response keeps an actor on its worker. That is right for a build, and wrong for a shell at its prompt or a
// server that nobody calls, but the SDK sends the same call for all three. So the guest agent says in its keepalives
// whether the processes are only waiting for somebody. The router then parks the stream: it hangs up on the guest
// agent, and not on the client. It resumes the stream when the actor next gets a request, from any router. In case the
// guest agent was wrong, it also resumes it from time to time, to check.
//
// A test run that listens on a port looks just like a server, and makes no progress while its actor sleeps. Its client
// may be waiting for it, whatever other calls that client makes. So a command that has a timeout is never parked, since
// to be late would be to fail. One that has none is checked at a steady rate, so it always gets a share of the time,
// and ends.
//
// The times below are judgements.
const (
	// agentKeepaliveEvery is how often the guest agent is asked to send a keepalive.
	agentKeepaliveEvery = 2 * time.Second
	// quietFor is how long a stream must have been idle, and its actor without a request, before it is parked.
	quietFor = time.Second
	// minParkTime is the shortest time before a parked stream is checked. The time grows with the stream's silence.
	minParkTime = 15 * time.Second
	// maxCommandParkTime is the longest that a command is parked. A check lasts two keepalives, so a job that was taken for
	// a server runs for at least 4 s in every 34.
	maxCommandParkTime = 30 * time.Second

	// pollEvery is the least time between two reads of the registry, or two tries of a request.
	pollEvery = 50 * time.Millisecond
	// After an answer was broken off, the actor has leaveGrace to be saved and released,
	// and then moveGrace to be woken by whoever moves it.
	leaveGrace = 3 * time.Second
	moveGrace  = 500 * time.Millisecond
)

// parkingState is what a stream needs to decide whether to park, and for how long.
type parkingState struct {
	command bool // The stream follows a command, and not a new terminal or a watch.
	timed   bool // The stream has a timeout.

	outputAt time.Time // The stream last had output then.
	lookedAt time.Time // The registry was last read then.

	idle bool // The last keepalive said that the processes were idle.
	// Since quietFrom the stream has been idle, and the actor's latest request has been the one numbered requests.
	quietFrom time.Time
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
		return len(first.Body) > frameHeaderSize && json.Unmarshal(first.Body[frameHeaderSize:], &start) == nil && start.PTY == nil
	}
	return false
}

// parkFor returns how long the stream may be parked before the router checks it.
func (r *parkingState) parkFor() time.Duration {
	d := max(minParkTime, time.Since(r.outputAt))
	if r.command {
		return min(d, maxCommandParkTime)
	}
	return d
}

// handleKeepalive notes what a keepalive said, and returns errIdle if the stream should be parked.
func (s *stream) handleKeepalive(ctx context.Context, idle bool) error {
	wasIdle := s.idle
	awaited := s.command && s.timed
	s.idle = idle && !awaited
	if !s.idle {
		return nil
	}
	_ = wait.Sleep(ctx, pollEvery-time.Since(s.lookedAt)) // A guest may send keepalives without pause.
	s.lookedAt = time.Now()
	_, rec, err := s.load(ctx, s.ws.ID)
	if err != nil || !wasIdle || rec.Seq != s.requests {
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
func (c *agentCall) stillRunning(ctx context.Context) error {
	ws, _, err := c.load(ctx, c.ws.ID)
	if actor.CodeOf(err) == actor.NotFound {
		return err
	}
	if err == nil && isPaused(ws) {
		return pausedError(ws)
	}
	return ctx.Err()
}

// awaitNextNode follows an answer that was broken off on a node, and returns when it is time to ask again. To ask at
// once could wake the actor where it was, while somebody is moving it to another node.
func (c *agentCall) awaitNextNode(ctx context.Context, node string) error {
	waiting, cancel := context.WithTimeout(ctx, leaveGrace)
	defer cancel()
	var fence actor.Fence
	for free := time.Duration(0); free < moveGrace; {
		ws, rec, err := c.Registry.Workspaces().Get(waiting, c.ws.ID)
		if err != nil || isPaused(ws) || rec.Rollbacks != c.ws.Told {
			break
		}
		if !rec.Held() {
			free += pollEvery
		} else {
			moved := node != "" && rec.Holder.Node != node
			wokeAgain := fence != 0 && rec.Fence != fence
			if moved || wokeAgain {
				break
			}
		}
		fence = rec.Fence
		_ = wait.Sleep(waiting, pollEvery) // If the context has ended, the next read fails too.
	}
	return c.stillRunning(ctx)
}
