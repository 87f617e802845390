package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// Timer is something that will be done to an actor.
type Timer struct {
	Name   string    `json:"name"`
	At     time.Time `json:"at"`
	Do     string    `json:"do"`               // Do is "call", "pause" or "delete"
	Failed int       `json:"failed,omitempty"` // Failed counts the times that the timer fired and its action failed.
}

// Timers lists an actor's timers, the earliest first, without waking it.
func (c *Client) Timers(ctx context.Context, id string) ([]Timer, error) {
	var list struct{ Timers []Timer }
	_, err := c.callAPI(ctx, http.MethodGet, actorPath(id)+"/timers", nil, &list)
	return list.Timers, err
}

// CancelTimer cancels a timer that the guest has set. The guest is not told.
func (c *Client) CancelTimer(ctx context.Context, id, name string) error {
	_, err := c.callAPI(ctx, http.MethodDelete, actorPath(id)+"/timers/"+url.PathEscape(name), nil, nil)
	return err
}
