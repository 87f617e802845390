package e2b

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The guest agent's response to a stream ends whenever its actor sleeps or moves, and the client's does not.
// This file says when the router asks the guest agent for the rest. The times are judgements.
const (
	// pauseCheck is how often the stream of a sleeping actor looks for a pause that has come through another router.
	pauseCheck = 30 * time.Second
	// pollEvery is the least time between two reads of the registry, or two tries of a request.
	pollEvery = 50 * time.Millisecond
	// After an answer was broken off, the actor has leaveGrace to be saved and released,
	// and then moveGrace to be woken by whoever moves it.
	leaveGrace = 3 * time.Second
	moveGrace  = 500 * time.Millisecond
)

// awaitWake follows a response that ended because its actor went to sleep, at the given position. It returns when the actor is awake again.
// The node has seen to it that the actor is woken if it has work, so until then the stream has nothing to miss.
func (c *agentCall) awaitWake(ctx context.Context, at actor.Position) error {
	asleep := func(rec actor.Record) bool { return at.StillAsleep(rec) && rec.Rollbacks == c.ws.Told }
	for changed := false; ; {
		if err := c.stillRunning(ctx); err != nil || changed {
			return err
		}
		waiting, cancel := context.WithTimeout(ctx, pauseCheck)
		c.Registry.Actors().AwaitChange(waiting, c.ws.ID, asleep)
		changed = waiting.Err() == nil
		cancel()
	}
}

// stillRunning returns an error if the sandbox has been paused or killed. If it cannot tell, the next request will.
func (c *agentCall) stillRunning(ctx context.Context) error {
	ws, _, err := c.load(ctx, c.ws.ID)
	if actor.CodeOf(err) == actor.NotFound {
		return err
	}
	if err == nil && ws.IsPaused() {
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
		if err != nil || ws.IsPaused() || rec.Rollbacks != c.ws.Told {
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
