package client

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
)

type (
	// Overview is the whole cluster at one moment: its tiers, wakes, queues and nodes.
	Overview = actor.Overview
	// Stay is an entry of a timeline. It covers a period that the actor spent on one node.
	Stay = actor.TimelineEntry
)

// Timeline is an actor's status, and its latest timeline entries, oldest first.
type Timeline struct {
	Actor Actor  `json:"actor"`
	Stays []Stay `json:"stays"`
	// Wakes has the times of its latest wakes, newest first, as far as their nodes remember them.
	Wakes []actor.WakeTimes `json:"wakes,omitempty"`
	// UntimedOn names the nodes whose part of Wakes is missing.
	UntimedOn []string `json:"untimed_on,omitempty"`
}

// Overview returns what the dashboard shows of the cluster. It needs an admin's token.
func (c *Client) Overview(ctx context.Context) (o Overview, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, "/v1/overview", nil, &o)
	return o, err
}

// Timeline returns an actor's latest wakes, checkpoints, moves and rollbacks, without waking it.
func (c *Client) Timeline(ctx context.Context, id string) (t Timeline, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, actorPath(id)+"/timeline", nil, &t)
	return t, err
}
