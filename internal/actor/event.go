package actor

import "time"

// EventType says what has happened to an actor.
type EventType string

// These are the events that go to a webhook. Each comes with a write that the registry makes anyway.
const (
	EventCreated  EventType = "actor.created"
	EventUpdated  EventType = "actor.updated"
	EventCrashed  EventType = "actor.crashed"
	EventRebooted EventType = "actor.rebooted"
	EventRewound  EventType = "actor.rewound"
	EventExpired  EventType = "actor.expired"
	EventDeleted  EventType = "actor.deleted"
)

// EventTypes lists them all.
var EventTypes = []EventType{EventCreated, EventUpdated, EventCrashed, EventRebooted, EventRewound, EventExpired, EventDeleted}

// Event is the body of a webhook's request.
type Event struct {
	// ID is the same in each delivery of one event.
	ID        string    `json:"id"`
	Type      EventType `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      EventData `json:"data"`
}

// EventData describes the actor as the event left it.
type EventData struct {
	ID        ID          `json:"id"`
	UID       UID         `json:"uid"`
	Tenant    string      `json:"tenant,omitempty"`
	Template  string      `json:"template"`
	Rollbacks uint64      `json:"rollbacks"`
	Usage     UsageReport `json:"usage"`
	Labelling
}

// Webhook is where the events of a tenant's actors go, or for the admins those of all actors.
type Webhook struct {
	URL    string      `json:"url"`
	Events []EventType `json:"events"`
}

// WebhookStatus is a webhook, and how its deliveries go.
type WebhookStatus struct {
	Webhook
	// Secret signs the requests. Only the call that sets the webhook returns it.
	Secret string `json:"secret,omitempty"`
	// Pending counts the events that have not been delivered.
	Pending int64 `json:"pending"`
	WebhookTrouble
}

// WebhookTrouble is what has gone wrong with a webhook.
type WebhookTrouble struct {
	// Failure is why the latest delivery failed. It is empty once all succeed.
	Failure string `json:"failure,omitempty"`
	// Dropped counts the events that were given up, because too many were pending.
	Dropped int64 `json:"dropped"`
}
