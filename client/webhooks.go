package client

import (
	"context"
	"net/http"

	"github.com/torpor-dev/torpor/internal/actor"
)

type (
	// Webhook is where the events of actors go. If its Events are nil, it gets all.
	Webhook = actor.Webhook
	// WebhookStatus is a webhook, and how its deliveries go.
	WebhookStatus = actor.WebhookStatus
	// Event is the body of a webhook's request.
	Event = actor.Event
	// EventType says what has happened to an actor.
	EventType = actor.EventType
)

// In these calls, an empty tenant means the token's own webhook. An admin's gets the events of all actors.

func webhookPath(tenant string) string { return "/v1/webhook" + optionalQuery("tenant", tenant) }

// SetWebhook sets a webhook, and returns its secret. That stays the same unless newSecret is set.
func (c *Client) SetWebhook(ctx context.Context, tenant string, w Webhook, newSecret bool) (s WebhookStatus, err error) {
	err = c.sendJSON(ctx, http.MethodPut, webhookPath(tenant), struct {
		Webhook
		NewSecret bool `json:"new_secret"`
	}{w, newSecret}, &s)
	return s, err
}

// Webhook returns a webhook, without its secret.
func (c *Client) Webhook(ctx context.Context, tenant string) (s WebhookStatus, err error) {
	_, err = c.callAPI(ctx, http.MethodGet, webhookPath(tenant), nil, &s)
	return s, err
}

// DeleteWebhook removes a webhook, and the events that wait for it.
func (c *Client) DeleteWebhook(ctx context.Context, tenant string) error {
	_, err := c.callAPI(ctx, http.MethodDelete, webhookPath(tenant), nil, nil)
	return err
}
